package leaffilter

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const slowReadDuration = 10 * time.Millisecond

// newSlowRoutedLog returns a log of entryCount writes to truck/0/, of which the router has seen the first.
// Each read of the log returns one entry, and takes slowReadDuration.
func newSlowRoutedLog(t *testing.T, entryCount int) *routedLog {
	l := newRoutedLog(t, 0, membership.Prefixes{"truck/0/"})
	for index := range entryCount {
		batch := &record.Batch{BaseLogIndex: l.logIndex}
		l.addPut(batch, fmt.Sprint("truck/0/", index), 1)
		l.appendBatch(batch)
	}
	l.router.readLog = func(from, _ uint64, _ int) ([]wal.Entry, error) {
		time.Sleep(slowReadDuration)
		return l.entries[from-1 : from], nil
	}
	l.router.Advance(0)
	l.router.Advance(1)
	return l
}

func TestRoutedEntriesAreAvailableWhileTheRouterReadsTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, prefixes := newSlowRoutedLog(t, 2), membership.Prefixes{"truck/0/"}.BuildIndex()
		var passes sync.WaitGroup
		defer passes.Wait()
		passes.Go(func() { l.router.Advance(2) })
		synctest.Wait()

		startTime := time.Now()
		removeListener := l.router.AddListener(prefixes, make(chan struct{}, 1))
		defer removeListener()
		l.router.Advance(1)
		run, isRouted := l.router.FindRun(prefixes, 0)
		require.Zero(t, time.Since(startTime))
		require.True(t, isRouted)
		require.EqualValues(t, 1, run.From)
	})
}
