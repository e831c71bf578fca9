package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
)

// etcdFrontEnd calls one node's etcd listener, and never retries.
type etcdFrontEnd struct {
	node       *Node
	connection *grpc.ClientConn
}

func (r *Run) newEtcdFrontEnd(n *Node) *etcdFrontEnd { return &etcdFrontEnd{n, r.DialEtcd(n)} }

func (f *etcdFrontEnd) String() string { return "etcd client of " + f.node.Name }

// convertEtcdError adds the outcome and the cause that docs/etcd.md gives to err.
func convertEtcdError(err error) error {
	if err == nil {
		return nil
	}
	message := status.Convert(err).Message()
	switch {
	case strings.HasSuffix(message, "etcdserver: permission denied"):
		return fmt.Errorf("%w: %w", client.ErrPermissionDenied, err)
	case message == "etcdserver: requested lease not found":
		return fmt.Errorf("%w: %w", client.ErrLeaseNotFound, err)
	case status.Code(err) == codes.FailedPrecondition && strings.HasPrefix(message, "peerlog: request ID"):
		return fmt.Errorf("%w: %w: %w", client.ErrUnknownOutcome, client.ErrRequestIDExpired, err)
	case strings.Contains(err.Error(), "code = "+codes.FailedPrecondition.String()): // a cancelled watch has only the text
		return fmt.Errorf("%w: %w", client.ErrNotHeld, err)
	case status.Code(err) == codes.AlreadyExists:
		return fmt.Errorf("%w: %w", client.ErrRequestIDConflict, err)
	case status.Code(err) == codes.InvalidArgument:
		return fmt.Errorf("%w: %w", client.ErrInvalidArgument, err)
	case message == "etcdserver: too many requests":
		return fmt.Errorf("%w: %w: %w", client.ErrNotApplied, client.ErrOverloaded, err)
	case status.Code(err) == codes.ResourceExhausted && strings.HasPrefix(message, "peerlog:"):
		return fmt.Errorf("%w: %w: %w", client.ErrNotApplied, client.ErrQuotaExceeded, err)
	case message == "etcdserver: no leader", strings.HasPrefix(message, "peerlog:"):
		return fmt.Errorf("%w: %w", client.ErrNotApplied, err)
	}
	return fmt.Errorf("%w: %w", client.ErrUnknownOutcome, err)
}

// getEtcdRange returns the bounds of a prefix that does not end in 0xff.
func getEtcdRange(prefix string) (key, end []byte) {
	if prefix == "" {
		return []byte{0}, []byte{0}
	}
	end = []byte(prefix)
	end[len(end)-1]++
	return []byte(prefix), end
}

func (f *etcdFrontEnd) execute(ctx context.Context, t transaction) (transactionResult, error) {
	key, end := []byte(t.key), []byte(nil)
	if t.isPrefix {
		key, end = getEtcdRange(t.key)
	}
	operation := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, RangeEnd: end, Serializable: t.isLocal}}}
	if t.value != nil {
		operation.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: t.value, Lease: int64(t.lease), PrevKv: t.returnsPrevious}}
	} else if t.isDelete {
		operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: t.returnsPrevious}}
	}
	request, guardKey := &pb.TxnRequest{Success: []*pb.RequestOp{operation}}, []byte(t.guardKey)
	if t.isSwap {
		request.Compare = []*pb.Compare{{Key: guardKey, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: int64(t.guardIndex)}}}
		request.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: guardKey}}}}
	} else if t.guardKey != "" {
		request.Compare = []*pb.Compare{{Key: guardKey, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: int64(t.guardIndex)}}}
	}
	if t.requestID != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "request-id", t.requestID)
	}
	response, err := pb.NewKVClient(f.connection).Txn(ctx, request)
	if err != nil {
		return transactionResult{}, convertEtcdError(err)
	}
	result := transactionResult{succeeded: response.Succeeded, logIndex: uint64(response.Header.Revision)}
	for _, reply := range response.Responses {
		for _, found := range reply.GetResponseRange().GetKvs() {
			result.keyValues = append(result.keyValues, client.KeyValue{
				Key: string(found.Key), Value: found.Value, CreateIndex: uint64(found.CreateRevision), ModIndex: uint64(found.ModRevision), Version: uint64(found.Version),
			})
		}
	}
	return result, nil
}

