package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSourceIsSlowOnlyAfterTwoSlowWindows(t *testing.T) {
	var meter rateMeter
	var receivedBytes int64
	from := &source{getReceivedBytes: func() int64 { return receivedBytes }}
	now, backlog := time.Unix(1e9, 0), time.Minute
	for index, window := range []struct {
		byteCount int64
		isSlow    bool
	}{
		{byteCount: 0}, {byteCount: 1000}, {byteCount: 1000},
		{byteCount: 100}, {byteCount: 1000},
		{byteCount: 100}, {byteCount: 100, isSlow: true},
	} {
		receivedBytes += window.byteCount
		now, backlog = now.Add(rateWindow), backlog-2*rateWindow
		require.Equal(t, window.isSlow, meter.observe(from, backlog, true, now), "window %d", index)
	}
}
