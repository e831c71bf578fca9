package main

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// etcdAPI sends KV requests through the generated stubs, which never retry, and watches through clientv3.
type etcdAPI struct{ *clientv3.Client }

// connectEtcd reaches each node on that node's own loopback interface, so network faults do not separate the two.
func connectEtcd(ctx context.Context, nodes ...*Node) etcdAPI {
	var endpoints []string
	nodesByEndpoint := map[string]*Node{}
	for _, node := range nodes {
		endpoints, nodesByEndpoint[node.Name+":2379"] = append(endpoints, node.Name+":2379"), node
	}
	return etcdAPI{mustGet(clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), Context: ctx,
		DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
				return nodesByEndpoint[endpoint].dialTCP(ctx, etcdAddress)
			}),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 10 * time.Millisecond, Multiplier: 1.2,
				MaxDelay: 100 * time.Millisecond}, MinConnectTimeout: 20 * time.Second}),
		}}))}
}

var etcdCallOptions = []grpc.CallOption{grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(128 << 20)}

type etcdCompactedError struct{ oldestIndex uint64 }

func (etcdCompactedError) Error() string { return rpctypes.ErrCompacted.Error() }

// classifyError follows the table in docs/etcd.md.
func (etcdAPI) classifyError(err error) (call Call) {
	message := status.Convert(err).Message()
	if message == rpctypes.ErrNoLeader.Error() || message == rpctypes.ErrTooManyRequests.Error() ||
		strings.HasPrefix(message, "peerlog:") {
		call.Outcome = outcomeNotApplied
	}
	for text, cause := range map[string]string{
		rpctypes.ErrCompacted.Error(): causeCompacted, rpctypes.ErrFutureRev.Error(): causeFutureIndex,
		rpctypes.ErrLeaseNotFound.Error():    causeLeaseNotFound,
		rpctypes.ErrPermissionDenied.Error(): causeDenied, "does not hold": causeNotHeld, "holds no leases": causeNotHeld,
		"already used for a different":  causeConflict,
		rpctypes.ErrKeyNotFound.Error(): "key_not_found", rpctypes.ErrDuplicateKey.Error(): causeInvalid,
	} {
		if strings.Contains(message, text) {
			call.Outcome, call.Cause = outcomeNotApplied, cause
		}
	}
	if typed, isTyped := errors.AsType[etcdCompactedError](err); isTyped {
		call.Index = typed.oldestIndex
	}
	return call
}

func convertEtcdKeyValues(sources ...*mvccpb.KeyValue) (converted []KeyValue) {
	for _, source := range sources {
		if source != nil {
			converted = append(converted, KeyValue{internKey(string(source.Key)), decodeValue(source.Value),
				uint64(source.CreateRevision), uint64(source.ModRevision), uint64(source.Version), source.Lease})
		}
	}
	return converted
}

func convertEtcdRange(response *pb.RangeResponse) OpResult {
	return OpResult{KeyValues: convertEtcdKeyValues(response.Kvs...), Count: uint64(response.Count),
		HasMore: response.More}
}

func convertEtcdResult(source *pb.TxnResponse) *TxnResult {
	converted := &TxnResult{Succeeded: source.Succeeded, Results: make([]OpResult, len(source.Responses))}
	for index, response := range source.Responses {
		switch typed := response.Response.(type) {
		case *pb.ResponseOp_ResponseRange:
			converted.Results[index] = convertEtcdRange(typed.ResponseRange)
		case *pb.ResponseOp_ResponsePut:
			converted.Results[index].KeyValues = convertEtcdKeyValues(typed.ResponsePut.PrevKv)
		case *pb.ResponseOp_ResponseDeleteRange:
			converted.Results[index] = OpResult{KeyValues: convertEtcdKeyValues(typed.ResponseDeleteRange.PrevKvs...),
				Count: uint64(typed.ResponseDeleteRange.Deleted)}
		case *pb.ResponseOp_ResponseTxn:
			converted.Results[index].Txn = convertEtcdResult(typed.ResponseTxn)
		}
	}
	return converted
}

