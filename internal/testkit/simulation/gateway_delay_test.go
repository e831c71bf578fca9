package simulation

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"
)

func TestWindowedWritesPassAGatewayAfterAnyIdleTime(t *testing.T) {
	runWithGateways(t, func(s *gatewayScript) {
		defer s.blockVoters()()
		idleTimes := []time.Duration{0, time.Second, 10 * time.Second, time.Minute}
		for index, idleTime := range idleTimes {
			time.Sleep(idleTime)
			id := fmt.Sprintf("peerlog:window:30s:scan-%d;scope=%s", index, s.leaf.name)
			ctx := metadata.AppendToOutgoingContext(s.t.Context(), "request-id", id)
			for range 2 {
				_, err := putThroughEtcd(ctx, s.connection, "app/7/scan")
				require.NoError(s.t, err)
			}
		}
		stored, err := s.admin.Get(s.t.Context(), "app/7/scan")
		require.NoError(s.t, err)
		require.EqualValues(s.t, len(idleTimes), stored.Version)
	})
}

func TestWindowedWriteOnASlowLinkFailsOnlyAboveItsMaxAge(t *testing.T) {
	const bytesPerSecond = 32 << 10
	runWithGateways(t, func(s *gatewayScript) {
		defer s.blockVoters()()
		for _, server := range s.servers {
			s.network.simulated.SetBandwidth(s.leaf.name, server.name, bytesPerSecond)
		}
		putPhoto := func(uploadSeconds int) error {
			time.Sleep(40 * time.Second) // the stream ends, so the retry timeout runs from the start of the put
			id := fmt.Sprintf("peerlog:window:30s:photo-%d;scope=%s", uploadSeconds, s.leaf.name)
			request := &pb.PutRequest{Key: []byte("app/7/photo"), Value: make([]byte, uploadSeconds*bytesPerSecond)}
			rand.Read(request.Value)
			ctx := metadata.AppendToOutgoingContext(s.t.Context(), "request-id", id)
			_, err := pb.NewKVClient(s.connection).Put(ctx, request)
			return err
		}
		require.NoError(s.t, putPhoto(6), "the upload is longer than the retry timeout, and shorter than the maximum age")
		require.ErrorContains(s.t, putPhoto(9), "allows 0s to 7.5s")
	})
}
