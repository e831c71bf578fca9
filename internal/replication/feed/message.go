package feed

import (
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// The conversation on one feed stream, version 1:
//
//	child                          upstream
//	join                     -->
//	                         <--   accept, or refuse
//	start                    -->                             may precede the accept
//	                         <--   snapshotOffer             \
//	cursor                   -->                              | if a snapshot
//	                         <--   chunk..., snapshotEnd      | is needed
//	start                    -->                             /
//	                         <--   entries..., or diverged
//	ping, readRequest        -->                             any time after
//	                         <--   heartbeat, readReply      the first start
//
// Numbers are varints, times are nanoseconds, and keys have 32 bytes.
//
//	join:          version | role (1 byte) | member list version | raft index | resume index | maximum cost | child's clock
//	accept:        cost | depth | raft index | term | members
//	refuse:        reason (1 byte) | cost | text | count | vacancy... | leader | members
//	leader:        key, or zeros if the leader is unknown or the only voter
//	members:       member list (bytes), empty unless it is newer than the child's
//	vacancy:       key | depth
//	start:         raft index | term | log index | cluster time | member list version | filter
//	filter:        prefixes | includes system keys
//	snapshotOffer: filter
//	entries:       count | wal.Entry...
//	ping:          child's clock | raft index | resume index | vacancy
//	heartbeat:     cost | depth | log index | is behind | backlog bytes | logged bytes | has fresh time | fresh time on the child's clock | leader
//	readRequest:   ID
//	readReply:     ID | raft index | error text (empty on success)
//	cursor, chunk: opaque bytes of the store
//	diverged:      text
//
// Version 2 adds a field to the join, and lets a follower or a leaf pause a stream. Its stream
// to a neighbor starts paused, has no heartbeats or reads, and offers no snapshot:
//
//	follower or leaf               upstream or neighbor
//	neighborHello            -->                             instead of the join
//	                         <--   announcement..., or refuse
//	start                    -->
//	                         <--   entries..., or refuse     with announcements during a backlog
//	pause                    -->                             void, like a start, if it crosses a snapshotOffer
//	                         <--   announcement...           until the next start
//	busy                     -->                             when that changes on a leaf of version 2
//
//	join:          the fields of version 1 | member name of the pinned upstream (bytes)
//	announcement:  raft index | cluster time | load | is available | is fed through a relay
//	busy:          is busy
//
// In version 2, a chunkOffer (see package resume) precedes the join or the neighborHello after an interrupted message.
//
// From version 3, a leaf is idle from a poll until its next ping. Its upstream answers each poll with a heartbeat:
//
//	poll:          child's clock | raft index | log index | interval in ms | staleness in ms, or -1

const (
	messageJoin uint8 = iota + 1
	messageAccept
	messageRefuse
	messageStart
	messageSnapshotOffer
	messageCursor
	messageChunk
	messageSnapshotEnd
	messageEntries
	messageDiverged
	messagePing
	messageHeartbeat
	messageReadRequest
	messageReadReply
	messageNeighborHello
	messagePause
	messageAnnouncement
	messageBusy
	messageChunkOffer
	messagePoll
)

const (
	// A start or a cursor lists prefixes, which only the size of a member bounds. A cursor has the held prefixes,
	// the snapshot's filter and, in protocol version 2, a staged member list of at most that size.
	maxUpwardBytes   = 3*membership.MaxMemberBytes + 64<<10
	maxDownwardBytes = 64 << 20
	maxNumber        = 1 << 20 // of a cost or a depth
)

func newUnexpectedMessageError(messageType uint8) error {
	return fmt.Errorf("%w: unexpected feed message of type %d", wire.ErrMalformed, messageType)
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = wire.AppendUint(buffer, number)
	}
	return buffer
}

func readNumber(decoder *wire.Decoder) int { return int(min(decoder.ReadUint(), maxNumber)) }

func readDuration(decoder *wire.Decoder) time.Duration { return time.Duration(decoder.ReadInt()) }

func readKey(decoder *wire.Decoder) (key identity.Key) {
	decoder.ReadFixed(key[:])
	return key
}

type joinRequest struct {
	role           membership.Role
	membersVersion uint64
	raftIndex      uint64
	// resumeIndex, unless 0, demands the log after it, to resume a staged snapshot.
	resumeIndex uint64
	maxCost     int
	clock       time.Duration
	pinnedName  string // from version 2
}

