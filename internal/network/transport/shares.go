package transport

import (
	"cmp"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// defaultCapacity is for a transport whose Config sets no limit.
	defaultCapacity = 1 << 30
	// reserveDivisor gives the part of a capacity that only admins may use.
	reserveDivisor = 8
	// fullRetryAfter is when a member at its share of the connections should dial again.
	fullRetryAfter = time.Second
)

// sharedResource is inbound connections or streams. Voters need no share: maxLaneConnections bounds
// their connections. An admin that has used up its share continues in the reserve.
type sharedResource struct {
	common, reserve *share.Pool
}

func newSharedResource(registry *share.Registry, name string, capacity int64) sharedResource {
	reservedCount := capacity / reserveDivisor
	return sharedResource{
		common:  registry.NewPool(share.Limit{Name: name, Capacity: capacity - reservedCount}),
		reserve: registry.NewPool(share.Limit{Name: "admin_" + name, Capacity: reservedCount}),
	}
}

// acquire takes one unit for key. member is nil if the member list lacks key.
func (r sharedResource) acquire(key identity.Key, member *membership.Member) (*share.Reservation, error) {
	reservation := r.common.NewReservation(key)
	if member != nil && member.IsAdmin() && !reservation.TryGrow(1) {
		reservation = r.reserve.NewReservation(key)
	}
	return reservation, reservation.Grow(1)
}

// getUnauthenticatedLimit bounds the sockets that wait, and separately those in a handshake.
func (c *Config) getUnauthenticatedLimit() int {
	return int(max(cmp.Or(c.MaxSockets, defaultCapacity)/8, 1))
}

// resourceLimits gives each member a share of the inbound connections, streams and unread bytes.
type resourceLimits struct {
	*endpoint

	connectionShares, streamShares sharedResource
	unreadBytes                    *share.Pool
}

func (l *resourceLimits) createShares() {
	config := &l.config
	connectionCount := cmp.Or(config.MaxSockets, defaultCapacity) - 2*int64(config.getUnauthenticatedLimit())
	l.connectionShares = newSharedResource(config.Limits, "connections", connectionCount)
	l.streamShares = newSharedResource(config.Limits, "streams", cmp.Or(config.MaxClientStreams, defaultCapacity))
	unreadCapacity := cmp.Or(config.MaxUnreadBytes, defaultCapacity)
	l.unreadBytes = config.Limits.NewPool(share.Limit{Name: "unread_bytes", Capacity: unreadCapacity})
}

// LimitInput counts the unread bytes of stream against the share of owner, and ends stream if they exceed it.
// The transport does so itself for the inbound streams of clients.
func (t *Transport) LimitInput(stream *Stream, owner identity.Key) {
	stream.LimitInput(t.limits.unreadBytes.NewReservation(owner))
}

// admitConnectionLocked returns the share that an inbound connection holds until it ends, which may be nil.
func (l *resourceLimits) admitConnectionLocked(link *link, id peerID) (*share.Reservation, error) {
	if link.isOutbound || (!id.isClient() && l.getRoleLocked(id.key) == membership.RoleVoter) {
		return nil, nil
	}
	reservation, err := l.connectionShares.acquire(id.key, l.members.FindByKey(id.key))
	if err != nil {
		return nil, newRefusal(ErrUnreachable, fullRetryAfter, "%v", err)
	}
	return reservation, nil
}

// admitClientStream returns the share that a request, tunnel or watch stream holds until it ends, or nil.
func (l *resourceLimits) admitClientStream(stream *Stream) (*share.Reservation, error) {
	streamType := StreamType(stream.Type())
	isClientStream := streamType == StreamRequest || streamType == StreamWatch || streamType == StreamTunnel ||
		streamType == StreamRenewal
	if !isClientStream || stream.conn.isBetweenVoters {
		return nil, nil
	}
	stream.LimitInput(l.unreadBytes.NewReservation(stream.Peer()))
	return l.streamShares.acquire(stream.Peer(), l.Members().FindByKey(stream.Peer()))
}

// IsAcceptFailing reports whether the listener's last attempt to accept a connection failed.
func (t *Transport) IsAcceptFailing() bool { return t.handshaker.isAcceptFailing.Load() }