func buildEtcdRange(op Op, isLocal bool) *pb.RangeRequest {
	built := &pb.RangeRequest{Key: []byte(op.Start), RangeEnd: []byte(op.End), Serializable: isLocal}
	if options := op.Options; options != nil {
		built.Limit, built.Revision, built.KeysOnly, built.CountOnly = int64(options.Limit), int64(options.AtIndex),
			options.IsKeysOnly, options.IsCountOnly
		built.MinModRevision, built.MaxCreateRevision = int64(options.MinModIndex), int64(options.MaxCreateIndex)
		built.SortTarget = [...]pb.RangeRequest_SortTarget{pb.RangeRequest_KEY, pb.RangeRequest_VERSION,
			pb.RangeRequest_CREATE, pb.RangeRequest_MOD, pb.RangeRequest_VALUE}[options.SortField]
		if options.IsDescending {
			built.SortOrder = pb.RangeRequest_DESCEND
		}
	}
	return built
}

func buildEtcdOps(ops []Op, isLocal bool) (built []*pb.RequestOp) {
	for _, op := range ops {
		next := &pb.RequestOp{}
		switch op.Kind {
		case kindRange:
			next.Request = &pb.RequestOp_RequestRange{RequestRange: buildEtcdRange(op, isLocal)}
		case kindPut:
			next.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(op.Start),
				Value: encodeValue(op.Value), Lease: op.Lease, PrevKv: op.HasPrevious, IgnoreValue: op.KeepsValue,
				IgnoreLease: op.KeepsLease}}
		case kindDelete:
			next.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(op.Start),
				RangeEnd: []byte(op.End), PrevKv: op.HasPrevious}}
		case kindTxn:
			next.Request = &pb.RequestOp_RequestTxn{RequestTxn: buildEtcdTxn(op.Txn, isLocal)}
		}
		built = append(built, next)
	}
	return built
}

var etcdRelations = map[string]pb.Compare_CompareResult{"=": pb.Compare_EQUAL, "!=": pb.Compare_NOT_EQUAL,
	"<": pb.Compare_LESS, ">": pb.Compare_GREATER}

func buildEtcdTxn(txn *Txn, isLocal bool) *pb.TxnRequest {
	built := &pb.TxnRequest{Success: buildEtcdOps(txn.Then, isLocal), Failure: buildEtcdOps(txn.Else, isLocal)}
	for _, compare := range txn.If {
		next := &pb.Compare{Key: []byte(compare.Start), RangeEnd: []byte(compare.End),
			Result: etcdRelations[compare.Relation]}
		switch compare.Field {
		case fieldVersion:
			next.Target, next.TargetUnion = pb.Compare_VERSION, &pb.Compare_Version{Version: compare.Operand}
		case fieldCreateIndex:
			next.Target, next.TargetUnion = pb.Compare_CREATE, &pb.Compare_CreateRevision{CreateRevision: compare.Operand}
		case fieldModIndex:
			next.Target, next.TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: compare.Operand}
		case fieldValue:
			next.Target, next.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: encodeValue(ValueID(compare.Operand))}
		case fieldLease:
			next.Target, next.TargetUnion = pb.Compare_LEASE, &pb.Compare_Lease{Lease: compare.Operand}
		}
		built.Compare = append(built.Compare, next)
	}
	return built
}

func (a etcdAPI) executeRequest(ctx context.Context, request *Request) (uint64, *TxnResult, error) {
	stub, isLocal := pb.NewKVClient(a.ActiveConnection()), request.Consistency == consistencyLocal
	if request.RequestID != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "request-id", request.RequestID)
	}
	switch request.Method {
	case "txn":
		response, err := stub.Txn(ctx, buildEtcdTxn(&request.Txn, isLocal), etcdCallOptions...)
		if err != nil {
			return 0, nil, err
		}
		return uint64(response.Header.Revision), convertEtcdResult(response), nil
	case "stream":
		stream, err := stub.RangeStream(ctx, buildEtcdRange(request.Txn.Then[0], isLocal), etcdCallOptions...)
		var result OpResult
		var index uint64
		for err == nil {
			var message *pb.RangeStreamResponse
			if message, err = stream.Recv(); err == nil {
				page := convertEtcdRange(message.RangeResponse)
				page.KeyValues = append(result.KeyValues, page.KeyValues...)
				result, index = page, uint64(message.RangeResponse.GetHeader().GetRevision())
			}
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return index, newSingleResult(result), err
	}
	response, err := stub.Range(ctx, buildEtcdRange(request.Txn.Then[0], isLocal), etcdCallOptions...)
	if err != nil {
		return 0, nil, err
	}
	return uint64(response.Header.Revision), newSingleResult(convertEtcdRange(response)), nil
}

