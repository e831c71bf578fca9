package rpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// voterSearchTimeout bounds how long a voter that is down delays the report of a compaction.
const voterSearchTimeout = time.Second

// logSearch looks for a node that has the log which another node has refused as compacted. Each node has its own
// retention, so it asks the leader and then every other reachable voter.
type logSearch struct {
	client          *Client
	compacted       error // the refusal with the lowest available index
	refusers        []identity.Key
	hasVoterRefused bool
	hasTriedLeader  bool
	hasListedVoters bool
	remainingVoters []identity.Key
}

func (s *logSearch) recordRefusal(node identity.Key, refusal error) {
	s.compacted, s.refusers = selectLowerCompaction(refusal, s.compacted), append(s.refusers, node)
	s.hasVoterRefused = s.hasVoterRefused || s.hasTriedLeader || slices.Contains(s.client.listVoterKeys(), node)
}

// selectNextRoute returns the route of the next attempt, or else the error of the watch.
func (s *logSearch) selectNextRoute(ctx context.Context) (route, error) {
	if !s.hasTriedLeader {
		s.hasTriedLeader = true
		return route{isLeader: true, isLocal: true}, nil
	}
	if !s.hasListedVoters {
		s.hasListedVoters, s.remainingVoters = true, s.listReachableVoters(ctx)
	}
	switch {
	case len(s.remainingVoters) > 0:
		next := route{node: s.remainingVoters[0], isLocal: true}
		s.remainingVoters = s.remainingVoters[1:]
		return next, nil
	case s.hasVoterRefused:
		return route{}, s.compacted
	default:
		// A consumer that is told "compacted" skips the range, which the voters may still have.
		availableIndex := protocol.ConvertError(s.compacted, 0).Index
		err := protocol.Errorf(protocol.CodeUnavailable,
			"the node's log continues only at index %d, and no voter is reachable for the part before it", availableIndex)
		err.Index = availableIndex
		return route{}, err
	}
}

// listReachableVoters omits the voters that have refused.
func (s *logSearch) listReachableVoters(ctx context.Context) []identity.Key {
	ctx, cancel := context.WithTimeout(ctx, voterSearchTimeout)
	defer cancel()
	voters := slices.DeleteFunc(s.client.listVoterKeys(), func(key identity.Key) bool {
		return slices.Contains(s.refusers, key)
	})
	var selections sync.WaitGroup
	for index, key := range voters {
		selections.Go(func() {
			if _, err := s.client.selectNode(ctx, route{node: key, isLocal: true}); err != nil {
				voters[index] = identity.Key{}
			}
		})
	}
	selections.Wait()
	return slices.DeleteFunc(voters, identity.Key.IsZero)
}

func (c *Client) listVoterKeys() []identity.Key {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.directory.listPresumedVoters())
}
