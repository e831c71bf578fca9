package undo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestSelectionByTimeMustBeOneRangeOfTheLog(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)
	for name, testCase := range map[string]struct {
		offsets       []time.Duration // of the changes from log index 10 on
		expectedError string
	}{
		"right clocks":      {offsets: []time.Duration{-9 * time.Minute, -time.Minute, 0}},
		"a small step back": {offsets: []time.Duration{-time.Minute, -2 * time.Minute, 30 * time.Second}},
		"a clock was ahead": {offsets: []time.Duration{27 * day, -2 * day, -2 * day, 0}, expectedError: "such as 13 "},
		"only a future one": {offsets: []time.Duration{27 * day}, expectedError: "such as 11 "},
		"a clock is behind": {offsets: []time.Duration{-time.Minute, -time.Hour}, expectedError: "such as 12 "},
	} {
		checker := timeChecker{since: now.Add(-10 * time.Minute), now: now}
		for index, offset := range testCase.offsets {
			checker.addChange(&client.Event{KeyValue: client.KeyValue{ModIndex: 10 + uint64(index)}, Time: now.Add(offset)})
		}
		if testCase.expectedError == "" {
			require.NoError(t, checker.check(10), name)
		} else {
			require.ErrorContains(t, checker.check(10), testCase.expectedError, name)
		}
	}
}
