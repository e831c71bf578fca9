package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestNewClientDelaysOnlyTheSeedsThatItDoesNotNeed(t *testing.T) {
	for range 10 { // the delay is random
		synctest.Test(t, func(t *testing.T) {
			c := startFakeCluster(t)
			client := c.newSeededClient(rpc.Config{}, c.voters[1], c.voters[2], c.voters[0])
			startTime, result := time.Now(), make(chan error, 1)
			client.Submit(t.Context(), newPut("key"), func(_ *protocol.Response, err error) { result <- err })
			synctest.Wait()
			require.Equal(t, 2, c.network.Host("client").GetDialCount())
			require.NoError(t, <-result)
			require.Less(t, time.Since(startTime), 28*oneWayDelay, "the leader is dialed as soon as a seed names it")
		})
	}
}