func (a etcdAPI) runWatch(ctx context.Context, watch *Watch, handle func(WatchBatch)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for sleepContext(ctx, 400*time.Millisecond) {
			_ = a.RequestProgress(ctx) // repeated in the next iteration
		}
	}()
	options := []clientv3.OpOption{clientv3.WithRange(watch.End), clientv3.WithRev(int64(watch.FromIndex)),
		clientv3.WithProgressNotify(), clientv3.WithCreatedNotify(), clientv3.WithFragment()}
	if watch.HasPrevious {
		options = append(options, clientv3.WithPrevKV())
	}
	if watch.OmitsPuts {
		options = append(options, clientv3.WithFilterPut())
	}
	if watch.OmitsDeletes {
		options = append(options, clientv3.WithFilterDelete())
	}
	responses := a.Watch(ctx, watch.Start, options...)
	for {
		var response clientv3.WatchResponse
		var isOpen bool
		select {
		case response, isOpen = <-responses:
		case <-ctx.Done(): // clientv3 3.7.4 does not always close the channel of a watch that is reconnecting
		}
		switch {
		case !isOpen:
			return errors.New("the watch channel closed")
		case response.CompactRevision != 0:
			return etcdCompactedError{uint64(response.CompactRevision)}
		case response.Err() != nil:
			return response.Err()
		}
		batch := WatchBatch{Time: getTime(), Events: make([]Event, len(response.Events))}
		for index, event := range response.Events {
			batch.Events[index] = Event{Kind: kindPut, KeyValue: convertEtcdKeyValues(event.Kv)[0]}
			if event.Type == clientv3.EventTypeDelete {
				batch.Events[index].Kind = kindDelete
			}
			if event.PrevKv != nil {
				batch.Events[index].Previous = &convertEtcdKeyValues(event.PrevKv)[0]
			}
			batch.ThroughIndex = uint64(event.Kv.ModRevision)
		}
		if response.IsProgressNotify() || response.Created && watch.FromIndex == 0 {
			batch.ThroughIndex = uint64(response.Header.Revision)
		}
		handle(batch)
	}
}

func (a etcdAPI) grantLease(ctx context.Context, ttl time.Duration) (int64, error) {
	response, err := pb.NewLeaseClient(a.ActiveConnection()).LeaseGrant(ctx,
		&pb.LeaseGrantRequest{TTL: int64(ttl.Seconds())}, etcdCallOptions...)
	return response.GetID(), err
}

// renewLease sends one renewal, since clientv3 repeats it after some errors.
func (a etcdAPI) renewLease(ctx context.Context, lease int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewLeaseClient(a.ActiveConnection()).LeaseKeepAlive(ctx, etcdCallOptions...)
	if err != nil {
		return err
	}
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}) // Recv returns the error
	response, err := stream.Recv()
	if err == nil && response.TTL <= 0 {
		return rpctypes.ErrGRPCLeaseNotFound
	} else if err != nil {
		return errors.New("the keep-alive stream failed") // the error of a stream says nothing about a renewal in flight
	}
	return nil
}

func (a etcdAPI) revokeLease(ctx context.Context, lease int64) error {
	_, err := pb.NewLeaseClient(a.ActiveConnection()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: lease},
		etcdCallOptions...)
	return err
}

func (a etcdAPI) readLease(ctx context.Context, lease int64, _ bool) (keys []string, remaining time.Duration,
	err error) {
	response, err := a.TimeToLive(ctx, clientv3.LeaseID(lease), clientv3.WithAttachedKeys())
	if err != nil {
		return nil, 0, err
	} else if response.TTL < 0 {
		return nil, 0, rpctypes.ErrGRPCLeaseNotFound
	}
	for _, key := range response.Keys {
		keys = append(keys, string(key))
	}
	return keys, time.Duration(response.TTL) * time.Second, nil
}

func (a etcdAPI) listLeases(ctx context.Context) (ids []int64, err error) {
	response, err := a.Leases(ctx)
	if err != nil {
		return nil, err
	}
	for _, lease := range response.Leases {
		ids = append(ids, int64(lease.ID))
	}
	return ids, nil
}
