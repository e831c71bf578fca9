package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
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

func TestBacklogDoesNotReturnToAnIdleSourceThatWasSlower(t *testing.T) {
	now, receivedBytes := time.Unix(1000, 0), int64(0)
	fast, slow := &source{getReceivedBytes: func() int64 { return receivedBytes }}, &source{rate: 1000, rateTime: now}
	fast.announced.load, slow.announced = 2, announcement{raftIndex: 200, clusterTime: time.Minute}
	selector := &sourceSelector{selected: fast}
	for window := range 2 { // before the first rate of fast, and while that rate still grows
		require.Same(t, fast, selector.chooseBacklogSourceLocked(store.Position{}, []*source{slow}, now), window)
		now, receivedBytes = now.Add(rateWindow), receivedBytes+1<<20
	}
}
