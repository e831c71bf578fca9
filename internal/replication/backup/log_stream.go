package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/leaffilter"
	"github.com/delvane/peerlog/internal/storage/background"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// The records that answer a log request. It has no end message.
//
//	log request: 1 | Raft index | term | founding index | prefixes
//	record:      recordStart | founding index, which is the first record, or
//	             recordEntry | a LogEntry, or
//	             recordCurrent: the entries so far cover everything that was acknowledged a moment ago, or
//	             recordOtherHistory | text, which is the last record
const (
	recordStart = iota + 1
	recordEntry
	recordCurrent
	recordOtherHistory
)

const (
	maxLogStreamCount = 32
	logRoundInterval  = 199 * time.Millisecond
)

// ErrOtherHistory is wrapped by the error of FollowLog if the cluster's log does not continue the requested entry.
var ErrOtherHistory = errors.New("the cluster has another history")

// LogRequest names the committed entries that FollowLog receives.
type LogRequest struct {
	// AfterIndex, AfterTerm and FoundingIndex identify the last entry that the caller has, or are 0.
	AfterIndex, AfterTerm, FoundingIndex uint64
	// Prefixes, unless empty, replaces whole entries by coalesced ones that hold only the changes within them.
	Prefixes membership.Prefixes
}

// LogEntry is a committed entry. Only a range at or below the retention floor can be absent before it.
type LogEntry struct {
	wal.Entry
	// IsEventsOnly marks an entry from before a restore, which has no puts or deletes.
	IsEventsOnly bool
}

// Append appends the encoding of e.
func (e LogEntry) Append(buffer []byte) []byte {
	return e.Entry.Append(wire.AppendBool(buffer, e.IsEventsOnly))
}

// ReadLogEntry decodes the output of LogEntry.Append.
func ReadLogEntry(decoder *wire.Decoder) LogEntry {
	return LogEntry{IsEventsOnly: decoder.ReadBool(), Entry: wal.ReadEntry(decoder)}
}

// LogReceiver takes the records of FollowLog. An error ends the stream.
type LogReceiver interface {
	SetFoundingIndex(foundingIndex uint64)
	AddEntry(entry LogEntry) error
	// MarkCurrent says that the entries so far cover everything that was acknowledged a moment ago.
	MarkCurrent() error
}

// FollowLog passes the log of node to receiver, and returns only with an error. If the node lacks entries that have
// not expired, that error has protocol.CodeCompacted.
func FollowLog(
	ctx context.Context, t *transport.Transport, node identity.Key, request LogRequest, receiver LogReceiver,
) error {
	payload := wire.AppendUint([]byte{protocolVersion}, request.AfterIndex)
	payload = wire.AppendUint(payload, request.AfterTerm)
	payload = wire.AppendUint(payload, request.FoundingIndex)
	payload = wire.AppendStrings(payload, request.Prefixes)
	err := receiveRecords(ctx, t, node, messageLogRequest, payload, func(encoded []byte) error {
		return passLogRecord(wire.NewDecoder(encoded), receiver)
	})
	if err == nil {
		err = errors.New("the node has ended the stream of its log")
	}
	return protocol.ConvertArchiveRefusal(err)
}

func passLogRecord(decoder *wire.Decoder, receiver LogReceiver) error {
	switch kind := decoder.ReadUint8(); kind {
	case recordStart:
		receiver.SetFoundingIndex(decoder.ReadUint())
		return decoder.Finish()
	case recordEntry:
		entry := ReadLogEntry(decoder)
		if err := decoder.Finish(); err != nil {
			return err
		}
		return receiver.AddEntry(entry)
	case recordCurrent:
		return receiver.MarkCurrent()
	case recordOtherHistory:
		return fmt.Errorf("%w: %s", ErrOtherHistory, decoder.ReadString())
	default:
		return fmt.Errorf("%w: unexpected log record of kind %d", wire.ErrMalformed, kind)
	}
}

func readLogRequest(decoder *wire.Decoder) LogRequest {
	return LogRequest{
		AfterIndex:    decoder.ReadUint(),
		AfterTerm:     decoder.ReadUint(),
		FoundingIndex: decoder.ReadUint(),
		Prefixes:      decoder.ReadStrings(),
	}
}

// logSender serves one log request.
type logSender struct {
	state      *store.Store
	request    LogRequest
	sendRecord func([]byte) error
	// waitUntilCurrent returns once state has applied everything that was acknowledged before the call.
	waitUntilCurrent func() error

	sentIndex uint64 // the Raft index through which the log is sent or skipped
	filter    leaffilter.Batch
}

func (s *logSender) run(ctx context.Context) error {
	// A node without a quorum still sends what it has applied, which may be the last copy of those writes.
	currencyErr := s.waitUntilCurrent()
	foundingIndex := s.state.FoundingIndex()
	if currencyErr != nil && s.state.Position().RaftIndex <= max(s.request.AfterIndex, s.request.FoundingIndex) {
		return currencyErr
	}
	switch difference, err := s.describeHistoryDifference(foundingIndex); {
	case err != nil:
		return err
	case difference != "":
		return s.sendRecord(wire.AppendBytes([]byte{recordOtherHistory}, difference))
	}
	if err := s.sendRecord(wire.AppendUint([]byte{recordStart}, foundingIndex)); err != nil {
		return err
	}
	s.sentIndex = s.request.AfterIndex
	s.filter.Prefixes = s.request.Prefixes
	for ; ; currencyErr = s.waitUntilCurrent() {
		for appliedIndex := s.state.Position().RaftIndex; s.sentIndex < appliedIndex; {
			if err := s.sendNextEntries(ctx, appliedIndex, foundingIndex); err != nil {
				return err
			}
		}
		if currencyErr != nil {
			return currencyErr
		}
		if err := s.sendRecord([]byte{recordCurrent}); err != nil {
			return err
		}
		if err := syncutil.Sleep(ctx, logRoundInterval); err != nil {
			return err
		}
	}
}

