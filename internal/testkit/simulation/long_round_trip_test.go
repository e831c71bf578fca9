package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestLeafUploadsAndIsFedAtARoundTripOfThreeSeconds(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		heal := k.goOffline()
		k.queueScans(1)
		time.Sleep(time.Minute)
		near := []*host{k.leaf.host, k.application.host}
		far, delay := exclude(k.network.listHosts(), near...), conditions{delay: 1500 * time.Millisecond}
		defer k.network.impose(near, far, delay)()
		defer k.network.impose(far, near, delay)()
		heal()
		k.requirePut(leafPrefix + "route")
		time.Sleep(45 * time.Second)
		require.Empty(t, listQueuedWrites(t, k.outbox))
		_, err := k.application.Get(t.Context(), leafPrefix+"route", client.Local())
		require.NoError(t, err)

		k.leaf.kill()
		k.leaf.replaceDisk(k.leaf.copyDisk(), false) // without its marker, it needs a ReadIndex
		k.leaf.restart()
		time.Sleep(45 * time.Second)
		_, err = k.application.Get(t.Context(), leafPrefix+"route", client.Local())
		require.NoError(t, err)
	})
}
