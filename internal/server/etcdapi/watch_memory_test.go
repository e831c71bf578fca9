package etcdapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/server/service"
)

// watchRecorder implements only what createWatch calls.
type watchRecorder struct {
	Service
	request *protocol.WatchRequest
}

func (*watchRecorder) GetPromisedIndex() uint64 { return 0 }

func (r *watchRecorder) WatchRevisions(
	_ context.Context, _ service.Caller, request *protocol.WatchRequest, _ func(*protocol.WatchResponse) error,
) error {
	r.request = request
	return nil
}

func TestWatchAppliesItsFiltersWithoutRetainingThem(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // so that createWatch needs no response
	recorder := &watchRecorder{}
	stream := &watchStream{streamCall: streamCall{ctx: ctx}, server: &Server{service: recorder}}
	filters := []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}
	request := &pb.WatchCreateRequest{Key: []byte("key"), Filters: filters}
	request.ProtoReflect().SetUnknown([]byte("\x78\x01")) // field 15

	require.ErrorIs(t, stream.createWatch(request), context.Canceled)
	stream.server.workers.Wait()
	require.True(t, recorder.request.OmitPuts)
	require.False(t, recorder.request.OmitDeletes)
	require.Nil(t, request.Filters)
	require.Empty(t, request.ProtoReflect().GetUnknown())
}
