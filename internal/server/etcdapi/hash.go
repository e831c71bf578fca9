package etcdapi

import (
	"context"
	"encoding/binary"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// HashKV hashes the keys that exist at a revision. etcd also hashes their history, which replicas drop at different
// times here.
func (s maintenanceServer) HashKV(ctx context.Context, request *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	if request.Revision < 0 {
		return nil, status.Errorf(codes.InvalidArgument, "peerlog: revision %d is negative", request.Revision)
	}
	revision := uint64(request.Revision)
	if revision > s.service.GetLogIndex() {
		// Only a linearizable read tells a future revision from one that this node has not applied yet.
		current, err := s.execute(ctx, &protocol.Request{Kind: protocol.KindListMembers})
		if err != nil {
			return nil, err
		}
		if revision > current.LogIndex {
			return nil, rpctypes.ErrGRPCFutureRev
		}
	}
	hash := &protocol.Request{Kind: protocol.KindGetStateHash, Index: revision, Prefixes: []string{""}}
	response, err := s.execute(ctx, hash)
	if err != nil {
		return nil, err
	}
	return &pb.HashKVResponse{
		Header:          s.newHeader(s.service.GetLogIndex()),
		Hash:            binary.BigEndian.Uint32(response.StateHash.Hash[:]),
		HashRevision:    int64(response.LogIndex),
		CompactRevision: -1, // etcd's value when no compaction bounds the hash
	}, nil
}

// Hash is HashKV of the newest revision.
func (s maintenanceServer) Hash(ctx context.Context, _ *pb.HashRequest) (*pb.HashResponse, error) {
	response, err := s.HashKV(ctx, &pb.HashKVRequest{})
	if err != nil {
		return nil, err
	}
	return &pb.HashResponse{Header: s.newHeader(uint64(response.HashRevision)), Hash: response.Hash}, nil
}
