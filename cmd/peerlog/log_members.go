package main

import (
	"context"
	"errors"
	"slices"

	"github.com/delvane/peerlog/client"
)

// The part of the log that a restore has kept serves only watches of appended events. Such a watch has either
// the member changes or the other events, so a read of the whole log merges two of them.

// listMemberChanges returns the member changes from startIndex through endIndex, or up to the first gap.
// It returns none if the client or its node may not read them.
func (p *eventPrinter) listMemberChanges(ctx context.Context, startIndex, endIndex uint64) ([]client.Event, error) {
	options := p.addOfflineOption(client.FromIndex(startIndex), client.ThroughIndex(endIndex), client.OnlyMemberChanges())
	var changes []client.Event
	for batch, err := range p.in.client.WatchBatches(ctx, p.keys, options...) {
		_, isGap := p.getResumeIndex(err, startIndex)
		isRefused := slices.ContainsFunc(memberWatchRefusals, func(cause error) bool { return errors.Is(err, cause) })
		isUnconfirmedDenial := p.in.isLocal && errors.Is(err, client.ErrUnavailable) // as an offline node reports it
		if isGap || isRefused || isUnconfirmedDenial {
			break
		}
		if err != nil {
			return nil, err
		}
		changes = append(changes, slices.DeleteFunc(batch.Events, p.isAfterEndTime)...)
	}
	return changes, nil
}

var memberWatchRefusals = []error{client.ErrPermissionDenied, client.ErrNotHeld}

// printMemberChangesBefore prints those of p.memberChanges whose log index is below logIndex.
func (p *eventPrinter) printMemberChangesBefore(logIndex uint64) {
	for len(p.memberChanges) > 0 && p.memberChanges[0].ModIndex < logIndex && !p.hasReachedLimit() {
		printEvent(p.in, p.memberChanges[0])
		p.printedCount++
		p.nextIndex = max(p.nextIndex, p.memberChanges[0].ModIndex+1)
		p.memberChanges = p.memberChanges[1:]
		_ = p.in.Flush() // before a note on standard error; the command's last flush returns the error
	}
}
