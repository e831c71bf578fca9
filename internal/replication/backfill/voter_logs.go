package backfill

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
)

// Each voter compacts by itself, so nothing in its own log tells what a silent peer holds. It therefore
// records the log of each other voter while that one runs. A file keeps the records across restarts.

// voterLogInterval rarely coincides with the other timers; see race.SerializeGoroutines.
const voterLogInterval = 1009 * time.Millisecond

// voterLog is what a voter has last reported about its log. The span is empty if it has no events.
type voterLog struct {
	span
	limitBytes int64
}

// voterLogs is immutable once it is published.
type voterLogs map[identity.Key]voterLog

func newVoterLog(reply inventory) voterLog {
	recorded := voterLog{limitBytes: reply.retention.LimitBytes}
	if count := len(reply.pieces); count > 0 {
		recorded.span = span{afterIndex: reply.pieces[0].afterIndex, throughIndex: reply.pieces[count-1].throughIndex}
	}
	return recorded
}

func (l voterLog) getRetention() store.Retention { return store.Retention{LimitBytes: l.limitBytes} }

// hasEntriesThrough reports whether the log has an entry at or before raftIndex.
func (l voterLog) hasEntriesThrough(raftIndex uint64) bool {
	return !l.isEmpty() && l.afterIndex < raftIndex
}

// isEquivalent ignores the end of the log, and the changes of the limit that every write to a disk causes.
func (l voterLog) isEquivalent(other voterLog) bool {
	retention, otherRetention := l.getRetention(), other.getRetention()
	isLimitSimilar := !retention.HasBudgetBeyond(otherRetention) && !otherRetention.HasBudgetBeyond(retention)
	return l.afterIndex == other.afterIndex && l.isEmpty() == other.isEmpty() && isLimitSimilar
}

func (logs voterLogs) encode() []byte {
	buffer := wire.AppendUint(nil, uint64(len(logs)))
	for _, key := range slices.SortedFunc(maps.Keys(logs), identity.Key.Compare) {
		buffer = wire.AppendInt(logs[key].append(append(buffer, key[:]...)), logs[key].limitBytes)
	}
	return buffer
}

func readVoterLogs(decoder *wire.Decoder) voterLogs {
	logs := voterLogs{}
	for range decoder.ReadCount(len(identity.Key{})) {
		var key identity.Key
		decoder.ReadFixed(key[:])
		logs[key] = voterLog{span: readSpan(decoder), limitBytes: decoder.ReadInt()}
	}
	return logs
}

// loadVoterLogs returns no records if the file is missing or damaged. The other voters then supply theirs.
func (f *Filler) loadVoterLogs() voterLogs {
	if f.config.VoterLogsPath == "" {
		return nil
	}
	data, err := disk.ReadFile(f.config.FS, f.config.VoterLogsPath)
	if content, isIntact := wire.StripChecksum(data); isIntact {
		var logs voterLogs
		if logs, err = wire.Decode(content, readVoterLogs); err == nil {
			return logs
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		f.config.Logger.Warn("ignoring a damaged or unreadable file", "file", f.config.VoterLogsPath, "error", err)
	}
	return nil
}

func (f *Filler) getVoterLogs() voterLogs { return *f.voterLogs.Load() }

// trackVoterLogs runs only on a voter.
func (f *Filler) trackVoterLogs(ctx context.Context) {
	saved := f.getVoterLogs()
	for syncutil.Sleep(ctx, voterLogInterval) == nil {
		f.refreshVoterLogs(ctx)
		logs := f.getVoterLogs()
		if maps.EqualFunc(logs, saved, voterLog.isEquivalent) {
			continue
		}
		err := disk.ReplaceFile(f.config.FS, f.config.VoterLogsPath, wire.AppendChecksum(logs.encode(), 0))
		if err != nil {
			f.config.Logger.Debug("cannot record the logs of the other voters; the next round tries again", "error", err)
			continue
		}
		saved = logs
	}
}

// refreshVoterLogs asks each other voter about its log. For a silent one it keeps the newest record that
// any voter has, because this one may have joined or returned after the other one stopped.
func (f *Filler) refreshVoterLogs(ctx context.Context) {
	t, members := f.config.Transport, f.config.Store.Members()
	if members == nil {
		return
	}
	logs, previous := voterLogs{}, f.getVoterLogs()
	var others, answered, silent []identity.Key
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		if voter.Key == t.Self() || voter.Learner {
			continue
		}
		others = append(others, voter.Key)
		if recorded, isKnown := previous[voter.Key]; isKnown {
			logs[voter.Key] = recorded
		}
	}
	publish := func(key identity.Key, recorded voterLog) { // one silent voter must not delay the other records
		logs[key] = recorded
		f.voterLogs.Store(new(maps.Clone(logs)))
	}
	f.voterLogs.Store(new(maps.Clone(logs)))
	for reply := range surveySources(ctx, t, others, survey{variant: messageListRanges}) {
		switch {
		case reply.err != nil:
			silent = append(silent, reply.source)
		case reply.isListing:
			answered = append(answered, reply.source)
			publish(reply.source, newVoterLog(reply.inventory))
		}
	}
	if len(silent) == 0 {
		return
	}
	for _, source := range answered {
		reported := f.fetchVoterLogs(ctx, source)
		for _, key := range silent {
			if reported[key].throughIndex > logs[key].throughIndex {
				publish(key, reported[key])
			}
		}
	}
}

