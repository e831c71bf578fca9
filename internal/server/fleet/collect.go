package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// ErrNoNodeReachable is the failure of Collect.
var ErrNoNodeReachable = errors.New("no node is reachable")

// maxListedSeeds keeps that failure to a few lines.
const maxListedSeeds = 3

// lateReplyTimeout is how long the other voters may take after the first reply,
// besides the duration of that reply once more.
const lateReplyTimeout = time.Second

// sampleTimeout bounds the second round of Collect.
const sampleTimeout = 5 * time.Second

var errNoReply = errors.New("no reply")

// outcome is the result of one query.
type outcome struct {
	reply *queryReply // nil with err
	err   error
}

// Collect queries seeds and every voter, and gives t the newest member list.
// It needs no quorum, and fails only if no node has answered when ctx ends.
func Collect(ctx context.Context, t *transport.Transport, seeds []identity.Key) (*View, error) {
	outcomes := map[identity.Key]outcome{}
	// The first round connects. Sampling in it would make near voters look
	// behind far ones by the writes of a whole handshake.
	if queryVoters(ctx, t, seeds, query{}, outcomes) && t.Members() != nil {
		maps.DeleteFunc(outcomes, func(_ identity.Key, result outcome) bool { return result.err == nil })
		// A silent voter may have used up ctx.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sampleTimeout)
		defer cancel()
		if queryVoters(ctx, t, seeds, query{includesOthers: true}, outcomes) {
			return buildView(t.Members(), outcomes, nil), nil
		}
	}
	err := ErrNoNodeReachable
	failed := slices.DeleteFunc(t.ListSeeds(seeds), func(seed identity.Key) bool { return outcomes[seed].err == nil })
	for index, seed := range failed {
		if index == maxListedSeeds {
			return nil, fmt.Errorf("%w\n  and %d more seeds", err, len(failed)-index)
		}
		err = fmt.Errorf("%w\n  seed %s: %w", err, seed.ShortString(), outcomes[seed].err)
	}
	return nil, err
}

// queryVoters adds the outcome of each seed and voter that outcomes lacks, and reports whether any replied.
func queryVoters(ctx context.Context, t *transport.Transport, seeds []identity.Key, request query, outcomes map[identity.Key]outcome) (hasReply bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		key identity.Key
		outcome
	}
	results, pendingCount, startTime := make(chan result), 0, time.Now()
	startQueries := func() {
		keys := t.ListSeeds(seeds)
		for _, voter := range t.Members().FilterByRole(membership.RoleVoter) {
			keys = append(keys, voter.Key)
		}
		for _, key := range keys {
			if _, isStarted := outcomes[key]; !isStarted {
				outcomes[key] = outcome{}
				pendingCount++
				go func() { results <- result{key, queryNode(ctx, t, key, request)} }()
			}
		}
	}
	for startQueries(); pendingCount > 0; pendingCount-- {
		finished := <-results
		if outcomes[finished.key] = finished.outcome; finished.err != nil {
			startQueries() // a relay, or a voter at the same address, may have supplied newer voters
			continue
		}
		if !hasReply {
			hasReply = true
			time.AfterFunc(lateReplyTimeout+time.Since(startTime), cancel)
		}
		// The partial list of a leaf must not replace a whole one.
		sender := finished.reply.members.FindByKey(finished.key)
		if sender == nil || sender.GetsWholeList() || t.Members() == nil {
			t.SetMembers(finished.reply.members)
		}
		startQueries()
	}
	return hasReply
}

func queryNode(ctx context.Context, t *transport.Transport, key identity.Key, request query) outcome {
	stream, err := t.OpenStream(ctx, key, transport.StreamFleet)
	if err == nil {
		if members := t.Members(); members != nil {
			request.membersVersion = members.Version()
		}
		var reply *queryReply
		if reply, err = sendQuery(ctx, stream, request); err == nil {
			return outcome{reply: reply}
		}
	}
	if ctx.Err() != nil {
		err = errNoReply
	}
	return outcome{err: err}
}
