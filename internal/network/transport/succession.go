package transport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

const (
	// verdictTimeout is how long a process waits for its current voters. Each adoption takes that long
	// if the machine of one is gone.
	verdictTimeout = 2 * time.Second
	// blockedDelay spaces the offers to voters that have a leader or refuse the signer.
	blockedDelay  = time.Second
	maxCandidates = 16
)

// SuccessionConfig is the part of a Config that concerns successor clusters. The zero value suits a client.
type SuccessionConfig struct {
	// Adopted is the chain that a node has stored. A client keeps its own in the peer cache.
	Adopted succession.Chain
	// RetiredFor is the plan for which the node has retired its cluster, or nil.
	RetiredFor *succession.Plan
	// HasLeader, if not nil, reports whether the node follows a leader.
	HasLeader func() bool
}

// successionTracker decides when the process leaves its cluster for a successor. See package succession for the rules.
//
// A client changes its cluster ID in place. A node must first store the chain and check its replica, so it
// receives the chain from Succeeded, and then creates a new transport.
type successionTracker struct {
	transport *Transport
	selected  chan succession.Chain
	wakeUp    chan struct{}

	mutex sync.Mutex
	// candidates are verified and not yet adopted, by the ID of their last succession.
	candidates map[identity.ClusterID]succession.Chain
}

func newSuccessionTracker(t *Transport) *successionTracker {
	tracker := &successionTracker{
		transport:  t,
		selected:   make(chan succession.Chain, 1),
		wakeUp:     make(chan struct{}, 1),
		candidates: map[identity.ClusterID]succession.Chain{},
	}
	t.adoptedSuccessions.Store(&t.config.Succession.Adopted)
	return tracker
}

// Succeeded delivers, once, the chain that a node must adopt.
func (t *Transport) Succeeded() <-chan succession.Chain { return t.successions.selected }

func (s *successionTracker) getKnowledge() succession.Knowledge {
	t := s.transport
	knowledge := succession.NewKnowledge(t.Members(), t.GetSuccessions())
	if knowledge.Voters = t.GetVoterList().Keys; len(knowledge.Voters) > 0 {
		return knowledge
	}
	for _, seed := range t.config.Seeds {
		if seed.Role == membership.RoleVoter {
			knowledge.Voters = append(knowledge.Voters, seed.Key)
		}
	}
	return knowledge
}

func (s *successionTracker) hasLeader() bool {
	hasLeader := s.transport.config.Succession.HasLeader
	return hasLeader != nil && hasLeader()
}

// addCandidate verifies offered, and ignores it unless it continues the current cluster.
//
// isFromSource says that the sender has adopted offered, and may give this process a member list. A process
// without a list takes its word: its seeds may all have joined after the succession, and so have endorsed nothing.
func (s *successionTracker) addCandidate(offered succession.Chain, isFromSource bool) error {
	steps := offered.ListAfter(s.transport.GetClusterID())
	if len(steps) == 0 {
		return nil
	}
	if knowledge := s.getKnowledge(); knowledge.MembersVersion > 0 || !isFromSource {
		if err := knowledge.Authorize(steps); err != nil {
			return err
		}
	}
	for _, next := range steps {
		if err := next.VerifySignatures(); err != nil {
			return err
		}
	}
	if !succession.MayAdopt(s.transport.config.Succession.RetiredFor, offered) {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.candidates) < maxCandidates {
		s.candidates[offered.GetLast().ID()] = offered
	}
	syncutil.Notify(s.wakeUp)
	return nil
}

// selectCandidate returns nil if there is none, or if two conflict.
func (s *successionTracker) selectCandidate() succession.Chain {
	t := s.transport
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.candidates, func(_ identity.ClusterID, chain succession.Chain) bool {
		return len(chain.ListAfter(t.GetClusterID())) == 0
	})
	selected := succession.Select(slices.Collect(maps.Values(s.candidates)), t.self, t.config.Role)
	if selected == nil && len(s.candidates) > 0 {
		t.conflictWarning.Do(func() {
			t.logger.Error("adopting none of the successor clusters, because they conflict; "+
				"run `peerlog recover --supersede ID` on the one to keep",
				"ids", slices.Collect(maps.Keys(s.candidates)))
		})
	}
	return selected
}

func (s *successionTracker) removeCandidate(chain succession.Chain) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.candidates, chain.GetLast().ID())
}

