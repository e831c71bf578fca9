package etcdapi

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// rangePageBytes is the target size of one message of RangeStream.
const rangePageBytes = 1 << 20

type kvServer struct {
	pb.UnimplementedKVServer
	*Server
}

// newOperationRequest returns a transaction of one operation, in one allocation.
func newOperationRequest(operation protocol.Operation, read protocol.ReadOptions) *protocol.Request {
	request := protocol.NewTxnRequest()
	request.Txn.Then, request.Read = append(request.Txn.Then, operation), read
	return request
}

func (s kvServer) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	operation, err := convertRangeRequest(request)
	if err != nil {
		return nil, err
	}
	if s.isSearchOfOldWaiter(operation.Range) {
		return nil, rpctypes.ErrGRPCCompacted
	}
	converted := newOperationRequest(operation, protocol.ReadOptions{Local: request.Serializable})
	return executeUnary(ctx, s.Server, converted, func(response *protocol.Response) *pb.RangeResponse {
		return convertRangeResult(s.newHeader(response.LogIndex), &response.Txn.Results[0])
	})
}

// isSearchOfOldWaiter reports whether options are those with which a waiter of clientv3 searches its predecessor, for
// a token from before a succession. Every contender has had a higher one since, so it would take the lock for its own.
func (s kvServer) isSearchOfOldWaiter(options *protocol.RangeOptions) bool {
	isNewestKey := options.SortField == protocol.FieldCreateIndex && options.Descending && options.Limit == 1
	return isNewestKey && options.MaxCreateIndex != 0 && options.MaxCreateIndex < s.config.SuccessionLogIndex
}

// RangeStream reads pages at one log index. As in etcd, only the last message
// has a header, a count and More.
func (s kvServer) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	operation, err := convertRangeRequest(request)
	if err != nil {
		return err
	}
	options := operation.Range
	if options.SortField != protocol.FieldKey || options.Descending {
		return status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	}
	if request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision != 0 {
		return status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
	}
	options.PageBytes, options.SkipCount = rangePageBytes, !options.CountOnly
	return s.serveStream(stream, func(call streamCall) error {
		return s.streamPages(call.ctx, operation, protocol.ReadOptions{Local: request.Serializable}, stream)
	})
}

func (s kvServer) streamPages(ctx context.Context, operation protocol.Operation, read protocol.ReadOptions, stream pb.KV_RangeStreamServer) error {
	options, last := operation.Range, &pb.RangeResponse{}
	for {
		response, hold, err := s.executeAndHold(ctx, newOperationRequest(operation, read))
		if err != nil {
			return err
		}
		sendPage := func(page *pb.RangeResponse) error {
			message := &pb.RangeStreamResponse{RangeResponse: page}
			s.codec.attachHold(message, hold)
			return stream.Send(message)
		}
		if last.Header == nil {
			last.Header, read.Local = s.newHeader(response.LogIndex), true
			if options.AtIndex == 0 {
				options.AtIndex = response.LogIndex
			}
		}
		result := &response.Txn.Results[0]
		if options.CountOnly {
			last.Count += int64(result.Count)
			return sendPage(last)
		}
		page := convertKeyValues(result.KeyValues)
		last.Count += int64(len(page))
		if !result.More {
			last.Kvs = page
			return sendPage(last)
		}
		operation.Key = append(slices.Clip(page[len(page)-1].Key), 0)
		if options.Limit == uint64(len(page)) { // the limit is reached; only the count of the rest is missing
			last.Kvs, last.More = page, true
			*options = protocol.RangeOptions{AtIndex: options.AtIndex, CountOnly: true}
			hold.release() // before the next read, which may wait for memory
			continue
		}
		if options.Limit != 0 {
			options.Limit -= uint64(len(page))
		}
		if err := sendPage(&pb.RangeResponse{Kvs: page}); err != nil {
			return err
		}
	}
}

func (s kvServer) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	operation, err := convertPutRequest(request)
	if err != nil {
		return nil, err
	}
	converted := newOperationRequest(operation, protocol.ReadOptions{})
	return executeUnary(ctx, s.Server, converted, func(response *protocol.Response) *pb.PutResponse {
		return convertPutResult(s.newHeader(response.LogIndex), &response.Txn.Results[0])
	})
}

func (s kvServer) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	operation, err := convertDeleteRequest(request)
	if err != nil {
		return nil, err
	}
	converted := newOperationRequest(operation, protocol.ReadOptions{})
	return executeUnary(ctx, s.Server, converted, func(response *protocol.Response) *pb.DeleteRangeResponse {
		return convertDeleteResult(s.newHeader(response.LogIndex), &response.Txn.Results[0])
	})
}

func (s kvServer) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	txn, err := convertTxnRequest(request, 1)
	if err != nil {
		return nil, err
	}
	converted := &protocol.Request{
		Kind: protocol.KindTxn, Txn: txn, Read: protocol.ReadOptions{Local: isSerializable(request)},
	}
	return executeUnary(ctx, s.Server, converted, func(response *protocol.Response) *pb.TxnResponse {
		return convertTxnResult(s.newHeader(response.LogIndex), txn, response.Txn)
	})
}

// isSerializable reports whether request has operations and all are serializable ranges.
func isSerializable(request *pb.TxnRequest) bool {
	needsConsensus := func(operation *pb.RequestOp) bool { return !operation.GetRequestRange().GetSerializable() }
	return len(request.Success)+len(request.Failure) > 0 &&
		!slices.ContainsFunc(request.Success, needsConsensus) && !slices.ContainsFunc(request.Failure, needsConsensus)
}

func (s kvServer) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	response, err := s.execute(ctx, &protocol.Request{Kind: protocol.KindCompact, Index: clampToUnsigned(request.Revision)})
	if err != nil {
		return nil, err
	}
	// A compaction takes no log index, so only a linearizable read shows that this node has applied it.
	if _, err := s.execute(ctx, &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{}}); err != nil {
		return nil, rpctypes.ErrGRPCTimeout
	}
	return &pb.CompactionResponse{Header: s.newHeader(response.LogIndex)}, nil
}