// fetchVoterLogs returns the records of source, or none if it fails or is of a build that has none.
func (f *Filler) fetchVoterLogs(ctx context.Context, source identity.Key) voterLogs {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	started, err := startCall(ctx, f.config.Transport, source, messageVoterLogs, nil)
	if err != nil {
		return nil
	}
	defer started.close()
	logs, err := readReply(started, messageVoterLogs, readVoterLogs)
	if err != nil {
		return nil
	}
	return logs
}

// queryUnderfilled returns the result of Store.IsUnderfilled on source,
// or false if source fails or is of a build that lacks messageUnderfilled.
func (f *Filler) queryUnderfilled(ctx context.Context, source identity.Key, limitBytes int64) bool {
	ctx, cancel := context.WithTimeout(ctx, guardTimeout)
	defer cancel()
	started, err := startCall(ctx, f.config.Transport, source, messageUnderfilled, wire.AppendInt(nil, limitBytes))
	if err != nil {
		return false
	}
	defer started.close()
	isUnderfilled, err := readReply(started, messageUnderfilled, (*wire.Decoder).ReadBool)
	return err == nil && isUnderfilled
}

// listLongerLogs returns Status.LongerLogs and Status.UncopiedLogs.
func (f *Filler) listLongerLogs() (longer, uncopied []identity.Key) {
	logs, local := f.getVoterLogs(), f.config.Store
	if len(logs) == 0 {
		return nil, nil
	}
	own, afterIndex := local.GetLastRetention(), local.ListStoredRanges()[0].AfterIndex
	for key, recorded := range logs {
		switch {
		case !recorded.hasEntriesThrough(afterIndex):
		case recorded.getRetention().IsLongerThan(own):
			longer = append(longer, key)
		case local.IsUnderfilled(recorded.limitBytes):
			uncopied = append(uncopied, key)
		}
	}
	slices.SortFunc(longer, identity.Key.Compare)
	slices.SortFunc(uncopied, identity.Key.Compare)
	return longer, uncopied
}

// isCoveredByOwnLog reports whether the record of voter has no older entries than this log,
// or a retention limit that this log fills.
func (f *Filler) isCoveredByOwnLog(voter identity.Key) bool {
	recorded, isKnown := f.getVoterLogs()[voter]
	if !isKnown || recorded.isEmpty() {
		return false
	}
	local := f.config.Store
	return !recorded.hasEntriesThrough(local.ListStoredRanges()[0].AfterIndex) || local.FillsLimit(recorded.getRetention())
}
