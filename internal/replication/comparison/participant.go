package comparison

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
)

var errNotServing = errors.New("the replica has not caught up since its start")

// mayCompare lets a voter take part in a first pass before it is verified. After a power loss, the election may need a
// voter that needs a snapshot, which no replica sends before its first pass. Applied entries are committed however
// old the disk is, so two voters have equal data at one position.
func (c *Config) mayCompare(isFirstPass bool) bool {
	self := c.Store.Members().FindByKey(c.Transport.Self())
	return c.IsServing() || isFirstPass && self != nil && isVoting(self)
}

// participant answers the checks of one replica, and acts on their verdicts.
type participant struct {
	config       Config
	progress     *progress
	disputeCount prometheus.Counter
	// precedingCheckCount counts the running checks of first passes that take precedence over this replica's own.
	// They count for followGracePeriod longer, which bridges the gap to the next one.
	precedingCheckCount atomic.Int32
}

func (p *participant) handleStream(ctx context.Context, stream *transport.Stream) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	go func() { // the leader closes the stream of a late replica, which then stops hashing
		select {
		case <-stream.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	if err := p.answerCheck(ctx, stream); err != nil {
		p.config.Logger.Debug("abstained from a comparison of the replicas", "error", err)
	}
}

func (p *participant) answerCheck(ctx context.Context, stream *transport.Stream) error {
	members := p.config.Store.Members()
	if members == nil {
		return errNotServing
	}
	sender, self := members.FindByKey(stream.Peer()), p.config.Transport.Self()
	if sender == nil || !sender.Role.IsFullReplica() {
		return fmt.Errorf("key %s is not a voter or follower", stream.Peer().ShortString())
	}
	request, err := receiveMessage(stream, messageRange, readRequest)
	if err != nil {
		return err
	}
	if !p.config.mayCompare(request.isFirstPass) {
		return errNotServing
	}
	keys := request.keys
	if request.isFirstPass && sender.Role == membership.RoleVoter && bytes.Compare(sender.Key[:], self[:]) < 0 {
		p.precedingCheckCount.Add(1)
		defer func() { time.AfterFunc(followGracePeriod, func() { p.precedingCheckCount.Add(-1) }) }()
	}
	hasher, err := p.config.Store.NewRangeHasher(ctx, keys)
	if err != nil {
		return err
	}
	// No value file holds the member list, and founders of version 1 may have different ones until a member change.
	hasher.OmitsMembers = request.isFirstPass
	if err := sendMessage(stream, messagePrepared, wire.AppendUint(nil, hasher.MinRaftIndex)); err != nil {
		return err
	}
	target, err := receiveMessage(stream, messageTarget, readTarget)
	if err != nil {
		return err
	}
	hash, err := hasher.ComputeHash(ctx, target)
	if err != nil {
		return err
	}
	if err := sendMessage(stream, messageHash, hash[:]); err != nil {
		return err
	}
	result, err := receiveMessage(stream, messageVerdict, readVerdict)
	if err != nil {
		return err
	}
	switch {
	case result.outcome == outcomeDisputed:
		p.disputeCount.Inc()
		p.config.Logger.Error("the replicas differ and no majority decides, so none is repaired; run `peerlog verify`",
			"space", formatSpace(keys), "log_index", target.LogIndex, "own_hash", fmt.Sprintf("%x", hash))
	case sender.Role != membership.RoleVoter && sender.Key != self: // a follower's verdict applies only to itself
		return nil
	case result.outcome != outcomeDecided:
		return nil
	case result.hash == hash:
		p.progress.recordMatch(keys, time.Now())
	default:
		p.config.Store.MarkCorrupt(fmt.Errorf("the %s differ from those of a majority of the voters at log index %d",
			formatSpace(keys), target.LogIndex))
	}
	if !request.isFirstPass {
		p.progress.advance(keys, time.Now())
	}
	return nil
}

// formatSpace names no key, because the text reaches the status of clients that may not read it.
func formatSpace(keys store.HashRange) string {
	if keys.Space == store.SpaceSystem {
		return "members or system keys"
	}
	return "user keys"
}
