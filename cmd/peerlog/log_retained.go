package main

import (
	"context"
	"errors"

	"github.com/delvane/peerlog/client"
)

// printRetained prints everything that the log still has, and says on standard error where that starts.
//
// Before the first complete log index there may be appended events alone, which a restore kept, with gaps
// between them. After it, a gap is an error, which is returned once the rest of the log is printed.
func (p *eventPrinter) printRetained(ctx context.Context, isEventsOnly bool) error {
	endIndex := p.flags.throughIndex
	if isEventsOnly {
		return p.printRetainedEvents(ctx, 1, endIndex)
	}
	var gapErrors error
	for startIndex := uint64(1); startIndex <= endIndex; {
		if startIndex > 1 && gapErrors == nil {
			p.onStart = func() { p.printNote("the log starts at index %d; earlier changes are not retained", startIndex) }
		}
		err := p.printRange(ctx, startIndex, endIndex, client.WithAppended())
		availableIndex, isMissing := getAvailableIndex(err, p.nextIndex)
		if !isMissing {
			return errors.Join(gapErrors, err)
		}
		if p.nextIndex > startIndex {
			gapErrors, startIndex = errors.Join(gapErrors, err), p.nextIndex
		}
		p.onStart = nil
		if err := p.printRetainedEvents(ctx, startIndex, min(availableIndex-1, endIndex)); err != nil {
			return errors.Join(gapErrors, err)
		}
		if startIndex = availableIndex; startIndex > endIndex && gapErrors == nil {
			p.printNote("the log starts at index %d; earlier changes are not retained", startIndex)
		}
	}
	return gapErrors
}

// printRetainedEvents prints the appended events in [startIndex, endIndex], and names each gap between them.
func (p *eventPrinter) printRetainedEvents(ctx context.Context, startIndex, endIndex uint64) error {
	for startIndex <= endIndex {
		err := p.printRange(ctx, startIndex, endIndex, client.OnlyAppended())
		availableIndex, isMissing := getAvailableIndex(err, p.nextIndex)
		if !isMissing {
			return err
		}
		// The caller names a missing range that reaches from its start to its end.
		isWholeRange := p.nextIndex == startIndex && availableIndex > endIndex
		if !isWholeRange || endIndex == p.flags.throughIndex {
			p.printNote("the events of log indexes %d to %d are not retained", p.nextIndex, availableIndex-1)
		}
		startIndex = availableIndex
	}
	return nil
}

// getAvailableIndex returns the next available log index, if err says that the log lacks missingIndex.
func getAvailableIndex(err error, missingIndex uint64) (availableIndex uint64, isMissing bool) {
	typed, ok := errors.AsType[*client.Error](err)
	if !ok || !errors.Is(err, client.ErrCompacted) || typed.OldestIndex <= missingIndex {
		return 0, false
	}
	return typed.OldestIndex, true
}
