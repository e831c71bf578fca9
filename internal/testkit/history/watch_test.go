package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listCheckNames(violations []Violation) (names []string) {
	for _, violation := range violations {
		names = append(names, violation.Check)
	}
	return names
}

func TestCheckWatches(t *testing.T) {
	newWrite := func(key string, writeID uint64, outcome Outcome, logIndex uint64) Operation {
		return Operation{Request: Request{Kind: Put, Key: key, WriteID: writeID}, Result: Result{Outcome: outcome, LogIndex: logIndex}}
	}
	newEvent := func(key string, writeID, logIndex uint64) Event {
		return Event{Key: key, Version: Version{WriteID: writeID, ModIndex: logIndex}}
	}
	operations := []Operation{newWrite("a", 1, Acknowledged, 2), newWrite("b", 2, Acknowledged, 3), newWrite("a", 3, Unknown, 0), newWrite("a", 4, NotApplied, 0)}
	first, second, unknown := newEvent("a", 1, 2), newEvent("b", 2, 3), newEvent("a", 3, 4)
	newWatch := func(prefix string, startIndex, lastIndex uint64, events ...Event) *Watch {
		return &Watch{Prefix: prefix, StartIndex: startIndex, LastIndex: lastIndex, Events: events}
	}
	for name, test := range map[string]struct {
		watches  []*Watch
		expected []string
	}{
		"complete":                 {[]*Watch{newWatch("", 1, 4, first, second, unknown), newWatch("a", 2, 4, unknown), newWatch("a", 1, 3, first)}, nil},
		"acknowledged write":       {[]*Watch{newWatch("a", 1, 2)}, []string{CheckWatch}},
		"event of another watch":   {[]*Watch{newWatch("a", 3, 4, unknown), newWatch("a", 1, 4, first)}, []string{CheckWatch}},
		"log index with no event":  {[]*Watch{newWatch("", 3, 5, newEvent("c", 0, 5))}, []string{CheckWatch}},
		"duplicate":                {[]*Watch{newWatch("a", 1, 2, first, first)}, []string{CheckWatch}},
		"value of another write":   {[]*Watch{newWatch("a", 1, 2, newEvent("a", 3, 2))}, []string{CheckWatch}},
		"value that nobody wrote":  {[]*Watch{newWatch("a", 3, 4, newEvent("a", 9, 4))}, []string{CheckWatch}},
		"refused write":            {[]*Watch{newWatch("a", 3, 4, newEvent("a", 4, 4))}, []string{CheckNotApplied}},
		"one write at two indexes": {[]*Watch{newWatch("a", 3, 5, unknown, newEvent("a", 3, 5))}, []string{CheckAtMostOnce}},
	} {
		require.Equal(t, test.expected, listCheckNames(CheckWatches(operations, test.watches)), name)
	}

	watch := newWatch("a", 1, 1)
	require.NoError(t, watch.AddBatch([]Event{first}, 4))
	require.Error(t, watch.AddBatch([]Event{unknown}, 4), "an event at or below the reported progress")
	require.Error(t, watch.AddBatch([]Event{newEvent("a", 0, 6), newEvent("a", 0, 5)}, 6), "events out of order")
	require.Error(t, watch.AddBatch([]Event{newEvent("b", 0, 7)}, 7), "a key outside the prefix")
}

func TestCheckStaleness(t *testing.T) {
	for maxStaleness, expected := range map[time.Duration][]string{5: {CheckStaleness}, 15: nil} {
		operations := []Operation{
			{Request: Request{Kind: Put, Key: "a", WriteID: 1}, Result: Result{Outcome: Acknowledged, LogIndex: 2}, Call: 1, Return: 10},
			{Request: Request{Kind: LocalRead, Key: "a", MaxStaleness: maxStaleness}, Result: Result{Outcome: Acknowledged, LogIndex: 1}, Call: 20, Return: 21},
		}
		require.Equal(t, expected, listCheckNames(Check(operations, time.Minute)))
	}
}
