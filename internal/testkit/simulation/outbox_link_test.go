package simulation

import (
	"crypto/rand"
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/testkit/simnet"
)

func TestLargeQueuedWriteIsUploadedAcrossOutages(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		heal := k.goOffline()
		photo := make([]byte, 200_000)
		rand.Read(photo)
		k.expected = append(k.expected, hex.EncodeToString(photo))
		_, err := k.outbox.Queue(t.Context(), makeScan(k.expected[0]))
		require.NoError(t, err)
		// The upload needs 25 s, and each outage outlasts the resumption of a connection.
		k.network.applyToHost(k.leaf.host, func(simulated *simnet.Network, name string) { simulated.SetUplink(name, 16_000) })
		for range 8 {
			if len(listQueuedWrites(t, k.outbox)) == 0 {
				break
			}
			heal()
			time.Sleep(20 * time.Second)
			heal = k.goOffline()
			k.network.applyToHost(k.leaf.host, (*simnet.Network).Reset)
			time.Sleep(30 * time.Second)
		}
		_, values := k.readScans(k.admin)
		require.Len(t, values, 1)
		heal()
		k.requireScansApplied()
	})
}