// describeHistoryDifference returns "" unless the log contradicts the last entry that the caller has.
func (s *logSender) describeHistoryDifference(foundingIndex uint64) (string, error) {
	afterIndex, afterTerm := s.request.AfterIndex, s.request.AfterTerm
	switch appliedIndex := s.state.Position().RaftIndex; {
	case afterIndex == 0:
		return "", nil
	case foundingIndex != s.request.FoundingIndex:
		return "it was restored or recovered since the last archived entry", nil
	case afterIndex > appliedIndex:
		return fmt.Sprintf("its log ends at entry %d, before the archived entry %d", appliedIndex, afterIndex), nil
	}
	boundaries, err := s.state.ListTermBoundaries()
	if err != nil {
		return "", err
	}
	isLost := slices.ContainsFunc(boundaries, func(boundary record.TermBoundary) bool {
		return boundary.Contradicts(afterIndex, afterTerm)
	})
	switch term, err := s.state.GetHistoryTerm(afterIndex); {
	case isLost || (err == nil && term != afterTerm):
		return fmt.Sprintf("it has lost the archived entry %d of term %d", afterIndex, afterTerm), nil
	case err != nil && !store.IsMissingFromLog(err) && !errors.Is(err, wal.ErrUnavailable):
		return "", err
	default:
		return "", nil
	}
}

// sendNextEntries sends or skips some entries after s.sentIndex, up to appliedIndex.
func (s *logSender) sendNextEntries(ctx context.Context, appliedIndex, foundingIndex uint64) error {
	first, through := findNextRange(s.state, s.sentIndex+1, appliedIndex)
	if first > s.sentIndex+1 {
		// Above the floor, a majority of the voters has the entries.
		if policy, _ := s.state.GetRetentionPolicy(); first-1 > policy.Floor.RaftIndex {
			return protocol.Errorf(protocol.CodeCompacted,
				"it lacks the entries %d to %d, which have not all expired", s.sentIndex+1, first-1)
		}
		s.sentIndex = first - 1
		return nil
	}
	var entries []wal.Entry
	var isEventsOnly bool
	err := s.state.GetBudget().RunStep(ctx, background.PriorityNormal, func() (err error) {
		entries, isEventsOnly, err = s.state.ReadHistory(first, through, logReadBytes)
		return err
	})
	switch {
	case err != nil: // also if retention has just removed the range, which the next request then skips
		return err
	case s.state.FoundingIndex() != foundingIndex:
		return errors.New("it has joined a successor cluster")
	case len(entries) == 0:
		s.sentIndex = through
		return nil
	}
	// The filter would drop the mark of a lossless jump, which is the last entry of its range and has no key of a member.
	endsWithJump := isEventsOnly && isLosslessJump(entries[len(entries)-1])
	if endsWithJump && len(entries) > 1 {
		entries, endsWithJump = entries[:len(entries)-1], false
	}
	s.sentIndex = entries[len(entries)-1].Index
	send := func(entries ...wal.Entry) error {
		for _, entry := range entries {
			encoded := LogEntry{Entry: entry, IsEventsOnly: isEventsOnly}.Append([]byte{recordEntry})
			if err := s.sendRecord(encoded); err != nil {
				return err
			}
		}
		return nil
	}
	if len(s.request.Prefixes) == 0 || endsWithJump {
		return send(entries...)
	}
	export := eventExport{
		send:   func(entry wal.Entry) error { return send(entry) },
		filter: s.filter,
		sentAt: time.Now(),
	}
	if err := export.addEntries(entries); err != nil {
		return err
	}
	err = export.flush()
	s.filter = export.filter // it has grown its size limit
	return err
}

func isLosslessJump(entry wal.Entry) bool {
	batch, _, err := record.DecodeMetadata(entry.Data)
	return err == nil && store.IsLosslessJump(batch)
}

// checkCopyGrant fails unless peer may copy the log of prefixes, or with no prefixes the whole log and state.
func checkCopyGrant(state *store.Store, peer identity.Key, prefixes membership.Prefixes) error {
	members := state.Members()
	member := members.FindByKey(peer)
	if member != nil && member.IsAdmin() {
		return nil
	}
	holds, err := store.ReadArchiveHolds(state.Get)
	if err != nil {
		return err
	}
	isOwn := func(hold store.ArchiveHold) bool { return hold.MemberName == member.Name }
	if member == nil || !slices.ContainsFunc(holds, isOwn) {
		return protocol.Errorf(protocol.CodePermissionDenied,
			"a backup or an archive needs the admin grant or a registered archive, and key %s has neither", peer)
	}
	if len(prefixes) == 0 {
		prefixes = membership.AllPrefixes
	}
	for _, prefix := range prefixes {
		if !protocol.NewPrefixRange([]byte(prefix)).IsWithin(members.IndexReadPrefixes(member)) {
			return protocol.Errorf(protocol.CodePermissionDenied, "%s %q may not read the prefix %q",
				member.Role, member.Name, prefix)
		}
	}
	return nil
}
