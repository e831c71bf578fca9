package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// voterSearchTimeout bounds how long a voter that is down delays the report of a compaction.
	voterSearchTimeout = DefaultRetryTimeout
	// repeatedSearchTimeout replaces it for a voter that has just missed a search. One command may need many.
	repeatedSearchTimeout = time.Second
	// refuserStatusTimeout applies to each status query, and allows for retransmissions on a link of 64 kbit/s.
	// A query to a voter that is down still fails after Config.RetryTimeout.
	refuserStatusTimeout = 4 * voterSearchTimeout
	// voterSelectionTimeout is how long a search waits for the connection to one voter before it tries the next.
	voterSelectionTimeout = 50 * time.Millisecond
)

// logSearch looks for a node that has the log which another node has refused as compacted. A voter may still hold
// expired entries, so it asks the leader, and then the other voters in turn until each has refused or timed out.
type logSearch struct {
	client    *Client
	compacted error // the refusal with the lowest available index
	refusers  []identity.Key
	// readsEvents is set for a watch of appended events, which no read of the keys can replace.
	readsEvents     bool
	hasTriedLeader  bool
	hasListedVoters bool
	// candidates ends with the voter of the last attempt.
	candidates []searchCandidate
}

type searchCandidate struct {
	voter    identity.Key
	deadline time.Time
}

func (s *logSearch) recordRefusal(node identity.Key, refusal error) {
	s.compacted, s.refusers = selectLowerCompaction(refusal, s.compacted), append(s.refusers, node)
	s.removeCandidate(node)
}

func (s *logSearch) removeCandidate(voter identity.Key) {
	s.candidates = slices.DeleteFunc(s.candidates, func(other searchCandidate) bool { return other.voter == voter })
}

// recordFailure follows an attempt on a candidate that has ended with no refusal.
// A voter that has confirmed the watch has the log or is copying it, so its timeout starts again.
func (s *logSearch) recordFailure(isConfirmed bool) {
	last := &s.candidates[len(s.candidates)-1]
	if isConfirmed {
		last.deadline = time.Now().Add(voterSearchTimeout)
	} else if time.Now().After(last.deadline) {
		s.client.watches.recordMissedSearch(last.voter)
		s.removeCandidate(last.voter)
	}
}

// selectNextRoute returns the route of the next attempt, or else the error of the watch.
func (s *logSearch) selectNextRoute(ctx context.Context) (route, error) {
	if !s.hasTriedLeader {
		s.hasTriedLeader = true
		return route{isLeader: true, isLocal: true}, nil
	}
	if !s.hasListedVoters {
		timeout := repeatedSearchTimeout // the wait for an unreachable leader has dialed every voter
		if hasLeaderRefused := len(s.refusers) > 1; hasLeaderRefused {
			timeout = voterSearchTimeout
			s.client.watches.waitForMembers(ctx)
		}
		s.hasListedVoters, s.candidates = true, s.client.watches.listSearchCandidates(s.refusers, timeout)
	}
	for len(s.candidates) > 0 && ctx.Err() == nil {
		next := route{node: s.candidates[0].voter, isLocal: true}
		s.candidates = append(s.candidates[1:], s.candidates[0])
		selectionCtx, cancel := context.WithTimeout(ctx, voterSelectionTimeout)
		_, err := s.client.selectNode(selectionCtx, next)
		cancel()
		if err == nil {
			return next, nil
		}
		s.recordFailure(false)
	}
	cause := "too few voters are reachable for the part before it"
	if s.client.watches.areRefusalsConclusive(s.refusers) {
		if cause = s.describeSilentHolder(ctx); cause == "" {
			return route{}, s.compacted
		}
	}
	// A consumer that is told "compacted" skips the range, which the voters may still have.
	availableIndex := protocol.ConvertError(s.compacted, 0).Index
	err := protocol.Errorf(protocol.CodeUnavailable,
		"the node's log continues only at index %d, and %s", availableIndex, cause)
	err.Index = availableIndex
	return route{}, err
}

// describeSilentHolder returns "" unless a silent voter may have appended events that the voters among refusers lack.
// That is possible only before the cluster has a retention floor: afterwards a voter refuses nothing above the floor.
func (s *logSearch) describeSilentHolder(ctx context.Context) string {
	var refused, silent *membership.Member
	for _, voter := range s.client.getMembers().FilterByRole(membership.RoleVoter) {
		if slices.Contains(s.refusers, voter.Key) {
			refused = cmp.Or(refused, voter)
		} else if !voter.Learner {
			silent = voter
		}
	}
	if !s.readsEvents || silent == nil || refused == nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, refuserStatusTimeout)
	defer cancel()
	response, err := s.client.OnNode(refused.Key).Execute(ctx, &protocol.Request{Kind: protocol.KindGetStatus})
	if err != nil {
		return fmt.Sprintf("%s has not told whether a silent voter has the part before it: %v", refused.Name, err)
	}
	var status struct {
		Retention struct {
			Bytes int64 `json:"bytes"`
		} `json:"retention"`
	}
	_ = json.Unmarshal(response.Status, &status) // a status without the field shows no floor
	if status.Retention.Bytes != 0 {
		return ""
	}
	return fmt.Sprintf("%s, which may retain more, does not answer; start it, or read from that index", silent.Name)
}

// waitForMembers lets the download of the first member list finish, because the seeds need not be all voters.
func (w *watchRouter) waitForMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, voterSearchTimeout)
	defer cancel()
	for {
		if w.getMembers() != nil || syncutil.Sleep(ctx, tickInterval) != nil {
			return
		}
	}
}

// listSearchCandidates returns the voters that are not in refusers.
func (w *watchRouter) listSearchCandidates(refusers []identity.Key, maxTimeout time.Duration) []searchCandidate {
	var candidates []searchCandidate
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, voter := range w.directory.listPresumedVoters() {
		timeout := maxTimeout
		if link := w.links[voter]; link != nil && time.Since(link.missedSearchAt) < voterSearchTimeout {
			timeout = repeatedSearchTimeout
		}
		if !slices.Contains(refusers, voter) {
			candidates = append(candidates, searchCandidate{voter: voter, deadline: time.Now().Add(timeout)})
		}
	}
	return candidates
}

func (w *watchRouter) recordMissedSearch(voter identity.Key) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if link := w.links[voter]; link != nil {
		link.missedSearchAt = time.Now()
	}
}

// areRefusalsConclusive reports whether refusers has every voter, or else the leader or a majority that the client
// still reaches. Otherwise the silence of the other voters may be an outage of the client's own link.
func (w *watchRouter) areRefusalsConclusive(refusers []identity.Key) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.directory.members == nil {
		return false
	}
	voters := w.directory.voters
	refusedCount, reachableCount := 0, 0
	for _, voter := range voters {
		if !slices.Contains(refusers, voter) {
			continue
		}
		refusedCount++
		if link := w.links[voter]; link != nil && link.isUsable() && !link.isStalled() {
			if link == w.leader {
				return true
			}
			reachableCount++
		}
	}
	return refusedCount == len(voters) || reachableCount > len(voters)/2
}
