package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// errLogGrew means that a range which was refused has become available with its puts and deletes.
var errLogGrew = errors.New("an older part of the log became available during the read; repeat the command")

// sourceCheckTimeout ends a watch on one node, which would wait forever if that node stops after accepting it.
const sourceCheckTimeout = 2 * time.Minute

// logGap is the missing range at which a watch has ended.
type logGap struct {
	cause          error
	availableIndex uint64 // the first log index after it
	// isAfterStart is set if a complete log index precedes it, which makes it an error.
	isAfterStart bool
	// isUnchecked is set if a voter is silent or the node is offline, so that the cluster may still have the range.
	// That is an error too.
	isUnchecked bool
}

// printRetained prints everything that the log still has, and says on standard error where that starts.
//
// Before the first complete log index there may be appended events alone, which a restore kept, with gaps
// between them. After it, a gap is an error, which is returned once the rest of the log is printed.
func (p *eventPrinter) printRetained(ctx context.Context, isEventsOnly bool) error {
	endIndex := p.flags.throughIndex
	if isEventsOnly {
		gapErrors, err := p.printRetainedEvents(ctx, 1, endIndex, nil)
		return errors.Join(gapErrors, err)
	}
	// A voter with a longer log may return between two watches, and its events alone would be parts of transactions.
	// Only the sender of the events is asked: a search among the voters also ends as compacted if it is unreachable.
	var source client.PublicKey
	ctx = rpc.WithWatchSource(ctx, &source)
	checkIncomplete := func(logIndex uint64) error {
		sourceCtx, cancel := context.WithTimeout(rpc.WithWatchNode(ctx, source), sourceCheckTimeout)
		defer cancel()
		isComplete, err := p.hasCompleteIndex(sourceCtx, logIndex)
		if isComplete {
			return errLogGrew
		}
		return err
	}
	var gapErrors error
	var restartIndex uint64
	for startIndex := uint64(1); startIndex <= endIndex; {
		gap, err := p.printUntilGap(ctx, startIndex, endIndex, false)
		if gap.cause == nil {
			return errors.Join(gapErrors, err)
		}
		// After an earlier gap, retention may have dropped the start of this watch too.
		if gap.isAfterStart || gap.isUnchecked || gapErrors != nil {
			gapErrors = errors.Join(gapErrors, gap.cause)
			p.reportStart()
		}
		p.onStart = nil
		p.mergesMemberChanges = p.hasNoPrefix
		eventGapErrors, err := p.printRetainedEvents(ctx, p.nextIndex, min(gap.availableIndex-1, endIndex), checkIncomplete)
		p.mergesMemberChanges = false
		if gapErrors == nil {
			gapErrors = eventGapErrors
		}
		if errors.Is(err, errLogGrew) && p.nextIndex > restartIndex {
			startIndex, restartIndex = p.nextIndex, p.nextIndex
			continue
		}
		if err != nil {
			return errors.Join(gapErrors, err)
		}
		if startIndex = gap.availableIndex; gapErrors == nil {
			p.onStart = func() {
				p.printNote("the log starts at index %d; earlier changes are not retained", gap.availableIndex)
			}
		}
	}
	p.reportStart()
	return gapErrors
}

// printRetainedEvents prints the appended events in [startIndex, endIndex], and names each gap between them.
// gapErrors has the gaps after the start of the log. checkFirstEvent, which may be nil, applies to each watch.
func (p *eventPrinter) printRetainedEvents(
	ctx context.Context, startIndex, endIndex uint64, checkFirstEvent func(logIndex uint64) error,
) (gapErrors, err error) {
	for startIndex <= endIndex {
		p.checkFirstEvent = checkFirstEvent
		gap, err := p.printUntilGap(ctx, startIndex, endIndex, true)
		p.checkFirstEvent = nil
		if errors.Is(err, errLogGrew) {
			p.nextIndex = startIndex // the watch has printed nothing, but may have passed puts and deletes
		}
		if gap.cause == nil {
			return gapErrors, err
		}
		if gap.isAfterStart || gap.isUnchecked {
			gapErrors = errors.Join(gapErrors, gap.cause)
		}
		// The caller names a missing range that reaches from its start to its end.
		isWholeRange := p.nextIndex == startIndex && gap.availableIndex > endIndex
		if !gap.isUnchecked && (!isWholeRange || endIndex == p.flags.throughIndex) {
			p.printNote("the events of log indexes %d to %d are not retained", p.nextIndex, gap.availableIndex-1)
		}
		startIndex = gap.availableIndex
	}
	return gapErrors, nil
}

