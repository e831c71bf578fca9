package etcdapi

import (
	"context"
	"encoding/binary"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

const (
	// grpcHeaderBytes is a compression flag and the length of the message.
	grpcHeaderBytes = 5
	// A caller that holds part of the budget must send its message within minUploadTimeout, plus uploadTimePerMiB.
	minUploadTimeout = 5 * time.Second
	uploadTimePerMiB = 2 * time.Second
	// gatedWindowBytes is what a waiting call may have sent. gRPC widens the window for a message that is being read.
	gatedWindowBytes = 64 << 10
	maxReadBytes     = 512 << 10
)

// messageSource is gRPC's own server stream. Its public API reveals the length of a message only after all of it has
// arrived. TestLargeWritesWaitForEachOtherAndNothingElseDoes fails if an update of gRPC changes these methods.
type messageSource interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
	RecvCompress() string
}

// largeWriteGate bounds the bytes of the large puts and transactions that a node receives, forwards and applies at
// once. The others wait in order, with their messages still at their clients. Small calls never wait.
type largeWriteGate struct {
	budget          *semaphore.Weighted
	budgetBytes     int64
	maxMessageBytes int64
	codec           *responseCodec
}

// findSource returns nil if gRPC should receive request itself. g may be nil.
func (g *largeWriteGate) findSource(ctx context.Context, request any) messageSource {
	switch request.(type) {
	case *pb.PutRequest, *pb.TxnRequest:
		source, isReadable := grpc.ServerTransportStreamFromContext(ctx).(messageSource)
		if g != nil && isReadable && (source.RecvCompress() == "" || source.RecvCompress() == "identity") {
			return source
		}
	}
	return nil
}

// admitMessage returns the length of the call's message once that may be received. release must follow the call.
func (g *largeWriteGate) admitMessage(
	ctx context.Context, source messageSource,
) (length int, release func(), err error) {
	requests := &getConnection(ctx).requests
	requests.changeGatedCount(1)
	defer requests.changeGatedCount(-1)
	var header [grpcHeaderBytes]byte
	if err := source.ReadMessageHeader(header[:]); err != nil {
		return 0, nil, convertReadError(ctx, err)
	}
	byteCount := int64(binary.BigEndian.Uint32(header[1:]))
	switch {
	case header[0] != 0:
		return 0, nil, status.Errorf(codes.Internal, "grpc: compression flag is %d without an encoding", header[0])
	case byteCount > g.maxMessageBytes:
		return 0, nil, status.Errorf(codes.ResourceExhausted,
			"grpc: received message larger than max (%d vs. %d)", byteCount, g.maxMessageBytes)
	case byteCount <= unreservedBytes:
		return int(byteCount), func() {}, nil
	}
	weight := min(byteCount, g.budgetBytes)
	if err := g.budget.Acquire(ctx, weight); err != nil {
		return 0, nil, convertReadError(ctx, err)
	}
	return int(byteCount), func() { g.budget.Release(weight) }, nil
}

// readMessage decodes the length bytes that follow the header into message.
func (g *largeWriteGate) readMessage(ctx context.Context, source messageSource, length int, message any) error {
	if length > unreservedBytes {
		timeout := minUploadTimeout + uploadTimePerMiB*time.Duration(length)>>20
		defer time.AfterFunc(timeout, getConnection(ctx).disconnect).Stop()
	}
	// One read would keep the whole message in gRPC's pool, beside the contiguous copy that decoding needs.
	data := make([]byte, length)
	for offset := 0; offset < length; {
		part, err := source.Read(min(length-offset, maxReadBytes))
		if err != nil {
			return convertReadError(ctx, err)
		}
		offset += part.CopyTo(data[offset:])
		part.Free()
	}
	if err := g.codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, message); err != nil {
		return status.Errorf(codes.Internal, "grpc: failed to unmarshal the received message: %v", err)
	}
	return nil
}

func convertReadError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	return status.Errorf(codes.Internal, "grpc: cannot read the request: %v", err)
}
