package transport

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// endpoint is the state that all parts of a Transport share: the identity, the trusted keys and the peers.
type endpoint struct {
	config        Config
	self          identity.Key
	logger        *slog.Logger
	metrics       *metrics
	handshakeGate *handshakeGate

	ctx           context.Context // ends at Close
	tasks         sync.WaitGroup
	monitorWakeUp chan struct{}

	chain              atomic.Pointer[chainState]      // replaced under mutex
	publishedMembers   atomic.Pointer[membership.List] // a copy of roster.members
	adoptedSuccessions atomic.Pointer[succession.Chain]
	conflictWarning    rate.Sometimes

	// mutex guards the fields below, the mutable fields of every part that are not atomic, and every peer and
	// connection. It is taken before a session's mutex.
	mutex     sync.Mutex
	isStarted bool
	isClosed  bool
	listener  net.Listener
	peers     map[peerID]*peer
	clock     runClock
	// duplicatePeers includes each peer for which hasDuplicate is true.
	duplicatePeers []*peer
	// rotatedSeeds have been reached through a rotation proof. The next start may need them, so none counts as removed.
	rotatedSeeds []identity.Key
	roster
}

func (e *endpoint) isVoterPair(key identity.Key) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isVoterPairLocked(peerID{key: key})
}

func (e *endpoint) isVoterPairLocked(id peerID) bool {
	return e.hasRole(membership.RoleVoter) && !id.isClient() && e.getRoleLocked(id.key) == membership.RoleVoter
}

// waitForChangeLocked releases the mutex until peer changes or wakeTime, if not zero, passes.
func (e *endpoint) waitForChangeLocked(ctx context.Context, peer *peer, wakeTime time.Time) error {
	var timeout <-chan time.Time
	if !wakeTime.IsZero() {
		timeout = time.After(time.Until(wakeTime))
	}
	changed := peer.changed
	peer.waiterCount++
	e.mutex.Unlock()
	select {
	case <-changed:
	case <-timeout:
	case <-ctx.Done():
	case <-e.ctx.Done():
	}
	e.mutex.Lock()
	peer.waiterCount--
	peer.lastUseTime = time.Now()
	if e.isClosed {
		return ErrClosed
	}
	return ctx.Err()
}

func (e *endpoint) wakeMonitor() {
	syncutil.Notify(e.monitorWakeUp)
}

func (e *endpoint) getPeerLocked(id peerID) *peer {
	found := e.peers[id]
	if found == nil {
		found = &peer{id: id, changed: make(chan struct{})}
		e.peers[id] = found
	}
	found.lastUseTime = time.Now()
	return found
}

// checkRelayLocked accepts the zero key, which stands for a direct path.
func (e *endpoint) checkRelayLocked(relay identity.Key) error {
	if !relay.IsZero() && e.getRoleLocked(relay) != membership.RoleRelay {
		return newRefusal(ErrUnreachable, 0, "relay %s is not in the member list", relay.ShortString())
	}
	return nil
}

// Members returns the newest list given to SetMembers, or nil.
func (e *endpoint) Members() *membership.List { return e.publishedMembers.Load() }

// IsTrusted reports whether key may connect.
func (e *endpoint) IsTrusted(key identity.Key) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.getRoleLocked(key) != 0
}

func (e *endpoint) checkDialableLocked(key identity.Key) error {
	switch e.getRoleLocked(key) {
	case 0:
		return newUnknownPeerError(key)
	case membership.RoleClient:
		return fmt.Errorf("%w: key %s belongs to a client, and clients accept no connections", ErrUnreachable,
			key.ShortString())
	default:
		return nil
	}
}

// GetSuccessions returns the chain that leads to the current cluster. It is empty if that is the configured one.
func (e *endpoint) GetSuccessions() succession.Chain { return *e.adoptedSuccessions.Load() }

// GetClusterID returns the ID of the current cluster, which every handshake and signature uses.
func (e *endpoint) GetClusterID() identity.ClusterID {
	return e.GetSuccessions().GetClusterID(e.config.ClusterID)
}

func (e *endpoint) hasRole(role membership.Role) bool { return e.config.Role == role }

// GetVoterList returns the newest known voters. They may be newer than Members, and are admitted too.
func (e *endpoint) GetVoterList() voterchain.VoterList { return e.getChain().GetHead() }

// FindVoterLink returns the complete link of the voter change that made version of the member list.
func (e *endpoint) FindVoterLink(version uint64) (voterchain.Link, bool) {
	return e.getChain().FindLink(version)
}

func (e *endpoint) getChain() *chainState { return e.chain.Load() }
