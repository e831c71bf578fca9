package undo

import (
	"fmt"
	"time"

	"github.com/delvane/peerlog/client"
)

// maxClockSkew is how far the time of an earlier leader may be ahead of the current leader's.
const maxClockSkew = time.Minute

// timeChecker verifies that a selection by time is one range of log indexes. Times ascend only while the leaders'
// clocks are right. After a step, no time shows whether the changes before it or those after it are the recent ones.
type timeChecker struct {
	since time.Time
	now   time.Time
	// lastMisdated is the last change whose time is before since or after now, or has a ModIndex of 0.
	lastMisdated client.Event
}

// addChange takes each change from the first one that is not before since.
func (t *timeChecker) addChange(event *client.Event) {
	if t.since.IsZero() || event.Time.IsZero() {
		return
	}
	isEarly := event.Time.UnixMilli() < t.since.UnixMilli()
	isInFuture := !t.now.IsZero() && event.Time.After(t.now.Add(maxClockSkew))
	if isEarly || isInFuture {
		t.lastMisdated = client.Event{KeyValue: client.KeyValue{ModIndex: event.ModIndex}, Time: event.Time}
	}
}

func (t *timeChecker) check(firstIndex uint64) error {
	logIndex := t.lastMisdated.ModIndex
	if logIndex == 0 {
		return nil
	}
	return fmt.Errorf("a leader's clock has stepped, so the time selects no single range of the log: it starts at "+
		"log index %d, but log index %d has the time %s; find the writes with log read, and pass --from-index, "+
		"such as %d for those after the step", firstIndex, logIndex, t.lastMisdated.Time.Format(time.RFC3339), logIndex+1)
}
