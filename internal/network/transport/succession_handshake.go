package transport

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
)

// Two processes with different cluster IDs open no connection. From version 3 on they exchange their chains first,
// because either may be in a successor of the other's cluster:
//
//	hello ->  <- successions (if the dialer may read them), succession request;  successions ->  <- refusal
//
// The reply to a link query also begins with the successions, for a process whose known voters are all gone.
//
// From version 4 on, a relay first sends the address records of its voters. Each is signed for the relay's cluster ID,
// which is a digest of the whole chain. So a process that takes the word of one of those voters need not reach it.

// successionRetryAfter keeps a fleet that waits for its verdicts from repeating handshakes.
const successionRetryAfter = 500 * time.Millisecond

// exchangeChains runs on the acceptor, and returns the refusal for a dialer of a related cluster.
// For any other dialer it returns nil, and leaves the check of the cluster ID to install.
func (s *successionTracker) exchangeChains(link *link, dialerID identity.ClusterID) error {
	t := s.transport
	own, ownID := t.GetSuccessions(), t.GetClusterID()
	if dialerID == ownID || link.getVersion() < version.V3 {
		return nil
	}
	if err := s.writeChain(link); err != nil {
		return err
	}
	if err := writeFrame(link, frameSuccessionRequest, nil); err != nil {
		return err
	}
	frameType, payload, err := wire.NewFrameReader(link, succession.MaxChainBytes).ReadFrame()
	if err != nil {
		return err
	}
	if frameType != frameSuccessions {
		return fmt.Errorf("%w: the reply to a succession request has frame type %d", wire.ErrMalformed, frameType)
	}
	offered, err := s.handleChain(link, payload)
	if err != nil {
		return err
	}
	isSibling := len(offered) > 0 && own.Covers(offered[0].Parent)
	isListCurrent := t.config.IsListCurrent != nil && t.config.IsListCurrent()
	switch {
	case !own.Covers(dialerID) && !offered.Covers(ownID) && !isSibling:
		return nil
	case own.Covers(dialerID) && !s.mayReadChain(link.peerKey) && isListCurrent:
		return newNotMemberRefusal(link.peerKey)
	default:
		// ErrWrongCluster would make a follower exit before it has adopted the successor.
		return newRefusal(ErrOtherSuccession, successionRetryAfter, "node %s is in succession %d (%s), and not in %s",
			t.self.ShortString(), own.GetNumber(), ownID, dialerID)
	}
}

func (s *successionTracker) mayReadChain(key identity.Key) bool {
	return s.transport.IsTrusted(key) || s.transport.GetSuccessions().HasRetired(key)
}

// writeChain runs on the acceptor. It writes nothing if the chain is empty or the dialer may not read it.
func (s *successionTracker) writeChain(link *link) error {
	chain := s.transport.GetSuccessions()
	if len(chain) == 0 || link.getVersion() < version.V3 || !s.mayReadChain(link.peerKey) {
		return nil
	}
	if t := s.transport; t.hasRole(membership.RoleRelay) && link.getVersion() >= version.V4 {
		var records []string
		t.mutex.Lock()
		for _, record := range t.addresses.listCoreRecordsLocked() {
			records = append(records, string(record.encoded))
		}
		t.mutex.Unlock()
		if err := writeFrame(link, frameAdopterRecords, wire.AppendStrings(nil, records)); err != nil {
			return err
		}
	}
	return writeFrame(link, frameSuccessions, chain.Append(nil))
}

// answerRequest runs on the dialer.
func (s *successionTracker) answerRequest(link *link) error {
	var chain succession.Chain
	if s.mayReadChain(link.peerKey) {
		chain = s.transport.GetSuccessions()
	}
	return writeFrame(link, frameSuccessions, chain.Append(nil))
}

// handleChain takes the chain that the peer of link has adopted.
func (s *successionTracker) handleChain(link *link, payload []byte) (succession.Chain, error) {
	t := s.transport
	offered, err := wire.Decode(payload, succession.ReadChain)
	if err != nil {
		return nil, fmt.Errorf("decode successions: %w", err)
	}
	provesAdoption := func(encoded string) bool {
		record, err := decodeAddressRecord([]byte(encoded))
		return err == nil && len(offered) > 0 && s.isMemberSource(record.key) && record.verify(offered.GetLast().ID()) == nil
	}
	isFromSource := s.isMemberSource(link.peerKey) || slices.ContainsFunc(link.adopterRecords, provesAdoption)
	if err := s.addCandidate(offered, isFromSource); err != nil {
		t.conflictWarning.Do(func() {
			t.logger.Error("ignoring a successor cluster", "peer", link.peerKey.ShortString(), "error", err)
		})
	}
	return offered, nil
}

// isMemberSource reports whether this process would take its first member list from key.
func (s *successionTracker) isMemberSource(key identity.Key) bool {
	t := s.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	role := t.getRoleLocked(key)
	isSeed := slices.ContainsFunc(t.config.Seeds, func(seed Seed) bool { return seed.Key == key })
	return role.IsFullReplica() && key != t.config.OfflineNode && (isSeed || role == membership.RoleVoter)
}

// ProbeAddress returns nil if the holder of key listens at address. That node need not admit this process.
func (t *Transport) ProbeAddress(ctx context.Context, key identity.Key, address string) error {
	raw, err := t.sockets.dialAddress(ctx, address)
	if err != nil {
		return err
	}
	link, err := t.tls.authenticate(ctx, raw, nil, key)
	if err != nil {
		return err
	}
	defer link.Close()
	return StreamRecovery.checkVersion(link.getVersion())
}