// printUntilGap prints [startIndex, endIndex] up to its first gap, which then starts at p.nextIndex.
// The gap is zero if there is none, or with an error.
func (p *eventPrinter) printUntilGap(
	ctx context.Context, startIndex, endIndex uint64, isEventsOnly bool,
) (logGap, error) {
	kinds := kindFlag{isEventsOnly: isEventsOnly}
	err := p.printRange(ctx, startIndex, endIndex, p.addOfflineOption(kinds.getOption())...)
	availableIndex, isMissing := p.getResumeIndex(err, p.nextIndex)
	if isMissing {
		p.printMemberChangesBefore(availableIndex)
	} else if err == nil {
		p.printMemberChangesBefore(endIndex + 1)
	}
	p.memberChanges = nil
	if !isMissing {
		return logGap{}, err
	}
	hasWaited := p.stalledCount > 1 // the confirmation counts as one
	gap := logGap{
		cause: err, availableIndex: availableIndex, isAfterStart: p.nextIndex > startIndex,
		isUnchecked: errors.Is(err, client.ErrUnavailable) || (hasWaited && p.isOffline),
	}
	if gap.isUnchecked {
		if p.in.isLocal || !errors.Is(err, client.ErrUnavailable) { // otherwise err tells which voters are silent
			gap.cause = fmt.Errorf("cannot check the range before log index %d: the node lacks it, and is offline",
				availableIndex)
		}
		return gap, nil
	}
	if gap.isAfterStart && isEventsOnly {
		if gap.isAfterStart, err = p.hasCompleteIndex(ctx, p.nextIndex-1); err != nil {
			return logGap{}, err
		}
	}
	if !p.isConfirmed || hasWaited {
		return gap, nil
	}
	// A watch reports no progress between its last event and the gap, so a binary search finds where that starts.
	lowIndex := max(p.nextIndex, record.InitialLogIndex+1)
	for logIndex, highIndex := lowIndex, availableIndex-1; lowIndex < highIndex; logIndex = (lowIndex + highIndex) / 2 {
		switch isComplete, err := p.hasCompleteIndex(ctx, logIndex); {
		case err != nil:
			return logGap{}, err
		case isComplete:
			lowIndex, p.nextIndex, gap.isAfterStart = logIndex+1, logIndex+1, true
		default:
			highIndex = logIndex
		}
	}
	return gap, nil
}

// hasCompleteIndex reports whether the log has logIndex with its puts and deletes.
func (p *eventPrinter) hasCompleteIndex(ctx context.Context, logIndex uint64) (bool, error) {
	options := p.addOfflineOption(client.FromIndex(logIndex), client.ThroughIndex(logIndex), client.WithPartialBatches())
	keys := p.keys
	if p.flags.isForMembers { // the empty topic needs no read grant
		keys, options = client.Key(""), append(options, client.WithAppended(), client.WithMemberChanges())
	}
	for _, err := range p.in.client.WatchBatches(ctx, keys, options...) {
		if _, isMissing := p.getResumeIndex(err, logIndex); isMissing {
			return false, nil
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

// addOfflineOption keeps a local read from waiting for a range that an offline node cannot copy.
func (p *eventPrinter) addOfflineOption(options ...client.WatchOption) []client.WatchOption {
	if p.in.isLocal {
		return append(options, client.EndAtOfflineGap())
	}
	return options
}

// getResumeIndex is getAvailableIndex, except that it also continues if a voter that may have the range is silent.
func (p *eventPrinter) getResumeIndex(err error, missingIndex uint64) (availableIndex uint64, isMissing bool) {
	if typed, ok := errors.AsType[*client.Error](err); ok && errors.Is(err, client.ErrUnavailable) {
		return typed.OldestIndex, typed.OldestIndex > missingIndex
	}
	return getAvailableIndex(err, missingIndex)
}

// getAvailableIndex returns the next available log index, if err says that the log lacks missingIndex.
func getAvailableIndex(err error, missingIndex uint64) (availableIndex uint64, isMissing bool) {
	typed, ok := errors.AsType[*client.Error](err)
	if !ok || !errors.Is(err, client.ErrCompacted) || typed.OldestIndex <= missingIndex {
		return 0, false
	}
	return typed.OldestIndex, true
}
