package explorer

import (
	"fmt"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

type delayedEnvelope struct {
	coretest.Envelope
	arrivalTick int
}

func (w *world) setCuts(first, second voterSet, isCut bool) {
	for _, a := range w.listVoters(first) {
		for _, b := range w.listVoters(second &^ newVoterSet(a.ID)) {
			w.Cuts[[2]int{min(a.ID, b.ID), max(a.ID, b.ID)}] = isCut
		}
	}
}

func (w *world) connect(set voterSet) {
	clear(w.Cuts)
	w.setCuts(^set, w.getEveryVoter(), true)
	w.endMessageFaults(w.getEveryVoter())
}

// endMessageFaults repairs the network interfaces of set, and ends every filter on the content of messages.
func (w *world) endMessageFaults(set voterSet) {
	w.deaf &^= set
	w.mute &^= set
	w.withoutData &^= set
	w.withFakeExits &^= set
	w.withoutCommits, w.withoutAcks, w.withoutAppends = 0, 0, 0
}

func (w *world) hasExitEvidence(from, to *coretest.Voter) bool {
	isCut := w.Cuts[[2]int{min(from.ID, to.ID), max(from.ID, to.ID)}]
	return w.withFakeExits.has(from.ID) || w.withExits.has(from.ID) && to.Process == nil && !isCut
}

func (w *world) filterMessage(envelope coretest.Envelope) bool {
	sender, recipient := envelope.From, envelope.To
	usesDataLane := envelope.Message.Kind == core.KindAppend || envelope.Message.Kind == core.KindLaneProbe
	w.settleMessageCount++
	switch {
	case w.settleMessageCount > maxSettleMessages:
		w.fail("message loop: %d messages within one tick, such as %v", maxSettleMessages, envelope.Message)
		return false
	case w.deaf.has(recipient.ID), w.mute.has(sender.ID):
		return false
	case usesDataLane && (w.withoutData.has(sender.ID) || w.withoutData.has(recipient.ID)):
		return false
	case w.withoutCommits.has(recipient.ID) && envelope.Message.Commit > recipient.GetApplied().Index:
		return false
	case w.withoutAcks.has(recipient.ID) && envelope.Message.Kind == core.KindAppendResponse:
		return false
	case w.withoutAppends.has(recipient.ID) && envelope.Message.Kind == core.KindAppend:
		return false
	case w.delayPercent > 0 && w.random.IntN(100) < w.delayPercent:
		// Most delays are short, and one message in eight is lost.
		delay := 1 + w.random.IntN(1+w.random.IntN(maxDelayTicks))
		if w.random.IntN(8) > 0 {
			w.delayed = append(w.delayed, delayedEnvelope{Envelope: envelope, arrivalTick: w.now + delay})
		}
		return false
	}
	w.logMessage(envelope)
	return true
}

func (w *world) logMessage(envelope coretest.Envelope) {
	if w.messageLog != nil {
		fmt.Fprintf(w.messageLog, "    tick %d: %v\n", w.now, envelope.Message)
	}
}
