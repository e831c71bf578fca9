package etcdapi

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
)

// The bubble makes the test crash if the runtime's cleanup goroutine uses the timer of a hold.
func TestResponseThatIsNeverFreedStopsCounting(t *testing.T) {
	synctest.Test(t, requireDroppedResponsesAreReleased)
}

func requireDroppedResponsesAreReleased(t *testing.T) {
	pool := share.NewPool(share.Limit{Capacity: 1 << 20})
	codec := &responseCodec{CodecV2: encoding.GetCodecV2(protocodec.Name)}
	go codec.buffers.run(t.Context())
	var queue responseQueue
	getUsedBytes := func() int64 {
		runtime.GC()
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return pool.GetUsage().Used + queue.queuedBytes
	}
	for _, isHeld := range []bool{true, false} {
		for _, isFreed := range []bool{true, false} {
			response := &pb.RangeResponse{Count: 1}
			if isHeld {
				codec.attachHold(response, newOutgoingHold(&connection{ctx: t.Context()}, pool.Hold(identity.Key{}, 1, func() {})))
			}
			buffers, err := codec.Marshal(&meteredMessage{message: response, queue: &queue})
			require.NoError(t, err)
			require.Positive(t, getUsedBytes())
			if isFreed {
				buffers.Free()
			}
			runtime.KeepAlive(buffers)
			isReleased := func() bool { return getUsedBytes() == 0 }
			require.Eventually(t, isReleased, time.Hour, time.Second, "isHeld %t, isFreed %t", isHeld, isFreed)
		}
	}
}
