package rpc_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// newIncompressibleValue returns a value that takes byteCount bytes on a link.
func newIncompressibleValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = rand.Read(value) // never fails
	return value
}

func TestCompressibleWritesPassALinkFasterThanTheirSize(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		const writeCount, valueBytes, bytesPerSecond = 1000, 1000, 100_000
		cluster.network.SetUplink("client", bytesPerSecond)
		results, start := make(chan error, writeCount), time.Now()
		for key := range writeCount {
			client.Submit(t.Context(), newPut(key, make([]byte, valueBytes)...), func(_ *protocol.Response, err error) {
				results <- err
			})
		}
		for range writeCount {
			require.NoError(t, <-results)
		}
		require.Less(t, time.Since(start), writeCount*valueBytes/bytesPerSecond*time.Second/3, "in simulated time")
	})
}
