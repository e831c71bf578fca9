package transport

import (
	"crypto/tls"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

func (t *Transport) createDiscoveryParts() {
	shared := &t.endpoint
	t.addresses = addressBook{
		endpoint: shared, cache: &t.cache, records: map[identity.Key]*addressRecord{},
		advertiseAddresses: t.config.AdvertiseAddresses,
	}
	t.locator = locator{
		endpoint: shared, addresses: &t.addresses, cache: &t.cache, dialer: &t.dialer, wake: &t.wake,
		streams: &t.streams, publications: map[identity.Key]publication{}, publishShare: rand.Float64(),
	}
	t.cache = cacheKeeper{
		endpoint: shared, seedSearch: &t.seedSearch, removal: &t.removal,
		knownAddresses: map[identity.Key]knownAddresses{}, changed: make(chan struct{}, 1),
	}
	t.seedSearch = seedSearch{
		endpoint: shared, cache: &t.cache, handshaker: &t.handshaker, updateRosterLocked: t.updateRosterLocked,
		queries: map[string]*queryBackoff{},
	}
	t.links = chainExchange{
		endpoint: shared, addresses: &t.addresses, circuitServer: &t.circuitServer,
		updateRosterLocked: t.updateRosterLocked,
	}
	t.removal = removalDetector{
		endpoint: shared, streams: &t.streams, refusalTimes: map[identity.Key]time.Time{},
		unlistedRefusalTimes: map[identity.Key]time.Time{}, removed: make(chan struct{}), refused: make(chan struct{}, 1),
	}
	t.versions = versionGuard{endpoint: shared}
}

func (t *Transport) createDialingParts(certificate tls.Certificate) {
	shared := &t.endpoint
	t.sockets = socketDialer{
		endpoint: shared, addresses: &t.addresses, wake: &t.wake, networkChanged: make(chan struct{}),
	}
	t.tls = authenticator{endpoint: shared, certificate: certificate}
	t.handshaker = handshaker{
		endpoint: shared, addresses: &t.addresses, cache: &t.cache, links: &t.links, removal: &t.removal,
		sockets: &t.sockets, tls: &t.tls, circuitServer: &t.circuitServer, connections: t, successions: t.successions,
		serveProofQuery: removalProver{transport: t}.serveQuery,
		admission:       newAdmission(t.config.getUnauthenticatedLimit(), t.config.Role),
	}
	t.routes = routePlanner{
		endpoint: shared, addresses: &t.addresses, sockets: &t.sockets, wake: &t.wake,
		slowRelayTimes: map[identity.Key]time.Time{},
	}
	t.dialer = peerDialer{
		endpoint: shared, addresses: &t.addresses, sockets: &t.sockets, handshaker: &t.handshaker, routes: &t.routes,
		locator: &t.locator, seedSearch: &t.seedSearch, tls: &t.tls, circuits: &t.circuits,
		getLoopbackLocked: t.getLoopbackLocked,
	}
	t.circuits = circuitDialer{
		endpoint: shared, addresses: &t.addresses, sockets: &t.sockets, tls: &t.tls, handshaker: &t.handshaker,
		routes: &t.routes, dialer: &t.dialer, streams: &t.streams, joinSlots: semaphore.NewWeighted(maxHandshakes),
		voterJoinSlots: semaphore.NewWeighted(maxVoterHandshakes * membership.MaxVoters),
	}
	t.circuitServer = circuitServer{
		endpoint: shared, addresses: &t.addresses, wake: &t.wake, reservations: newReservationTable(),
	}
	t.wake = wakeTracker{endpoint: shared}
}

func (t *Transport) createServingParts() {
	shared := &t.endpoint
	t.monitor = monitor{
		endpoint: shared, addresses: &t.addresses, locator: &t.locator, seedSearch: &t.seedSearch, links: &t.links,
		removal: &t.removal, sockets: &t.sockets, routes: &t.routes, dialer: &t.dialer, circuits: &t.circuits,
		wake: &t.wake,
	}
	t.limits = resourceLimits{endpoint: shared}
	t.streams = streamTable{endpoint: shared, limits: &t.limits, successions: t.successions, serveQuery: t.serveQuery}
	t.messages = messenger{endpoint: shared, dialer: &t.dialer}
	t.limits.createShares()
}
