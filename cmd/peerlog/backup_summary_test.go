package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/backup"
)

func TestEventSummaryNamesEachGapThroughTheLogIndex(t *testing.T) {
	events := &backup.EventSummary{Count: 3, Ranges: []backup.IndexRange{{First: 2, Last: 5}, {First: 9, Last: 10}}}
	const held = "appended events: 3, log indexes 2 to 5, missing 6 to 8, log indexes 9 to 10"
	require.Equal(t, held, formatEventSummary(events, 10))
	require.Equal(t, held+", missing 11 to 20", formatEventSummary(events, 20))
}
