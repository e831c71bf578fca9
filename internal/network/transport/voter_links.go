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

// GetVoterChangeVersion returns the member list version of the newest voter change that has a link, or 0.
func (t *Transport) GetVoterChangeVersion() uint64 { return t.getChain().GetLastLink().Version }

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
	_ = t.links.updateChain(func(chain voterchain.Chain) (voterchain.Chain, error) {
		return chain.WithApplied(links...), nil
	})
}

// chainExchange extends endpoint.chain by the links of peers, and sends each peer the links that it lacks.
type chainExchange struct {
	*endpoint
	addresses          *addressBook
	circuitServer      *circuitServer
	updateRosterLocked func(*membership.List)
}

// updateChain runs update outside the mutex, because it may verify hundreds of signatures.
func (x *chainExchange) updateChain(update func(voterchain.Chain) (voterchain.Chain, error)) error {
	for {
		current := x.getChain()
		updated, err := update(current.Chain)
		if err != nil {
			return err
		}
		next := newChainState(updated)
		if slices.Equal(next.summary, current.summary) {
			return nil
		}
		x.mutex.Lock()
		isSwapped := x.chain.CompareAndSwap(current, next)
		if isSwapped {
			x.updateRosterLocked(x.members)
		}
		x.mutex.Unlock()
		if isSwapped {
			x.circuitServer.closeRemovedCircuits()
			return nil
		}
	}
}

// learnLinks extends the chain by links from the process with the key sender, which need not be a member.
// links must be all that the sender has to offer.
func (x *chainExchange) learnLinks(links []voterchain.Link, sender identity.Key) error {
	return x.learnLinkChunk(links, sender, x.getChain().summary.HasGapBefore(voterchain.Summarize(links)))
}

// learnLinkChunk is learnLinks for any part of an offer. hasGap is voterchain.Source.HasGap.
func (x *chainExchange) learnLinkChunk(links []voterchain.Link, sender identity.Key, hasGap bool) error {
	x.mutex.Lock()
	source := voterchain.Source{IsTrusted: x.getRoleLocked(sender).IsFullReplica(), HasGap: hasGap}
	x.mutex.Unlock()
	for _, seed := range x.config.Seeds {
		if seed.Role == membership.RoleVoter {
			source.Seeds = append(source.Seeds, seed.Key)
		}
	}
	err := x.updateChain(func(chain voterchain.Chain) (voterchain.Chain, error) { return chain.Extend(links, source) })
	if !errors.Is(err, voterchain.ErrConflict) {
		return err
	}
	x.metrics.linkConflicts.Inc()
	x.conflictWarning.Do(func() {
		x.logger.Error("ignoring the voter list of a peer", "peer", sender.ShortString(), "error", err)
	})
	return nil
}

// sendLinksLocked sends the links that the peer of conn lacks. If the queue is full, the next tick repeats it.
func (x *chainExchange) sendLinksLocked(conn *connection) (hasSent bool) {
	chain := x.getChain()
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
func (x *chainExchange) spreadLinksLocked(peer *peer) {
	for conn := range peer.allConnections {
		if x.sendLinksLocked(conn) {
			x.addresses.sendRecordsLocked(conn) // the peer has dropped those of the voters that it did not know
		}
	}
}

func (x *chainExchange) handleLinks(conn *connection, body []byte) error {
	decoder := wire.NewDecoder(body)
	links := voterchain.ReadLinks(decoder)
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode voter links: %w", err)
	}
	if err := x.learnLinkChunk(links, conn.peer.id.key, conn.hasLinkGap); err != nil || len(links) == 0 {
		return err
	}
	// A voter that still collects signatures has ignored the complete link, if that came before it could follow it.
	last := links[len(links)-1]
	if _, isHeld := x.FindVoterLink(last.Version); isHeld && !last.IsComplete() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		conn.linkExchange = linkExchange{}
		x.wakeMonitor()
	}
	return nil
}
