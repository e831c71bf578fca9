package confirmation

import (
	"context"
	"encoding/json"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// A stream has one frame in each direction, both JSON: the requester's logBounds, and then a sample.
const (
	frameJSON    = 1
	frameTimeout = 5 * time.Second
)

// Register answers other voters with samples of log, until the result is closed.
// The log need not be confirmed, because after a stop of all voters none is.
func Register(keyed *transport.Transport, log *wal.Log) *transport.HandlerGroup {
	handlers := keyed.NewHandlerGroup()
	handlers.Handle(transport.StreamLogSample, func(ctx context.Context, stream *transport.Stream) {
		defer context.AfterFunc(ctx, func() { stream.Close() })()
		var requester logBounds
		if !isVoter(keyed, stream.Peer()) || readJSON(stream, &requester) != nil {
			return
		}
		if result, err := createSample(log, requester); err == nil {
			_ = writeJSON(stream, result) // the requester asks again
		}
	})
	return handlers
}

// isVoter includes learners. Without a member list, keyed has admitted only cached nodes and seeds.
func isVoter(keyed *transport.Transport, key identity.Key) bool {
	members := keyed.Members()
	if member := members.FindByKey(key); member != nil {
		return member.Role == membership.RoleVoter
	}
	return members == nil || keyed.GetVoterList().Keys.Contains(key)
}

func requestSample(ctx context.Context, keyed *transport.Transport, voter identity.Key, own logBounds) (sample, error) {
	stream, err := keyed.OpenStream(ctx, voter, transport.StreamLogSample)
	if err != nil {
		return sample{}, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if err := writeJSON(stream, own); err != nil {
		return sample{}, err
	}
	var result sample
	err = readJSON(stream, &result)
	return result, err
}

func writeJSON(stream *transport.Stream, message any) error {
	encoded, err := json.Marshal(message)
	if err != nil {
		return err
	}
	if err := stream.WriteFrame(frameJSON, encoded); err != nil {
		return err
	}
	return stream.Flush()
}

func readJSON(stream *transport.Stream, message any) error {
	_, payload, err := stream.ReadFrameWithin(frameTimeout)
	if err != nil {
		return err
	}
	return json.Unmarshal(payload, message)
}
