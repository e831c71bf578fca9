package watch

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// blockedFlow has no credit until it is closed.
type blockedFlow chan struct{}

func (f blockedFlow) WaitForCredit(_ int, deadline time.Time) bool {
	var timeout <-chan time.Time
	if !deadline.IsZero() {
		timeout = time.After(time.Until(deadline))
	}
	select {
	case <-f:
		return true
	case <-timeout:
		return false
	}
}

func TestReceiversWithoutCreditHoldNoMemoryAndLoseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicaWithMemory(t, 4<<20)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		request := &protocol.WatchRequest{KeyRange: allKeys}
		flow := make(blockedFlow)
		var blocked []*receiver
		for range 50 {
			added, _ := r.startWatch(WithFlowControl(ctx, flow), request)
			blocked = append(blocked, added)
		}
		live, _ := r.startWatch(ctx, request)
		for range 10 {
			r.commit(newChanges(record.KindPut, 100, strings.Repeat("v", 1000)))
			require.Len(t, live.collect(r.Position().LogIndex), 100)
		}
		time.Sleep(time.Minute)
		require.Zero(t, r.hub.memory.GetUsage().Used)

		close(flow)
		results := make(chan []protocol.WatchEvent)
		for _, watcher := range blocked {
			go func() { results <- watcher.collect(r.Position().LogIndex) }()
		}
		for range blocked {
			require.Equal(t, r.listExpected(request), <-results)
		}
	})
}