const joinFormat = 2

func (m joinRequest) encode() []byte {
	buffer := []byte{joinFormat, byte(m.role)}
	buffer = appendNumbers(buffer, m.membersVersion, m.raftIndex, m.resumeIndex, uint64(m.maxCost))
	buffer = wire.AppendInt(buffer, int64(m.clock))
	return wire.AppendBytes(buffer, m.pinnedName)
}

func readJoinRequest(d *wire.Decoder) joinRequest {
	if number := d.ReadUint(); number != joinFormat {
		d.Failf("feed protocol version is %d, expected %d", number, joinFormat)
	}
	m := joinRequest{
		role: membership.Role(d.ReadUint8()), membersVersion: d.ReadUint(),
		raftIndex: d.ReadUint(), resumeIndex: d.ReadUint(), maxCost: readNumber(d), clock: readDuration(d),
	}
	m.pinnedName = d.ReadString()
	return m
}

// acceptance carries the upstream's position and its distance from a voter.
type acceptance struct {
	cost, depth     int
	raftIndex, term uint64
	members         *membership.List
	// leafCount, for a leaf of version 3, is that of the whole list. It is not encoded if it is 0.
	leafCount uint64
}

func (m acceptance) encode() []byte {
	encoded := appendNumbers(nil, uint64(m.cost), uint64(m.depth), m.raftIndex, m.term)
	if encoded = membership.AppendOptionalList(encoded, m.members); m.leafCount > 0 {
		encoded = wire.AppendUint(encoded, m.leafCount)
	}
	return encoded
}

func readAcceptance(d *wire.Decoder) acceptance {
	m := acceptance{cost: readNumber(d), depth: readNumber(d), raftIndex: d.ReadUint(), term: d.ReadUint()}
	if m.members = membership.ReadOptionalList(d); d.Len() > 0 {
		m.leafCount = min(d.ReadUint(), membership.MaxMembers)
	}
	return m
}

// vacancy names a follower that can take another follower. The zero value names none.
type vacancy struct {
	key   identity.Key
	depth int
}

func (v vacancy) append(buffer []byte) []byte {
	return wire.AppendUint(append(buffer, v.key[:]...), uint64(v.depth))
}

func readVacancy(d *wire.Decoder) vacancy { return vacancy{readKey(d), readNumber(d)} }

type refusalReason uint8

const (
	refusedUnavailable refusalReason = iota + 1 // not verified, detached or closing
	refusedDenied                               // the member list does not allow this subscription
	refusedFull
	refusedCost   // the cost exceeds the request's maxCost
	refusedResume // the log no longer reaches the request's resumeIndex
)

type refusal struct {
	reason    refusalReason
	cost      int
	text      string
	vacancies []vacancy
	leader    identity.Key
	members   *membership.List
}

func (m *refusal) Error() string { return m.text }

func (m *refusal) encode() []byte {
	buffer := wire.AppendBytes(wire.AppendUint([]byte{byte(m.reason)}, uint64(m.cost)), m.text)
	buffer = wire.AppendUint(buffer, uint64(len(m.vacancies)))
	for _, vacancy := range m.vacancies {
		buffer = vacancy.append(buffer)
	}
	return membership.AppendOptionalList(append(buffer, m.leader[:]...), m.members)
}

func readRefusal(d *wire.Decoder) *refusal {
	m := &refusal{reason: refusalReason(d.ReadUint8()), cost: readNumber(d), text: d.ReadString()}
	for range d.ReadCount(len(identity.Key{}) + 1) {
		m.vacancies = append(m.vacancies, readVacancy(d))
	}
	m.leader, m.members = readKey(d), membership.ReadOptionalList(d)
	return m
}

// startRequest says what the child holds. The upstream decides what it may have.
type startRequest struct {
	position       store.Position
	membersVersion uint64
	filter         store.Filter
}

func (m startRequest) encode() []byte {
	buffer := appendNumbers(nil, m.position.RaftIndex, m.position.Term, m.position.LogIndex)
	buffer = wire.AppendUint(wire.AppendInt(buffer, int64(m.position.ClusterTime)), m.membersVersion)
	return m.filter.Append(buffer)
}

func readStartRequest(d *wire.Decoder) startRequest {
	position := store.Position{RaftIndex: d.ReadUint(), Term: d.ReadUint(), LogIndex: d.ReadUint(), ClusterTime: readDuration(d)}
	d.LimitStrings()
	return startRequest{position, d.ReadUint(), engine.ReadFilter(d)}
}