func (s *successionTracker) run() {
	t := s.transport
	for {
		select {
		case <-s.wakeUp:
		case <-t.ctx.Done():
			return
		}
		chain := s.selectCandidate()
		if chain == nil {
			continue
		}
		// A participant has refused to retire while it had a leader, and has checked the signer in its own log.
		if t.config.Succession.RetiredFor == nil && s.isBlocked(chain) {
			// The next handshake offers it again. A chain of a removed signer must not stay to conflict with others.
			s.removeCandidate(chain)
			_ = syncutil.Sleep(t.ctx, blockedDelay)
			syncutil.Notify(s.wakeUp)
			continue
		}
		if t.ctx.Err() != nil || !s.isSelected(chain) {
			continue // the candidate that has arrived meanwhile has left a wake-up
		}
		t.logger.Warn("adopting a successor cluster", "succession", chain.GetNumber(), "id", chain.GetLast().ID())
		if !t.hasRole(membership.RoleClient) {
			s.selected <- chain
			return
		}
		s.adoptInPlace(chain)
	}
}

func (s *successionTracker) isSelected(chain succession.Chain) bool {
	return s.selectCandidate().GetClusterID(identity.ClusterID{}) == chain.GetLast().ID()
}

// isBlocked offers chain to the current voters, which makes those of an old majority stop.
func (s *successionTracker) isBlocked(chain succession.Chain) bool {
	t, knowledge := s.transport, s.getKnowledge()
	ctx, cancel := context.WithTimeout(t.ctx, verdictTimeout)
	defer cancel()
	var isBlocked atomic.Bool
	var offers sync.WaitGroup
	for _, voter := range knowledge.Voters {
		if voter == t.self && !t.hasRole(membership.RoleClient) {
			continue
		}
		offers.Go(func() {
			verdict, err := t.OfferSuccessions(ctx, voter, chain)
			if err == nil && verdict.Blocks(t.config.Role, knowledge) {
				isBlocked.Store(true)
			}
		})
	}
	offers.Wait()
	// A leaf behind a follower may reach no voter, and still see that they have a leader.
	own := succession.Verdict{IsAuthorized: true, HasLeader: s.hasLeader()}
	return isBlocked.Load() || own.Blocks(t.config.Role, knowledge)
}

// OfferSuccessions gives chain to the node with key, which is in the same cluster as this process.
func (t *Transport) OfferSuccessions(
	ctx context.Context, key identity.Key, chain succession.Chain,
) (succession.Verdict, error) {
	stream, err := t.OpenStream(ctx, key, streamSuccession)
	if err != nil {
		return succession.Verdict{}, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if err := errors.Join(stream.WriteFrame(frameAccept, chain.Append(nil)), stream.Flush()); err != nil {
		return succession.Verdict{}, err
	}
	reply, err := decodeReply(stream.ReadFrame())
	if err != nil {
		return succession.Verdict{}, err
	}
	return wire.Decode(reply, succession.ReadVerdict)
}

func (s *successionTracker) serveOffer(stream *Stream) {
	_ = stream.SetReadDeadline(time.Now().Add(handshakeTimeout))
	payload, err := decodeReply(stream.ReadFrame())
	if err != nil {
		return
	}
	offered, err := wire.Decode(payload, succession.ReadChain)
	if err != nil {
		return
	}
	verdict := succession.Verdict{HasLeader: s.hasLeader(), MembersVersion: s.getKnowledge().MembersVersion}
	verdict.IsAuthorized = s.addCandidate(offered, false) == nil
	if stream.WriteFrame(frameAccept, verdict.Append(nil)) == nil {
		_ = stream.Flush() // the sender has its own timeout
	}
}

// adoptInPlace makes a client a member of the last successor of chain.
func (s *successionTracker) adoptInPlace(chain succession.Chain) {
	t := s.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.adoptedSuccessions.Store(&chain)
	t.chain.Store(newChainState(voterchain.New(t.GetClusterID())))
	s.trustSuccessorLocked()
	clear(t.addresses.records) // they are signed for the earlier cluster
	cause := fmt.Errorf("%w: the cluster was replaced by succession %d", ErrUnreachable, chain.GetNumber())
	for _, peer := range t.peers {
		for conn := range peer.allConnections {
			conn.session.Abort(cause)
		}
		peer.restartDials()
	}
	t.updateRosterLocked(t.members)
}

// trustSuccessorLocked admits the first voters and relays of the adopted successor, unless later ones are known.
func (s *successionTracker) trustSuccessorLocked() {
	t := s.transport
	last, chain := t.GetSuccessions().GetLast(), t.getChain()
	if last == nil || chain.GetBase().Version >= last.Term {
		return
	}
	voters := voterchain.VoterList{Version: last.Term, Keys: last.ListKeys(membership.RoleVoter)}
	t.chain.Store(newChainState(chain.WithBase(voters)))
	t.cache.knownRelays = last.ListKeys(membership.RoleRelay)
	for _, node := range last.Nodes {
		if known := t.cache.knownAddresses[node.Key]; len(known.advertised) == 0 && validateAddresses(node.Addresses) == nil {
			known.advertised = node.Addresses
			t.cache.knownAddresses[node.Key] = known
		}
	}
}
