package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckSetReads(t *testing.T) {
	writes := []SetState{
		{Items: []string{"b", "a"}, Interval: Interval{Start: 1, End: 2}},
		{Items: []string{"c", "d"}, Interval: Interval{Start: 10, End: 20}},
		{Items: []string{"e"}, Interval: Interval{Start: 30}},
	}
	for name, test := range map[string]struct {
		items         []string
		interval      Interval
		expectedCount int
	}{
		"old state during a write":    {[]string{"a", "b", "untracked"}, Interval{Start: 11, End: 12}, 0},
		"new state during a write":    {[]string{"c", "d"}, Interval{Start: 11, End: 12}, 0},
		"before an unanswered write":  {[]string{"c", "d"}, Interval{Start: 40, End: 41}, 0},
		"after an unanswered write":   {[]string{"e"}, Interval{Start: 40, End: 41}, 0},
		"halves of two states":        {[]string{"a", "d"}, Interval{Start: 11, End: 12}, 1},
		"neither state":               {nil, Interval{Start: 11, End: 12}, 1},
		"stale state":                 {[]string{"a", "b"}, Interval{Start: 21, End: 22}, 1},
		"state before its write call": {[]string{"c", "d"}, Interval{Start: 3, End: 9}, 1},
	} {
		set := &SetHistory{Writes: writes, Reads: []SetState{{Items: test.items, Interval: test.interval}}}
		require.Len(t, CheckSetReads(set), test.expectedCount, name)
	}
}

func TestCheckLockOutcomes(t *testing.T) {
	for outcome, expectedCount := range map[LockOutcome]int{
		{Outcome: NotApplied, Return: 5}:                                0,
		{Outcome: NotApplied, Return: 5, KeySeen: 4}:                    0,
		{Outcome: NotApplied, Return: 5, KeySeen: 5}:                    1,
		{Outcome: Unknown, Return: 5, KeySeen: 6}:                       0,
		{Outcome: Acknowledged, IsRelease: true, Return: 5, KeySeen: 6}: 1,
		{Outcome: Unknown, IsRelease: true, Return: 5, KeySeen: 6}:      0,
	} {
		require.Len(t, CheckLockOutcomes([]*LockOutcome{&outcome}), expectedCount, "%+v", outcome)
	}
}

func TestCheckRestoredLeases(t *testing.T) {
	keys := []string{"a", "b"}
	require.Empty(t, CheckRestoredLeases([]*RestoredLease{{Keys: keys, IsRenewed: true, FoundKeys: keys}, {Keys: keys}}))
	require.Len(t, CheckRestoredLeases([]*RestoredLease{{Keys: keys, IsRenewed: true, FoundKeys: keys[1:]}}), 1)
	require.Len(t, CheckRestoredLeases([]*RestoredLease{{Keys: keys, FoundKeys: keys[1:]}}), 1)
}