func (f *etcdFrontEnd) grantLease(ctx context.Context, ttl time.Duration) (client.LeaseID, error) {
	response, err := pb.NewLeaseClient(f.connection).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(ttl / time.Second)})
	return client.LeaseID(response.GetID()), convertEtcdError(err)
}

func (f *etcdFrontEnd) renewLease(ctx context.Context, lease client.LeaseID) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewLeaseClient(f.connection).LeaseKeepAlive(ctx)
	if err != nil {
		return convertEtcdError(err)
	}
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease)}) // Recv returns the stream's error
	response, err := stream.Recv()
	if err == nil && response.TTL <= 0 {
		return client.ErrLeaseNotFound
	}
	return convertEtcdError(err)
}

func (f *etcdFrontEnd) revokeLease(ctx context.Context, lease client.LeaseID) error {
	_, err := pb.NewLeaseClient(f.connection).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(lease)})
	return convertEtcdError(err)
}

func (f *etcdFrontEnd) listLeaseKeys(ctx context.Context, lease client.LeaseID) (keys []string, err error) {
	response, err := pb.NewLeaseClient(f.connection).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: int64(lease), Keys: true})
	for _, key := range response.GetKeys() {
		keys = append(keys, string(key))
	}
	return keys, convertEtcdError(err)
}

// acquireLock calls the Lock service, whose generated code is not in etcd's API
// module. KeyValue has the field numbers and types of LockRequest (name, lease)
// and UnlockRequest (key), and AuthenticateResponse those of the responses (header, key).
func (f *etcdFrontEnd) acquireLock(ctx context.Context, name string, lease client.LeaseID) (heldLock, error) {
	var response pb.AuthenticateResponse
	if err := f.connection.Invoke(ctx, "/v3lockpb.Lock/Lock", &mvccpb.KeyValue{Key: []byte(name), CreateRevision: int64(lease)}, &response); err != nil {
		return heldLock{}, convertEtcdError(err)
	}
	lock := heldLock{key: response.Token, unlock: func(ctx context.Context) error {
		return convertEtcdError(f.connection.Invoke(ctx, "/v3lockpb.Lock/Unlock", &mvccpb.KeyValue{Key: []byte(response.Token)}, new(pb.AuthenticateResponse)))
	}}
	found, err := f.execute(ctx, transaction{key: lock.key})
	if err == nil && len(found.keyValues) == 0 {
		err = errLockKeyMissing
	} else if err == nil {
		lock.token = found.keyValues[0].CreateIndex
	}
	return lock, err
}

var errLockKeyMissing = errors.New("the lock was granted, but its key does not exist")

func (f *etcdFrontEnd) watch(ctx context.Context, prefix string, fromIndex uint64, receive func([]history.Event, uint64)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(f.connection).Watch(ctx)
	if err != nil {
		return convertEtcdError(err)
	}
	key, end := getEtcdRange(prefix)
	go func() {
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key, RangeEnd: end, StartRevision: int64(fromIndex)}}}
		for stream.Send(request) == nil && sleepUntilDone(ctx, watchProgressInterval) {
			request = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
		}
	}()
	for {
		response, err := stream.Recv()
		switch {
		case errors.Is(err, io.EOF):
			return errSilentWatchEnd
		case err != nil:
			return convertEtcdError(err)
		case response.CompactRevision != 0:
			return fmt.Errorf("%w: the oldest revision is %d", client.ErrCompacted, response.CompactRevision)
		case response.Canceled:
			return convertEtcdError(errors.New(response.CancelReason))
		}
		// As in clientv3, the last event is the position, or with no event the header.
		events, lastIndex := make([]history.Event, len(response.Events)), uint64(response.Header.Revision)
		for index, event := range response.Events {
			lastIndex = uint64(event.Kv.ModRevision)
			events[index] = newEvent(string(event.Kv.Key), event.Kv.Value, lastIndex, uint64(event.Kv.Version), event.Type == mvccpb.Event_DELETE)
		}
		if response.Created && fromIndex > 0 {
			lastIndex = fromIndex - 1
		}
		receive(events, lastIndex)
	}
}
