package consensus

import (
	"encoding/binary"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/wal"
	"github.com/delvane/peerlog/internal/wire"
)

// A message's kind is the type of its frame or transport message. Integers are varints.
//
//	header:         version | from | to | term | index | log term | commit | hint | sequence | flags
//	append:         header | entry count | entry...
//	recovery vote:  header | trust | boot ID (16 bytes)
//	report:         header | trust
//	other kinds:    header
const messageVersion = 1

// maxCounter bounds terms and indexes, so that arithmetic on them cannot overflow.
const maxCounter = 1 << 62

type kind uint8

// The values are part of the wire format. Appends and lane probes use the data
// lane. Everything else uses the control lane, append responses included: a voter's
// data lane to the leader may be full of forwarded requests or feed traffic.
const (
	kindAppend            kind = iota + 1
	kindAppendResponse         // hint: the index to retry from, if rejected
	kindHeartbeat              // sequence: the leader's read counter
	kindHeartbeatResponse      // sequence: echoed; hint: the sender's quorum round trip in nanoseconds, or 0
	kindBehind                 // index, logTerm: the base of the leader's tail
	kindPreVote
	kindPreVoteResponse
	kindVote
	kindVoteResponse
	kindTimeoutNow
	kindReadResponse // sequence: echoed
	kindResign       // the sender no longer leads term
	// The kinds below may have term 0.
	kindRead                 // sequence: chosen by the sender
	kindRecoveryVote         // sequence: the round; trust, bootID: as the recipient reported
	kindRecoveryVoteResponse // sequence: echoed
	kindPoll                 // index: the sender's applied index
	kindReport               // index, logTerm: last entry; commit: applied index; hint: resume index; sequence: member list version
	kindLaneProbe
	kindLaneProbeResponse
)

type flags uint64

const (
	flagRejected       flags = 1 << iota
	flagTransfer             // vote: the leader asked for this election
	flagUnhealthy            // heartbeat response, report: the sender should not lead
	flagNeedsBootEntry       // poll
	flagIsLeader             // this flag and the next three describe the sender of a report
	flagHasLeader
	flagCatchingUp
	flagForced
	flagForwarded // append: it travels through another voter of the recipient's site
	flagCached    // append: it uses the stream's entryCache, and hint counts the entries whose data is omitted
)

func (f flags) has(flag flags) bool { return f&flag != 0 }

func selectFlag(flag flags, isSet bool) flags {
	if isSet {
		return flag
	}
	return 0
}

// message is what voters exchange. Fields mean what they do in raftpb.Message,
// except as noted beside each kind.
type message struct {
	kind                               kind
	from, to                           uint64 // Raft IDs
	term, index, logTerm, commit, hint uint64
	sequence                           uint64
	flags                              flags
	trust                              trust
	bootID                             identity.BootID
	entries                            []wal.Entry
}

// getEntryID returns the entry that index and logTerm name.
func (m *message) getEntryID() entryID { return entryID{m.logTerm, m.index} }

func (m *message) countBytes() int {
	size := entryOverheadBytes
	for _, entry := range m.entries {
		size += len(entry.Data) + entryOverheadBytes
	}
	return size
}

// encode appends the encoding of m to parts. Entry data is not copied: it gets
// parts of its own, and the other parts are appended to scratch.
func (m *message) encode(parts [][]byte, scratch []byte) [][]byte {
	for _, field := range [...]uint64{messageVersion, m.from, m.to, m.term, m.index, m.logTerm, m.commit, m.hint, m.sequence, uint64(m.flags)} {
		scratch = wire.AppendUint(scratch, field)
	}
	switch m.kind {
	case kindAppend:
		scratch = wire.AppendUint(scratch, uint64(len(m.entries)))
		for _, entry := range m.entries {
			scratch = entry.AppendPrefix(scratch)
			parts = append(parts, scratch, entry.Data)
			scratch = scratch[len(scratch):]
		}
	case kindRecoveryVote:
		scratch = append(append(scratch, byte(m.trust)), m.bootID[:]...)
	case kindReport:
		scratch = append(scratch, byte(m.trust))
	}
	return append(parts, scratch)
}

// decodeMessage decodes and validates a message. Its entries alias payload.
func decodeMessage(messageType uint8, payload []byte) (*message, error) {
	decoder := wire.NewDecoder(payload)
	if version := decoder.ReadUint(); version != messageVersion {
		decoder.Failf("Raft message has version %d, expected %d", version, messageVersion)
	}
	m := &message{kind: kind(messageType)}
	for _, field := range [...]*uint64{&m.from, &m.to, &m.term, &m.index, &m.logTerm, &m.commit, &m.hint} {
		if *field = decoder.ReadUint(); *field > maxCounter {
			decoder.Failf("Raft message has a field of value %d, above the limit of %d", *field, uint64(maxCounter))
		}
	}
	m.sequence, m.flags = decoder.ReadUint(), flags(decoder.ReadUint())
	switch m.kind {
	case kindAppend:
		readEntries(decoder, m)
	case kindRecoveryVote:
		m.trust = trust(decoder.ReadUint8())
		decoder.ReadFixed(m.bootID[:])
	case kindReport:
		m.trust = trust(decoder.ReadUint8())
	}
	switch {
	case m.kind < kindAppend || m.kind > kindLaneProbeResponse:
		decoder.Failf("Raft message has unknown kind %d", m.kind)
	case m.kind < kindRead && m.term == 0:
		// The library takes term 0 to mean a local message, and skips its term checks.
		decoder.Failf("Raft message of kind %d has term 0", m.kind)
	case m.trust > trustVerified:
		decoder.Failf("Raft message has unknown trust level %d", m.trust)
	case (m.kind == kindAppend || m.kind == kindBehind) && (m.index == 0) != (m.logTerm == 0):
		// The library reports term 0 for entries that it does not have.
		decoder.Failf("Raft message names index %d with term %d", m.index, m.logTerm)
	}
	return m, decoder.Finish()
}

func readEntries(decoder *wire.Decoder, m *message) {
	previous := m.getEntryID()
	for range decoder.ReadCount(wal.MinEncodedEntryBytes) {
		entry := wal.ReadEntry(decoder)
		if entry.Index != previous.index+1 || entry.Term < max(previous.term, 1) || entry.Term > m.term || !isValidControl(entry) {
			decoder.Failf("entry %d of term %d is invalid after entry %d of term %d in an append of term %d",
				entry.Index, entry.Term, previous.index, previous.term, m.term)
			return
		}
		m.entries = append(m.entries, entry)
		previous = entryID{entry.Term, entry.Index}
	}
}

// encodeContext returns a sequence in the form of the library's heartbeat context.
func encodeContext(sequence uint64) []byte {
	if sequence == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint64(nil, sequence)
}

func decodeContext(context []byte) uint64 {
	if len(context) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(context)
}
