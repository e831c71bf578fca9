package rpc

import (
	"context"
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/format/protocol"
)

var errStartFound = errors.New("a voter has the start of the watch")

// explainGap returns the error of a watch that must stay on a node, which lacks its next log index and has sent
// refusal. A consumer that is told CodeCompacted skips the range, so only a search among the voters may conclude that.
func (w *watch) explainGap(ctx context.Context, refusal error) error {
	if w.request.EndsAtOfflineGap { // the caller reads the node's own log, also offline
		return refusal
	}
	probe := &watch{
		client:  w.client,
		route:   route{isOnVoter: true, isLocal: true},
		request: w.request,
		send:    func(*protocol.WatchResponse) error { return errStartFound },
	}
	defer probe.chunks.Clear()
	probeErr := probe.run(ctx)
	if protocol.GetCode(probeErr) == protocol.CodeCompacted {
		return selectLowerCompaction(probeErr, refusal)
	}
	cause := "a voter has the part before it"
	if !errors.Is(probeErr, errStartFound) {
		cause = fmt.Sprintf("the voters have not told whether they have the part before it: %v", probeErr)
	}
	availableIndex := protocol.ConvertError(refusal, 0).Index
	err := protocol.Errorf(protocol.CodeUnavailable,
		"the node's log continues only at index %d, and %s", availableIndex, cause)
	err.Index = availableIndex
	return err
}
