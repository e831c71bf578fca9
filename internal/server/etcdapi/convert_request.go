package etcdapi

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// The conversions check a request in etcd's order, so a request with two faults gets etcd's error.

var sortFields = map[pb.RangeRequest_SortTarget]protocol.Field{
	pb.RangeRequest_KEY:     protocol.FieldKey,
	pb.RangeRequest_VERSION: protocol.FieldVersion,
	pb.RangeRequest_CREATE:  protocol.FieldCreateIndex,
	pb.RangeRequest_MOD:     protocol.FieldModIndex,
	pb.RangeRequest_VALUE:   protocol.FieldValue,
}

var relations = map[pb.Compare_CompareResult]protocol.Relation{
	pb.Compare_EQUAL:     protocol.RelationEqual,
	pb.Compare_GREATER:   protocol.RelationGreater,
	pb.Compare_LESS:      protocol.RelationLess,
	pb.Compare_NOT_EQUAL: protocol.RelationNotEqual,
}

func clampToUnsigned(value int64) uint64 { return uint64(max(value, 0)) }

// convertUpperBound keeps the meaning of a negative bound, which excludes every key.
func convertUpperBound(revision int64) uint64 {
	if revision < 0 {
		return record.InitialLogIndex
	}
	return uint64(revision)
}

func convertRangeRequest(request *pb.RangeRequest) (protocol.Operation, error) {
	if len(request.GetKey()) == 0 {
		return protocol.Operation{}, rpctypes.ErrGRPCEmptyKey
	}
	sortField, ok := sortFields[request.SortTarget]
	if !ok || request.SortOrder < pb.RangeRequest_NONE || request.SortOrder > pb.RangeRequest_DESCEND {
		return protocol.Operation{}, rpctypes.ErrGRPCInvalidSortOption
	}
	return protocol.Operation{
		Kind:     protocol.OperationRange,
		KeyRange: protocol.KeyRange{Key: request.Key, End: request.RangeEnd},
		Range: &protocol.RangeOptions{
			Limit:          clampToUnsigned(request.Limit),
			AtIndex:        clampToUnsigned(request.Revision),
			SortField:      sortField,
			Descending:     request.SortOrder == pb.RangeRequest_DESCEND,
			KeysOnly:       request.KeysOnly,
			CountOnly:      request.CountOnly,
			MinModIndex:    clampToUnsigned(request.MinModRevision),
			MaxModIndex:    convertUpperBound(request.MaxModRevision),
			MinCreateIndex: clampToUnsigned(request.MinCreateRevision),
			MaxCreateIndex: convertUpperBound(request.MaxCreateRevision),

			HonorsCompaction: true,
		},
	}, nil
}

func convertPutRequest(request *pb.PutRequest) (protocol.Operation, error) {
	switch {
	case len(request.GetKey()) == 0:
		return protocol.Operation{}, rpctypes.ErrGRPCEmptyKey
	case request.IgnoreValue && len(request.Value) != 0:
		return protocol.Operation{}, rpctypes.ErrGRPCValueProvided
	case request.IgnoreLease && request.Lease != 0:
		return protocol.Operation{}, rpctypes.ErrGRPCLeaseProvided
	}
	return protocol.Operation{
		Kind:          protocol.OperationPut,
		KeyRange:      protocol.KeyRange{Key: request.Key},
		Value:         request.Value,
		Lease:         request.Lease,
		KeepValue:     request.IgnoreValue,
		KeepLease:     request.IgnoreLease,
		PreviousValue: request.PrevKv,
	}, nil
}

func convertDeleteRequest(request *pb.DeleteRangeRequest) (protocol.Operation, error) {
	if len(request.GetKey()) == 0 {
		return protocol.Operation{}, rpctypes.ErrGRPCEmptyKey
	}
	return protocol.Operation{
		Kind:          protocol.OperationDelete,
		KeyRange:      protocol.KeyRange{Key: request.Key, End: request.RangeEnd},
		PreviousValue: request.PrevKv,
	}, nil
}

func convertTxnRequest(request *pb.TxnRequest, depth int) (*protocol.Txn, error) {
	if depth > protocol.MaxTxnDepth || len(request.GetCompare())+len(request.GetSuccess())+len(request.GetFailure()) > protocol.MaxTxnOperations {
		return nil, rpctypes.ErrGRPCTooManyOps
	}
	txn := &protocol.Txn{Compares: make([]protocol.Compare, len(request.GetCompare()))}
	var err error
	for index, compare := range request.GetCompare() {
		if txn.Compares[index], err = convertCompare(compare); err != nil {
			return nil, err
		}
	}
	if txn.Then, err = convertOperations(request.GetSuccess(), depth); err != nil {
		return nil, err
	}
	txn.Else, err = convertOperations(request.GetFailure(), depth)
	return txn, err
}

func convertCompare(compare *pb.Compare) (protocol.Compare, error) {
	if len(compare.GetKey()) == 0 {
		return protocol.Compare{}, rpctypes.ErrGRPCEmptyKey
	}
	relation, isValid := relations[compare.Result]
	converted := protocol.Compare{KeyRange: protocol.KeyRange{Key: compare.Key, End: compare.RangeEnd}, Relation: relation}
	switch compare.Target {
	case pb.Compare_VERSION:
		converted.Field, converted.Number = protocol.FieldVersion, compare.GetVersion()
	case pb.Compare_CREATE:
		converted.Field, converted.Number = protocol.FieldCreateIndex, compare.GetCreateRevision()
	case pb.Compare_MOD:
		converted.Field, converted.Number = protocol.FieldModIndex, compare.GetModRevision()
	case pb.Compare_LEASE:
		converted.Field, converted.Number = protocol.FieldLease, compare.GetLease()
	case pb.Compare_VALUE:
		converted.Field, converted.Value = protocol.FieldValue, compare.GetValue()
	default:
		isValid = false
	}
	if !isValid {
		return converted, status.Errorf(codes.InvalidArgument, "peerlog: compare of key %q has an unknown target %d or result %d", compare.Key, compare.Target, compare.Result)
	}
	return converted, nil
}

func convertOperations(requests []*pb.RequestOp, depth int) ([]protocol.Operation, error) {
	operations := make([]protocol.Operation, len(requests))
	for index, request := range requests {
		var err error
		switch request := request.GetRequest().(type) {
		case *pb.RequestOp_RequestRange:
			operations[index], err = convertRangeRequest(request.RequestRange)
		case *pb.RequestOp_RequestPut:
			operations[index], err = convertPutRequest(request.RequestPut)
		case *pb.RequestOp_RequestDeleteRange:
			operations[index], err = convertDeleteRequest(request.RequestDeleteRange)
		case *pb.RequestOp_RequestTxn:
			operations[index].Kind = protocol.OperationTxn
			operations[index].Txn, err = convertTxnRequest(request.RequestTxn, depth+1)
		default:
			err = rpctypes.ErrGRPCKeyNotFound // etcd's error for an empty operation
		}
		if err != nil {
			return nil, err
		}
	}
	return operations, nil
}
