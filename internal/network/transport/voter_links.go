package transport

import (
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// Voter links spread over connections of version 2. Each hello summarizes the sender's links, and
// from then on each end sends the links that the other lacks. A link that gains a signature counts
// as a new one, which is also how the voters collect signatures. See journal/voter-links.md.

const linksPerMessage = MaxMessageBytes / voterchain.MaxLinkBytes

// chainState is replaced, never modified.
type chainState struct {
	voterchain.Chain
	summary voterchain.Summary
}

func newChainState(chain voterchain.Chain) *chainState {
	return &chainState{Chain: chain, summary: voterchain.Summarize(chain.ListShared())}
}

// linkExchange is what a connection's peer is known to have.
type linkExchange struct {
	peerSummary voterchain.Summary
	sentChain   *chainState // nil until the peer has been sent all that it lacks
}

// GetVoterList returns the newest known voters. They may be newer than Members, and are admitted too.
func (t *Transport) GetVoterList() voterchain.VoterList { return t.getChain().GetHead() }

// GetVoterChangeVersion returns the member list version of the newest voter change that has a link, or 0.
func (t *Transport) GetVoterChangeVersion() uint64 { return t.getChain().GetLastLink().Version }

// FindVoterLink returns the complete link of the voter change that made version of the member list.
func (t *Transport) FindVoterLink(version uint64) (voterchain.Link, bool) {
	return t.getChain().FindLink(version)
}

func (t *Transport) getChain() *chainState { return t.chain.Load() }

// SetAppliedLinks adds the links in this node's store, oldest first. A voter signs the last of them.
func (t *Transport) SetAppliedLinks(links []voterchain.Link) {
	links = slices.Clone(links)
	if last := t.GetSuccessions().GetLast(); last != nil { // the store may still be that of the parent cluster
		links = slices.DeleteFunc(links, func(link voterchain.Link) bool { return link.Version < last.Term })
	}
	if len(links) == 0 {
		return
	}
	if last := &links[len(links)-1]; t.hasRole(membership.RoleVoter) {
		*last = last.Sign(t.GetClusterID(), t.config.PrivateKey)
	}
	_ = t.updateChain(func(chain voterchain.Chain) (voterchain.Chain, error) { return chain.WithApplied(links...), nil })
}

// updateChain runs update outside the mutex, because it may verify hundreds of signatures.
func (t *Transport) updateChain(update func(voterchain.Chain) (voterchain.Chain, error)) error {
	for {
		current := t.getChain()
		updated, err := update(current.Chain)
		if err != nil {
			return err
		}
		next := newChainState(updated)
		if slices.Equal(next.summary, current.summary) {
			return nil
		}
		t.mutex.Lock()
		isSwapped := t.chain.CompareAndSwap(current, next)
		if isSwapped {
			t.updateRosterLocked(t.members)
		}
		t.mutex.Unlock()
		if isSwapped {
			t.closeRemovedCircuits()
			return nil
		}
	}
}

// learnLinks extends the chain by links from the process with the key sender, which need not be a member.
func (t *Transport) learnLinks(links []voterchain.Link, sender identity.Key) error {
	t.mutex.Lock()
	source := voterchain.Source{IsTrusted: t.getRoleLocked(sender).IsFullReplica()}
	t.mutex.Unlock()
	for _, seed := range t.config.Seeds {
		if seed.Role == membership.RoleVoter {
			source.Seeds = append(source.Seeds, seed.Key)
		}
	}
	err := t.updateChain(func(chain voterchain.Chain) (voterchain.Chain, error) { return chain.Extend(links, source) })
	if !errors.Is(err, voterchain.ErrConflict) {
		return err
	}
	t.metrics.linkConflicts.Inc()
	t.conflictWarning.Do(func() {
		t.logger.Error("ignoring the voter list of a peer", "peer", sender.ShortString(), "error", err)
	})
	return nil
}

// sendLinksLocked sends the links that the peer of conn lacks. If the queue is full, the next tick repeats it.
func (t *Transport) sendLinksLocked(conn *connection) (hasSent bool) {
	chain := t.getChain()
	if conn.sentChain == chain {
		return false
	}
	links := chain.GetLinks()
	if conn.isBetweenVoters {
		links = chain.ListShared()
	}
	missing := conn.peerSummary.ListMissing(links)
	for chunk := range slices.Chunk(missing, linksPerMessage) {
		if conn.session.SendMessage([]byte{messageLinks}, voterchain.AppendLinks(nil, chunk)) != nil {
			return false
		}
	}
	conn.peerSummary, conn.sentChain = chain.summary, chain
	return len(missing) > 0
}

// spreadLinksLocked runs on every tick.
func (t *Transport) spreadLinksLocked(peer *peer) {
	for conn := range peer.allConnections {
		if t.sendLinksLocked(conn) {
			t.sendRecordsLocked(conn) // the peer has dropped those of the voters that it did not know
		}
	}
}

func (t *Transport) handleLinks(conn *connection, body []byte) error {
	decoder := wire.NewDecoder(body)
	links := voterchain.ReadLinks(decoder)
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode voter links: %w", err)
	}
	if err := t.learnLinks(links, conn.peer.id.key); err != nil || len(links) == 0 {
		return err
	}
	// A voter that still collects signatures has ignored the complete link, if that came before it could follow it.
	last := links[len(links)-1]
	if _, isHeld := t.FindVoterLink(last.Version); isHeld && !last.IsComplete() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		conn.linkExchange = linkExchange{}
		t.wakeMonitor()
	}
	return nil
}
