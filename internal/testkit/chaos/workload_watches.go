package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/history"
)

const (
	watchProgressInterval = 250 * time.Millisecond
	// sampledPrefix holds about 5% of the load's writes.
	sampledPrefix = RecordedPrefix + "3"
)

// watcher follows one prefix until the scenario returns. It resumes after its last
// index whenever a stream ends, and starts a new history.Watch after a compaction.
type watcher struct {
	name string
	// node is the only node that serves the watcher, or nil.
	node *Node
	// readLock stops the reading of responses while another goroutine holds it.
	readLock                   sync.Mutex
	lastIndex, compactionCount atomic.Uint64
}

// startWatcher draws one of frontEnds for each stream.
func (w *workloads) startWatcher(prefix string, n *Node, frontEnds ...frontEnd) *watcher {
	started := &watcher{name: fmt.Sprintf("watcher %d (%v)", len(w.watchers), frontEnds[0]), node: n}
	w.watchers = append(w.watchers, started)
	var current *history.Watch
	w.startWorker(retryInterval, func(ctx context.Context, random *rand.Rand) {
		f, fromIndex := drawItem(random, frontEnds), uint64(0)
		if current != nil {
			fromIndex = current.LastIndex + 1
		}
		err := f.watch(ctx, prefix, fromIndex, func(events []history.Event, lastIndex uint64) {
			started.readLock.Lock()
			defer started.readLock.Unlock()
			if current == nil {
				current = &history.Watch{Name: started.name, Prefix: prefix, StartIndex: lastIndex, LastIndex: lastIndex}
				_, current.IncludesAppended = f.(*nativeFrontEnd)
				w.recordMutex.Lock()
				w.watches = append(w.watches, current)
				w.recordMutex.Unlock()
			}
			w.recordMutex.Lock()
			err := current.AddBatch(events, lastIndex)
			w.recordMutex.Unlock()
			if err != nil {
				w.Failf(history.CheckWatch, "%v", err)
			}
			started.lastIndex.Store(current.LastIndex)
			w.addFrontEndCount(f, "watch_events", len(events))
		})
		if errors.Is(err, errSilentWatchEnd) {
			w.Failf(history.CheckWatch, "%s: %v", started.name, err)
		} else if isMissingRange(err, n != nil) {
			current = nil
			started.compactionCount.Add(1)
			w.addFrontEndCount(f, "watch_compactions", 1)
		}
	})
	return started
}

// isMissingRange reports whether the cluster, or the only node that the watch may use, lacks its next log index.
func isMissingRange(err error, isBoundToNode bool) bool {
	typed, isTyped := errors.AsType[*client.Error](err)
	return errors.Is(err, client.ErrCompacted) || isBoundToNode && isTyped && typed.OldestIndex != 0
}

// startWatches watches every replica through both front ends. One more Go client
// follows the whole log on any node, and one more etcd client changes nodes.
// It needs a cluster that was configured with grantGroupPrefix.
func (w *workloads) startWatches() (roaming *nativeFrontEnd) {
	w.requireCounts("watch_events")
	for _, n := range w.replicas {
		for _, f := range []frontEnd{w.native[n], w.etcd[n]} {
			prefix := sampledPrefix
			if n.Role == membership.RoleLeaf {
				prefix = n.GetReadPrefixes()[0]
			}
			w.startWatcher(prefix, n, f)
			if n.Role != membership.RoleVoter {
				w.startWatcher(groupPrefix, n, f)
			}
		}
	}
	roaming = w.newNativeFrontEnd("log-reader", w.drawSite(), nil)
	w.startWatcher("", nil, roaming)
	w.startWatcher(sampledPrefix, nil, w.etcdWriters...)
	w.startWatcher(lockPrefix, nil, w.etcdWriters...)
	w.startWatcher(groupPrefix, nil, w.etcdWriters...)
	w.startWorker(watchProgressInterval, func(ctx context.Context, _ *rand.Rand) {
		_, _ = roaming.client.Append(ctx, "events/tick", nil) // the log reader must have an event at every index
	})
	w.waitForWatchers()
	return roaming
}

// waitForWatchers waits until each watcher whose node is still a member has passed a new write.
func (w *workloads) waitForWatchers() {
	logIndex, members := w.WaitForWrites(), w.GetReplicas()
	w.WaitUntil("every watcher is current", func(context.Context) error {
		for _, watcher := range w.watchers {
			if reached := watcher.lastIndex.Load(); reached < logIndex && (watcher.node == nil || slices.Contains(members, watcher.node)) {
				return fmt.Errorf("%s is at log index %d, expected %d", watcher.name, reached, logIndex)
			}
		}
		return nil
	})
}
