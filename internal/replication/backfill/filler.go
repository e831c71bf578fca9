package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// currentPollInterval applies only while the node has a gap and is not current.
	currentPollInterval = 199 * time.Millisecond
	minRetryDelay       = 100 * time.Millisecond
	maxRetryDelay       = 5 * time.Second
	// The question about an unavailable gap is repeated at growing intervals, so that an idle leaf stays quiet.
	minRecheckDelay = 2 * time.Second
	maxRecheckDelay = 10 * time.Minute

	// A backward step copies about maxStepBytes, going by the size of the entries in the step before.
	maxStepBytes        = 256 << 20
	firstStepEntryCount = 1024
	maxStepGrowth       = 8
)

var errNoSpace = errors.New("the disk has no space for the rest of the log above the retention floor; " +
	"add space, or lower the size with `peerlog retention set`")

// Config configures a Filler.
type Config struct {
	Transport *transport.Transport
	// Store must have backfill enabled.
	Store *store.Store
	// IsCurrent reports whether the node has caught up with the log.
	IsCurrent func() bool
	// GetUpstream returns the node that feeds a follower or a leaf, or zero. It is nil on a voter.
	GetUpstream func() identity.Key
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Filler copies what the log of one replica lacks.
type Filler struct {
	config     Config
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	receivedBytes atomic.Int64
	progress      atomic.Pointer[progress]
	oldest        atomic.Pointer[Oldest]

	// The fields below belong to run.
	lastSource, failedSource identity.Key
	stepEntryCount           uint64
	// recheckedGaps are marked as unavailable, but not every voter has denied having them.
	recheckedGaps map[store.Gap]struct{}
	recheckDelay  time.Duration
}

// Start starts a Filler.
func Start(config Config) *Filler {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	ctx, cancel := context.WithCancel(context.Background())
	f := &Filler{
		config:         config,
		cancel:         cancel,
		stepEntryCount: firstStepEntryCount,
		recheckedGaps:  map[store.Gap]struct{}{},
	}
	f.progress.Store(&progress{})
	f.oldest.Store(&Oldest{})
	f.registerMetrics()
	f.goroutines.Go(func() { f.trackOldest(ctx) })
	f.goroutines.Go(func() { f.run(ctx) })
	return f
}

// Close returns once the Filler no longer uses the store.
func (f *Filler) Close() {
	f.cancel()
	f.goroutines.Wait()
}

func (f *Filler) run(ctx context.Context) {
	retryDelay := minRetryDelay
	var recheckDue <-chan time.Time
	for ctx.Err() == nil {
		changed := f.config.Store.HistoryChanged()
		var retryDue <-chan time.Time
		_ = f.config.Store.ConfirmSuffixes() // fillGap repeats it before it gives up a gap
		gaps, err := f.config.Store.ListGaps()
		f.updateProgress(func(current *progress) {
			current.isComplete, current.gapCount, current.changed = err == nil && len(gaps) == 0, len(gaps), changed
		})
		switch {
		case err == nil && len(gaps) == 0:
			f.updateProgress(func(current *progress) { current.source, current.err = identity.Key{}, nil })
		case err == nil && !f.config.IsCurrent():
			retryDue = time.After(currentPollInterval)
		default:
			receivedBytes := f.receivedBytes.Load()
			if err == nil {
				err = f.fillGap(ctx, chooseGap(gaps))
			}
			// A link that breaks often still makes progress. A local failure, such as a full disk, changes no gap.
			if err != nil && f.receivedBytes.Load() > receivedBytes {
				if remaining, _ := f.config.Store.ListGaps(); !slices.Equal(remaining, gaps) {
					retryDelay = minRetryDelay
				}
			}
			if err == nil {
				retryDelay = minRetryDelay
				continue
			}
			f.updateProgress(func(current *progress) { current.source, current.err = identity.Key{}, err })
			f.config.Logger.Debug("cannot copy the log", "error", err)
			changed, retryDue = nil, time.After(retryDelay/2+rand.N(retryDelay))
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
		if recheckDue == nil && len(f.recheckedGaps) > 0 {
			recheckDue = time.After(f.recheckDelay)
		}
		select {
		case <-changed:
		case <-retryDue:
		case <-recheckDue:
			recheckDue = nil
			f.recheckGaps(ctx)
		case <-ctx.Done():
		}
	}
}

// chooseGap returns the oldest gap between two ranges, or else the one before them all.
func chooseGap(gaps []store.Gap) store.Gap {
	if gaps[0].IsOldest && len(gaps) > 1 {
		return gaps[1]
	}
	return gaps[0]
}

// fillGap returns nil once it has copied a piece of gap, or marked it as unavailable.
func (f *Filler) fillGap(ctx context.Context, gap store.Gap) error {
	planned, err := f.queryGapRanges(ctx, gap)
	if err != nil {
		return err
	}
	if planned.best == nil {
		changed := f.config.Store.HistoryChanged()
		if err := f.config.Store.ConfirmSuffixes(planned.listCommittedBounds()...); err != nil {
			return err
		}
		select {
		case <-changed:
			return nil
		default:
			return f.markUnavailable(planned)
		}
	}
	f.config.Store.SetLost(gap, false)
	if f.config.Store.ObeysFloor() && f.config.Store.GetHistoryBudget() == 0 {
		return errNoSpace
	}
	chosen := planned.chooseStep(f.stepEntryCount)
	started := &transfer{filler: f, offer: chosen}
	if !gap.IsOldest && chosen.afterIndex == gap.After.RaftIndex {
		started.lowerBound = gap.After
	}
	f.updateProgress(func(current *progress) { current.source, current.err = chosen.source, nil })
	err = started.run(ctx)
	if errors.Is(err, errOlderHistoryDiffers) && chosen.isAnchored {
		f.config.Logger.Warn("dropping log entries that the cluster has lost", "error", err)
		return f.config.Store.DropHistory(gap.After.RaftIndex)
	}
	if err != nil {
		f.lastSource, f.failedSource = identity.Key{}, chosen.source
		return fmt.Errorf("copy the Raft indexes %v from %s: %w", chosen.span, chosen.source.ShortString(), err)
	}
	f.lastSource = chosen.source
	if f.failedSource == chosen.source {
		f.failedSource = identity.Key{}
	}
	if planned.isBackward() {
		f.adjustStep(started.lastIndex-chosen.afterIndex, started.receivedBytes)
	}
	return nil
}

// adjustStep sizes the next backward step, after one of entryCount entries and byteCount bytes.
func (f *Filler) adjustStep(entryCount uint64, byteCount int64) {
	targetBytes := max(1, min(maxStepBytes, f.config.Store.GetHistoryBudget()))
	entryBytes := max(1, uint64(byteCount)/entryCount)
	f.stepEntryCount = min(uint64(targetBytes)/entryBytes+1, maxStepGrowth*f.stepEntryCount)
}

// queryGapRanges asks the preferred source about gap, and all voters unless that one is ideal.
// Above the floor, it asks the followers if the voters lack the gap.
func (f *Filler) queryGapRanges(ctx context.Context, gap store.Gap) (*plan, error) {
	t, members := f.config.Transport, f.config.Store.Members()
	self := members.FindByKey(t.Self())
	if self == nil {
		return nil, errors.New("the node is not in its own member list")
	}
	planned := &plan{gap: gap, members: members, self: self, failedSource: f.failedSource}
	preferred := f.choosePreferredSource(members, self)
	if !preferred.IsZero() {
		planned.addAnswer(querySourceRanges(ctx, t, preferred, planned.getRangeQuery()))
	}
	if planned.best.isIdeal() {
		return planned, nil
	}
	var others []identity.Key
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		if voter.Key != self.Key && voter.Key != preferred {
			others = append(others, voter.Key)
		}
	}
	for reply := range queryAllSourceRanges(ctx, t, others, planned.getRangeQuery()) {
		planned.addAnswer(reply)
		if planned.best.isIdeal() {
			break
		}
	}
	if planned.best == nil && f.config.Store.ObeysFloor() && planned.isDeniedByMajority() {
		f.queryFollowerRanges(ctx, planned)
	}
	return planned, ctx.Err()
}

// choosePreferredSource returns zero on a voter with no source yet. The nearest voter then answers first.
func (f *Filler) choosePreferredSource(members *membership.List, self *membership.Member) identity.Key {
	// A voter applies its own demotion before it restarts as a follower, and has no upstream until then.
	if self.Role != membership.RoleVoter && f.config.GetUpstream != nil {
		return f.config.GetUpstream()
	}
	if source := members.FindByKey(f.lastSource); source == nil || source.Role != membership.RoleVoter {
		return identity.Key{}
	}
	return f.lastSource
}

// markUnavailable tells the readers that no source offers the gap, or returns why they must go on waiting.
func (f *Filler) markUnavailable(planned *plan) error {
	gap, result := planned.gap, planned.getVerdict()
	switch {
	case result == verdictUnknown:
		return planned.describeSilence()
	case f.config.Store.ObeysFloor() && isLostWithParent(f.config.Store, planned):
		f.config.Logger.Warn("a part of the log was lost before the succession; reads of it fail as compacted",
			"after_log_index", gap.After.LogIndex, "through_log_index", gap.Through.LogIndex)
		return recordLostRange(f.config.Store, gap)
	case f.config.Store.ObeysFloor():
		// Until the policy is settled, the leader raises the floor above such a gap.
		policy, _ := f.config.Store.GetRetentionPolicy()
		f.config.Store.SetLost(gap, policy.IsSettled)
		return planned.describeLoss()
	case result == verdictUnavailable:
		f.recheckedGaps[gap], f.recheckDelay = struct{}{}, minRecheckDelay
	}
	if !gap.IsOldest {
		f.config.Logger.Warn("no peer offers a part of the log; reads of it fail as compacted",
			"after_log_index", gap.After.LogIndex, "through_log_index", gap.Through.LogIndex)
	}
	if planned.isExpired() {
		f.config.Store.MarkExpired(gap)
	} else {
		f.config.Store.MarkUnavailable(gap.After.RaftIndex, gap.Through.RaftIndex)
	}
	return nil
}

// recheckGaps reopens the unavailable gaps if a voter that has returned offers one.
func (f *Filler) recheckGaps(ctx context.Context) {
	f.recheckDelay = min(2*f.recheckDelay, maxRecheckDelay)
	if !f.config.IsCurrent() {
		return
	}
	for _, gap := range slices.Collect(maps.Keys(f.recheckedGaps)) {
		planned, err := f.queryGapRanges(ctx, gap)
		switch {
		case err != nil:
		case planned.best != nil:
			clear(f.recheckedGaps)
			f.config.Store.ClearUnavailable()
			return
		case planned.getVerdict() == verdictPermanent:
			delete(f.recheckedGaps, gap)
		}
	}
}
