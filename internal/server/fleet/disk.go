package fleet

import (
	"context"
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// QueryDiskHeadroom asks voter for its VoterReport.DiskHeadroomBytes and VoterReport.IsFreeingLog.
func QueryDiskHeadroom(
	ctx context.Context, t *transport.Transport, voter identity.Key,
) (headroomBytes int64, isFreeingLog bool, err error) {
	result := queryNode(ctx, t, voter, query{})
	if result.err != nil {
		return 0, false, result.err
	}
	return result.reply.voter.DiskHeadroomBytes, result.reply.voter.IsFreeingLog, nil
}

// ReplicaSize is a voter's estimate of what a leaf, a voter or a standby holds at LogIndex.
type ReplicaSize struct {
	LogIndex uint64
	Bytes    int64
}

// GetPaddedBytes allows for the error of the estimate, which is from a sample.
func (s ReplicaSize) GetPaddedBytes() int64 { return s.Bytes + s.Bytes/4 }

// QueryReplicaSize asks voter for the size of this node's keys.
func QueryReplicaSize(ctx context.Context, t *transport.Transport, voter identity.Key) (size ReplicaSize, err error) {
	stream, err := t.OpenStream(ctx, voter, transport.StreamFleet)
	if err != nil {
		return size, err
	}
	err = sendRequest(ctx, stream, messageSize, nil, func(d *wire.Decoder) {
		size = ReplicaSize{LogIndex: d.ReadUint(), Bytes: d.ReadInt()}
	})
	return size, err
}

func (s *Server) serveSize(decoder *wire.Decoder, requester *membership.Member) ([]byte, error) {
	switch err := decoder.Finish(); {
	case err != nil:
		return nil, err
	case requester.Role != membership.RoleLeaf && !requester.ObeysFloor():
		return nil, fmt.Errorf("%s %q is no leaf, voter or standby, and may not query its size",
			requester.Role, requester.Name)
	case s.config.EstimateReplicaBytes == nil || !s.config.GetReport().IsReady:
		return nil, errors.New("only a voter that is ready estimates the size of a node's keys")
	}
	reply := wire.AppendUint(nil, s.config.GetLogIndex())
	return wire.AppendInt(reply, s.config.EstimateReplicaBytes(requester)), nil
}
