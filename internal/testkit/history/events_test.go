package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var sampleAppends = []Append{
	{Topic: "a", WriteID: 1, Outcome: Acknowledged, LogIndex: 10},
	{Topic: "a", WriteID: 2, Outcome: Acknowledged, LogIndex: 20},
	{Topic: "a", WriteID: 3, Outcome: Acknowledged, LogIndex: 30},
	{Topic: "a", WriteID: 4, Outcome: Unknown},
	{Topic: "a", WriteID: 5, Outcome: NotApplied},
}

// newEventRead returns a voter's read of the events with writeIDs, each at ten times its ID.
func newEventRead(refused IndexRange, writeIDs ...uint64) EventRead {
	read := EventRead{ThroughIndex: 100, Refused: []IndexRange{refused}, IsVoter: true}
	for _, writeID := range writeIDs {
		read.Events = append(read.Events, Event{Key: "a", Version: Version{WriteID: writeID, ModIndex: 10 * writeID}})
	}
	return read
}

func TestCheckEventReads(t *testing.T) {
	whole := newEventRead(IndexRange{}, 1, 2, 3)
	moved := newEventRead(IndexRange{}, 1, 2, 3)
	moved.Events[2].ModIndex++
	for name, test := range map[string]struct {
		read     EventRead
		expected string
	}{
		"whole":                       {read: whole},
		"explicit gap":                {read: newEventRead(IndexRange{First: 15, Last: 25}, 1, 3)},
		"silent gap":                  {read: newEventRead(IndexRange{First: 21, Last: 25}, 1, 3), expected: "skipped"},
		"unknown outcome on one node": {read: newEventRead(IndexRange{}, 1, 2, 3, 4), expected: "skipped"},
		"refused append":              {read: newEventRead(IndexRange{}, 1, 2, 3, 5), expected: "no client appended"},
		"repetition":                  {read: newEventRead(IndexRange{}, 1, 2, 2, 3), expected: "twice"},
		"wrong index":                 {read: moved, expected: "expected log index 30"},
	} {
		violations := CheckEventReads(sampleAppends, []EventRead{whole, test.read})
		if test.expected == "" {
			require.Empty(t, violations, name)
			continue
		}
		require.Len(t, violations, 1, name)
		require.Contains(t, violations[0].Message, test.expected, name)
	}
}

func TestFindMissingEvent(t *testing.T) {
	whole := newEventRead(IndexRange{}, 1, 2, 3)
	short := newEventRead(IndexRange{First: 1, Last: 15}, 2, 3)
	full, lateFollower, earlyFollower := short, short, short
	full.IsFull = true
	lateFollower.IsVoter, lateFollower.JoinIndex = false, 15
	earlyFollower.IsVoter, earlyFollower.JoinIndex = false, 5
	fullWithGap := newEventRead(IndexRange{First: 15, Last: 25}, 1, 3)
	fullWithGap.IsFull = true
	fullAtFloor, fullAboveFloor := full, full
	fullAtFloor.FloorIndex, fullAboveFloor.FloorIndex = new(uint64(15)), new(uint64(5))
	for name, test := range map[string]struct {
		reads     []EventRead
		isMissing bool
	}{
		"a full voter starts later":       {reads: []EventRead{whole, whole, full}},
		"a voter with room starts later":  {reads: []EventRead{whole, whole, short}, isMissing: true},
		"every voter has room and no log": {reads: []EventRead{short, short, short}, isMissing: true},
		"retention has passed the event":  {reads: []EventRead{full, full, short, earlyFollower}},
		"a follower joined later":         {reads: []EventRead{whole, lateFollower}},
		"a follower joined earlier":       {reads: []EventRead{whole, earlyFollower}, isMissing: true},
		"the floor has passed the event":  {reads: []EventRead{fullAtFloor, fullAtFloor, full}},
		"the event is above the floor":    {reads: []EventRead{fullAboveFloor, fullAboveFloor, full}, isMissing: true},
		"a full voter has a gap":          {reads: []EventRead{whole, whole, fullWithGap}, isMissing: true},
	} {
		require.Equal(t, test.isMissing, FindMissingEvent(sampleAppends, test.reads) != nil, name)
	}
}
