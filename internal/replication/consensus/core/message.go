package core

import (
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// A message's kind is the type of its frame or transport message. Integers are varints.
//
//	header 1:     1 | from | to | term | index | log term | commit | hint | sequence | flags
//	header 2:     2 | the fields of header 1 | start ID | elector ID | disk status (1 byte)
//	append:       header | entry count | entry...
//	report:       header | disk status (1 byte)
//	round trips:  header | count | (Raft ID | nanoseconds)...
//	other kinds:  header
//
// Header 1 implies that both IDs are 0 and that a response is from a verified voter. It is used
// whenever that is so. A voter of version 1 drops header 2, so it counts no unverified response.
const (
	headerVersion1 = 1
	headerVersion2 = 2
)

// maxCounter bounds terms and indexes, so that arithmetic on them cannot overflow.
const maxCounter = 1 << 62

// Kind is the type of a Message.
type Kind uint8

// The values are part of the wire format. Appends and lane probes use the data
// lane. Everything else uses the control lane, append responses included: a voter's
// data lane to the leader may be full of forwarded requests or feed traffic.
const (
	KindAppend            Kind = iota + 1
	KindAppendResponse         // Hint: the index to retry from, if rejected
	KindHeartbeat              // Sequence: the leader's read counter
	KindHeartbeatResponse      // Sequence: echoed; Hint: the sender's quorum round trip in nanoseconds, or 0
	KindBehind                 // Index, LogTerm: the base of the leader's tail
	KindPreVote
	KindPreVoteResponse
	KindVote         // Sequence: identifies the candidate's process
	KindVoteResponse // Sequence: echoed
	KindTimeoutNow   // Hint: a HandoverCause; Index: the sender's slowness in nanoseconds; the rest: see hold
	KindReadResponse // Sequence: echoed
	KindResign       // the sender no longer leads Term
	// The kinds below may have term 0.
	KindRead // Sequence: chosen by the sender
	_        // a vote request of version 1's joint recovery, which is dropped
	_        // its response
	KindPoll // Index: the sender's applied index; Sequence: chosen by the sender
	KindReport
	KindLaneProbe
	KindLaneProbeResponse
	// The kinds below are sent from cluster version 2 on.
	KindPositionRequest  // Sequence: chosen by the sender
	KindPositionResponse // Sequence: echoed; Index, LogTerm: the sender's last synced entry
	KindAnnouncement     // Index, LogTerm: an entry that the sender has synced in that term
	KindRoundTrips       // Hint, Index, Commit, LogTerm: as in a probe response
	KindProbe            // Sequence: chosen by the sender
	// Sequence: echoed; Hint, Index: the sender's slowness and storage stall in nanoseconds;
	// Commit: 1 plus its paused share, or 0 if it measures none; LogTerm: its stolen share
	KindProbeResponse
)

var kindNames = []string{
	KindAppend: "Append", KindAppendResponse: "AppendResponse", KindHeartbeat: "Heartbeat",
	KindHeartbeatResponse: "HeartbeatResponse", KindBehind: "Behind", KindPreVote: "PreVote",
	KindPreVoteResponse: "PreVoteResponse", KindVote: "Vote", KindVoteResponse: "VoteResponse",
	KindTimeoutNow: "TimeoutNow", KindReadResponse: "ReadResponse", KindResign: "Resign", KindRead: "Read",
	KindPoll: "Poll", KindReport: "Report", KindLaneProbe: "LaneProbe", KindLaneProbeResponse: "LaneProbeResponse",
	KindPositionRequest: "PositionRequest", KindPositionResponse: "PositionResponse",
	KindAnnouncement: "Announcement", KindRoundTrips: "RoundTrips", KindProbe: "Probe",
	KindProbeResponse: "ProbeResponse",
}

func (k Kind) isValid() bool { return int(k) < len(kindNames) && kindNames[k] != "" }

func (k Kind) String() string {
	if !k.isValid() {
		return fmt.Sprintf("Kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// isCounted reports whether the recipient counts messages of this kind toward a quorum.
func (k Kind) isCounted() bool {
	switch k {
	case KindAppendResponse, KindHeartbeatResponse, KindPreVoteResponse, KindVoteResponse,
		KindPositionResponse, KindAnnouncement:
		return true
	default:
		return false
	}
}

func (k Kind) isFromLeader() bool { return k == KindAppend || k == KindHeartbeat || k == KindBehind }

// Flags is a set of the Flag constants.
type Flags uint64

// The values are part of the wire format.
const (
	FlagRejected   Flags = 1 << iota
	FlagTransfer         // vote: the leader asked for this election
	FlagUnhealthy        // heartbeat response, report: the sender should not lead
	FlagNeedsStart       // poll: the sender asks the leader to log its start
	FlagIsLeader         // this flag and the next two describe the sender of a report
	FlagHasLeader
	FlagCopying
	_                  // a voter of protocol version 2 takes it for the permission to count a bare unverified majority
	FlagForwarded      // append: it travels through another voter of the recipient's site
	FlagCached         // append: it uses the stream's entry cache, and Hint counts the entries whose data is omitted
	FlagAutomatic      // timeout now: no operator chose the recipient
	FlagPreferred      // round trips: the sender is in the site that the operator has named for the leadership
	FlagRerouted       // append: the entries before it may still be on another route
	FlagDuplicate      // append: the recipient also gets it directly
	FlagCongested      // heartbeat response: the sender's link to another voter of its site is congested
	FlagSurvey         // probe: the recipient should probe its own paths
	FlagStalled        // probe response: the sender's process may have delayed it
	FlagStorageStalled // heartbeat response: no quorum should depend on the sender
)

// Has reports whether f contains flag.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

func selectFlag(flag Flags, isSet bool) Flags {
	if isSet {
		return flag
	}
	return 0
}

// Message is what voters exchange. Fields mean what they do in raftpb.Message, except as
// noted beside each kind. report.go names the fields of a report.
type Message struct {
	Kind                               Kind
	From, To                           uint64 // Raft IDs
	Term, Index, LogTerm, Commit, Hint uint64
	Sequence                           uint64
	Flags                              Flags
	// DiskStatus is the sender's, in a counted response or a report.
	DiskStatus DiskStatus
	// StartID is the sender's in a counted response. From a leader, it is the
	// recipient's last start in the leader's log.
	StartID uint64
	// ElectorID, from a leader, names the unverified process of the recipient that elected it, or is 0.
	ElectorID  uint64
	Entries    []wal.Entry
	RoundTrips []RoundTrip
}

// getEntryID returns the entry that Index and LogTerm name.
func (m *Message) getEntryID() EntryID { return EntryID{Term: m.LogTerm, Index: m.Index} }

// IsCatchUp reports whether m has entries that are all committed, so that no write waits for it.
func (m *Message) IsCatchUp() bool {
	return len(m.Entries) > 0 && m.Index+uint64(len(m.Entries)) <= m.Commit
}

// CountBytes approximates the memory of m.
func (m *Message) CountBytes() int {
	size := EntryOverheadBytes
	for _, entry := range m.Entries {
		size += len(entry.Data) + EntryOverheadBytes
	}
	return size
}

// NeedsVersion2 reports whether a voter of version 1 would refuse m.
func (m *Message) NeedsVersion2() bool {
	return m.StartID != 0 || m.ElectorID != 0 || m.Kind.isCounted() && m.DiskStatus != DiskVerified
}

// Encode appends the encoding of m to parts. Entry data is not copied: it gets
// parts of its own, and the other parts are appended to scratch.
func (m *Message) Encode(parts [][]byte, scratch []byte) [][]byte {
	headerVersion := uint64(headerVersion1)
	if m.NeedsVersion2() {
		headerVersion = headerVersion2
	}
	fields := [...]uint64{
		headerVersion, m.From, m.To, m.Term, m.Index, m.LogTerm, m.Commit, m.Hint, m.Sequence, uint64(m.Flags),
	}
	for _, field := range fields {
		scratch = wire.AppendUint(scratch, field)
	}
	if headerVersion == headerVersion2 {
		scratch = wire.AppendUint(scratch, m.StartID)
		scratch = wire.AppendUint(scratch, m.ElectorID)
		scratch = append(scratch, byte(m.DiskStatus))
	}
	switch m.Kind {
	case KindAppend:
		scratch = wire.AppendUint(scratch, uint64(len(m.Entries)))
		for _, entry := range m.Entries {
			scratch = entry.AppendPrefix(scratch)
			parts = append(parts, scratch, entry.Data)
			scratch = scratch[len(scratch):]
		}
	case KindReport:
		scratch = append(scratch, byte(m.DiskStatus))
	case KindRoundTrips:
		scratch = wire.AppendUint(scratch, uint64(len(m.RoundTrips)))
		for _, roundTrip := range m.RoundTrips {
			scratch = wire.AppendUint(scratch, roundTrip.RaftID)
			scratch = wire.AppendUint(scratch, uint64(roundTrip.Duration))
		}
	}
	return append(parts, scratch)
}

// DecodeMessage decodes and validates a message. Its entries alias payload.
func DecodeMessage(messageType uint8, payload []byte) (*Message, error) {
	decoder := wire.NewDecoder(payload)
	m := &Message{Kind: Kind(messageType)}
	readHeader(decoder, m)
	switch m.Kind {
	case KindAppend:
		readEntries(decoder, m)
	case KindReport:
		m.DiskStatus = DiskStatus(decoder.ReadUint8())
	case KindRoundTrips:
		readRoundTrips(decoder, m)
	}
	switch {
	case !m.Kind.isValid():
		decoder.Failf("Raft message has unknown kind %d", m.Kind)
	case m.Kind < KindRead && m.Term == 0:
		// The library takes term 0 to mean a local message, and skips its term checks.
		decoder.Failf("Raft message of kind %d has term 0", m.Kind)
	case m.DiskStatus > DiskVerified:
		decoder.Failf("Raft message has unknown trust level %d", m.DiskStatus)
	case (m.Kind == KindAppend || m.Kind == KindBehind) && (m.Index == 0) != (m.LogTerm == 0):
		// The library reports term 0 for entries that it does not have.
		decoder.Failf("Raft message names index %d with term %d", m.Index, m.LogTerm)
	}
	return m, decoder.Finish()
}

func readHeader(decoder *wire.Decoder, m *Message) {
	headerVersion := decoder.ReadUint()
	if headerVersion != headerVersion1 && headerVersion != headerVersion2 {
		decoder.Failf("Raft message has version %d, expected %d or %d", headerVersion, headerVersion1, headerVersion2)
	}
	for _, field := range [...]*uint64{&m.From, &m.To, &m.Term, &m.Index, &m.LogTerm, &m.Commit, &m.Hint} {
		*field = decoder.ReadUint()
		if *field > maxCounter {
			decoder.Failf("Raft message has a field of value %d, above the limit of %d", *field, uint64(maxCounter))
		}
	}
	m.Sequence = decoder.ReadUint()
	m.Flags = Flags(decoder.ReadUint())
	if m.Kind.isCounted() {
		m.DiskStatus = DiskVerified
	}
	if headerVersion == headerVersion2 {
		m.StartID = decoder.ReadUint()
		m.ElectorID = decoder.ReadUint()
		m.DiskStatus = DiskStatus(decoder.ReadUint8())
		if !m.NeedsVersion2() {
			decoder.Failf("Raft message of version %d uses none of that version's fields", headerVersion)
		}
	}
}

func readRoundTrips(decoder *wire.Decoder, m *Message) {
	for range decoder.ReadCount(2) {
		raftID, nanoseconds := decoder.ReadUint(), decoder.ReadUint()
		if nanoseconds >= uint64(unreachable) {
			decoder.Failf("round trip of %d ns is above the limit of %d", nanoseconds, unreachable-1)
		}
		m.RoundTrips = append(m.RoundTrips, RoundTrip{RaftID: raftID, Duration: time.Duration(nanoseconds)})
	}
}

func readEntries(decoder *wire.Decoder, m *Message) {
	previous := m.getEntryID()
	for range decoder.ReadCount(wal.MinEncodedEntryBytes) {
		entry := wal.ReadEntry(decoder)
		hasValidTerm := entry.Term >= max(previous.Term, 1) && entry.Term <= m.Term
		if entry.Index != previous.Index+1 || !hasValidTerm || !isValidControl(entry) {
			decoder.Failf("entry %d of term %d is invalid after entry %d of term %d in an append of term %d",
				entry.Index, entry.Term, previous.Index, previous.Term, m.Term)
			return
		}
		m.Entries = append(m.Entries, entry)
		previous = EntryID{Term: entry.Term, Index: entry.Index}
	}
}
