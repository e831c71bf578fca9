package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

var (
	errEventFound     = errors.New("a voter has an event within the gap")
	errReadFromVoters = errors.New("the watch may read the gap from the voters")
)

// skipEmptyGap follows refusal, the CodeCompacted of a node that the watch must not leave. A consumer that gets that
// code skips the range, so only a search among the voters may conclude it. If they have the range, and it has no event
// for the watch, skipEmptyGap moves the start past it and returns nil. If it has one, and WithGapsFromVoters
// applies to node, the error is errReadFromVoters.
//
// The gap may begin anywhere after the watch's start, so the voters' confirmation of that start would prove nothing.
func (w *watch) skipEmptyGap(ctx context.Context, node identity.Key, refusal error) error {
	availableIndex := protocol.ConvertError(refusal, 0).Index
	hasNoGap := availableIndex <= max(w.request.StartIndex, 1) // the node's history has ended
	if hasNoGap || w.request.EndsAtOfflineGap {
		return refusal
	}
	probe := &watch{client: w.client, route: route{isOnVoter: true, isLocal: true}, request: w.request, send: findEvent}
	probe.request.EndIndex = min(availableIndex-1, cmp.Or(w.request.EndIndex, availableIndex))
	probe.request.AllowsPartial, probe.request.PreviousValue = true, false
	probeErr := probe.run(ctx)
	cause := fmt.Sprintf("the voters have not told whether they have the part before it: %v", probeErr)
	switch {
	case probeErr == nil:
		w.request.StartIndex = probe.request.EndIndex + 1
		return nil
	case protocol.GetCode(probeErr) == protocol.CodeCompacted:
		return selectLowerCompaction(probeErr, refusal)
	case errors.Is(probeErr, errEventFound) && w.mayReadGapFromVoters(node):
		w.onGap(availableIndex)
		return errReadFromVoters
	case errors.Is(probeErr, errEventFound):
		cause = "a voter has the part before it"
	}
	err := protocol.Errorf(protocol.CodeUnavailable,
		"the node's log continues only at index %d, and %s", availableIndex, cause)
	err.Index = availableIndex
	return err
}

// mayReadGapFromVoters excludes a voter, because a read from one voter is how an operator checks its log.
func (w *watch) mayReadGapFromVoters(node identity.Key) bool {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	return w.onGap != nil && !w.client.directory.isVoter(node)
}

func findEvent(response *protocol.WatchResponse) error {
	if len(response.Events) > 0 {
		return errEventFound
	}
	return nil
}