type ping struct {
	clock     time.Duration
	raftIndex uint64
	// resumeIndex is the raft index after which the child's durably staged snapshot needs the log.
	resumeIndex uint64
	vacancy     vacancy // the shallowest in the child's subtree
}

func (m ping) encode() []byte {
	return m.vacancy.append(appendNumbers(wire.AppendInt(nil, int64(m.clock)), m.raftIndex, m.resumeIndex))
}

func readPing(d *wire.Decoder) ping {
	return ping{readDuration(d), d.ReadUint(), d.ReadUint(), readVacancy(d)}
}

type poll struct {
	clock               time.Duration
	raftIndex, logIndex uint64
	interval, staleness time.Duration
}

func (m poll) encode() []byte {
	buffer := appendNumbers(wire.AppendInt(nil, int64(m.clock)), m.raftIndex, m.logIndex)
	buffer = wire.AppendInt(buffer, m.interval.Milliseconds())
	if m.staleness == UnknownStaleness {
		return wire.AppendInt(buffer, -1)
	}
	return wire.AppendInt(buffer, (m.staleness + time.Millisecond - 1).Milliseconds())
}

func readPoll(d *wire.Decoder) poll {
	m := poll{clock: readDuration(d), raftIndex: d.ReadUint(), logIndex: d.ReadUint(), staleness: UnknownStaleness}
	milliseconds := d.ReadInt()
	if milliseconds <= 0 || milliseconds > maxPollInterval.Milliseconds() {
		d.Failf("poll interval is %d ms, expected 1 to %d", milliseconds, maxPollInterval.Milliseconds())
	}
	m.interval = time.Duration(milliseconds) * time.Millisecond
	if milliseconds = d.ReadInt(); milliseconds >= 0 && milliseconds <= maxStaleness.Milliseconds() {
		m.staleness = time.Duration(milliseconds) * time.Millisecond
	}
	return m
}

type heartbeat struct {
	cost, depth  int
	logIndex     uint64
	isBehind     bool
	backlogBytes int64 // 0 unless isBehind
	loggedBytes  int64 // the child's share of what was logged while it was behind
	// Once the child has applied the messages before this one, it reflects every
	// write acknowledged before freshTime.
	hasFreshTime bool
	freshTime    time.Duration
	leader       identity.Key
}

func (m heartbeat) encode() []byte {
	buffer := appendNumbers(nil, uint64(m.cost), uint64(m.depth), m.logIndex)
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendBool(buffer, m.isBehind), m.backlogBytes), m.loggedBytes)
	return append(wire.AppendInt(wire.AppendBool(buffer, m.hasFreshTime), int64(m.freshTime)), m.leader[:]...)
}

func readHeartbeat(d *wire.Decoder) heartbeat {
	return heartbeat{readNumber(d), readNumber(d), d.ReadUint(), d.ReadBool(), d.ReadInt(), d.ReadInt(), d.ReadBool(), readDuration(d), readKey(d)}
}

type readReply struct {
	id, raftIndex uint64
	errorText     string
}

func (m readReply) encode() []byte {
	return wire.AppendBytes(appendNumbers(nil, m.id, m.raftIndex), m.errorText)
}

func readReadReply(d *wire.Decoder) readReply {
	return readReply{d.ReadUint(), d.ReadUint(), d.ReadString()}
}

// announcement tells a child what it could pull.
type announcement struct {
	raftIndex   uint64
	clusterTime time.Duration
	// load is that of the sender's other streams.
	load              int
	isAvailable       bool // a start would be served
	isFedThroughRelay bool
}

func (m announcement) getPosition() store.Position {
	return store.Position{RaftIndex: m.raftIndex, ClusterTime: m.clusterTime}
}

func (m announcement) encode() []byte {
	buffer := wire.AppendInt(wire.AppendUint(nil, m.raftIndex), int64(m.clusterTime))
	buffer = wire.AppendUint(buffer, uint64(m.load))
	return wire.AppendBool(wire.AppendBool(buffer, m.isAvailable), m.isFedThroughRelay)
}

func readAnnouncement(d *wire.Decoder) announcement {
	return announcement{
		raftIndex: d.ReadUint(), clusterTime: readDuration(d), load: readNumber(d),
		isAvailable: d.ReadBool(), isFedThroughRelay: d.ReadBool(),
	}
}
