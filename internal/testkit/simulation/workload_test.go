package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/chaos"
	"github.com/delvane/peerlog/internal/testkit/history"
)

// groupPrefix sorts first, so a snapshot scans it early and needs its log tail for the deletes.
const groupPrefix = "assignment/"

// workload runs closed-loop clients. Their rates are low, because the cost of a seed is that of its messages.
type workload struct {
	*cluster
	random  *rand.Rand
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	// watchIndexes holds the log index that each watcher has reached.
	watchIndexes map[string]*atomic.Uint64
	leaseSets    *chaos.LeaseSets

	recordMutex   sync.Mutex // guards the slices below
	namedRequests []namedRequest
	watches       []*history.Watch
	leases        []*history.Lease
	acquisitions  []*history.Acquisition
	lockOutcomes  []*history.LockOutcome
}

type namedRequest struct {
	request
	first history.Result
}

func startWorkload(c *cluster, random *rand.Rand) *workload {
	w := &workload{cluster: c, random: random, watchIndexes: map[string]*atomic.Uint64{}}
	w.ctx, w.stop = context.WithCancel(context.Background())
	for index, prefix := range []string{"", recordedPrefix, groupPrefix, leafPrefix} {
		w.startRegisterClient(c.clients[index])
		w.startWatcher(c.clients[index], prefix)
	}
	for _, contender := range c.clients[:3] {
		w.startWorker(time.Second, func(random *rand.Rand) { w.contendForLock(random, contender) })
	}
	w.startWorker(50*time.Millisecond, func(random *rand.Rand) { w.startOnNode(drawItem(random, w.listReplicas()...), drawRead(random), 0) })
	w.startWorker(400*time.Millisecond, func(*rand.Rand) { w.startOnNode(w.getLeader(), w.newInsert(), 0) })
	w.startWorker(200*time.Millisecond, w.startEtcdRequest)
	w.startWorker(400*time.Millisecond, w.sendNamedRequest)
	w.startWorker(400*time.Millisecond, w.repeatNamedRequest)
	w.startWorker(300*time.Millisecond, w.replaceGroup)
	w.startWorker(300*time.Millisecond, w.observeLease)
	w.startLeaseSets()
	w.startWorker(300*time.Millisecond, w.appendEvent)
	w.startObservers()
	return w
}

// startWorker repeats step, with random pauses of meanPause, until the workload stops.
func (w *workload) startWorker(meanPause time.Duration, step func(*rand.Rand)) {
	random := forkRandom(w.random)
	w.workers.Go(func() {
		for w.sleep(drawDuration(random, 2*meanPause)) {
			step(random)
		}
	})
}

// sleep reports whether the workload is still running.
func (w *workload) sleep(duration time.Duration) bool {
	ctx, cancel := context.WithTimeout(w.ctx, duration)
	defer cancel()
	<-ctx.Done()
	return w.ctx.Err() == nil
}

func appendRecord[T any](w *workload, records *[]T, record T) {
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	*records = append(*records, record)
}

// drawTimeout sometimes abandons a request before its reply.
func drawTimeout(random *rand.Rand) time.Duration {
	return drawItem(random, 15*time.Millisecond, time.Second, time.Second, requestTimeout)
}

func (w *workload) startRegisterClient(sender *siteClient) {
	seen, lastWriteIndex := map[string]history.Version{}, uint64(0)
	w.startWorker(120*time.Millisecond, func(random *rand.Rand) {
		key := drawItem(random, registerKeys...)
		ownWriteRead := newRead(history.LocalRead, key)
		ownWriteRead.MinIndex = lastWriteIndex
		r := drawItem(random, w.newPut(key), w.newSwap(key, seen[key]), w.newSwap(key, seen[key]), w.newInsert(),
			newRead(history.Read, key), newRead(history.LocalRead, key), ownWriteRead)
		switch result := w.execute(sender, r, drawTimeout(random)); {
		case result.Err != nil:
		case r.Kind.IsWrite() && !result.CompareFailed:
			seen[r.Key], lastWriteIndex = history.Version{WriteID: r.WriteID, ModIndex: result.LogIndex}, result.LogIndex
		default:
			seen[r.Key] = result.Observed
		}
	})
}

func (w *workload) startEtcdRequest(random *rand.Rand) {
	m, key := drawItem(random, w.listReplicas()...), drawItem(random, registerKeys...)
	r := drawItem(random, w.newPut(key), w.newPut(key), w.newInsert(), newRead(history.Read, key), newRead(history.LocalRead, key))
	w.nodeRequests.Go(func() { w.executeThroughEtcd(m, r) })
}

// sendNamedRequest retries through random clients. All attempts are one operation of the history.
func (w *workload) sendNamedRequest(random *rand.Rand) {
	key := drawItem(random, registerKeys...)
	r := drawItem(random, w.newPut(key), w.newPut(key), w.newSwap(key, history.Version{}))
	r.RequestID = fmt.Sprint("request-", r.WriteID)
	finish := w.recorder.Begin(r.Request)
	for w.sleep(pollInterval) {
		if result := r.SendThroughClient(drawItem(random, w.clients...).Client, drawTimeout(random)); result.Err == nil {
			finish(result)
			appendRecord(w, &w.namedRequests, namedRequest{r, result})
			return
		}
	}
	finish(history.Result{Outcome: history.Unknown})
}

func (w *workload) repeatNamedRequest(random *rand.Rand) {
	w.recordMutex.Lock()
	resolved := w.namedRequests
	w.recordMutex.Unlock()
	if len(resolved) > 0 {
		_ = w.checkFirstResult(drawItem(random, w.clients...), drawItem(random, resolved...)) // verify repeats every request
	}
}

// checkFirstResult returns an error if the repetition got no result.
func (w *workload) checkFirstResult(sender *siteClient, named namedRequest) error {
	result := named.SendThroughClient(sender.Client, time.Second)
	if result.Err != nil {
		return result.Err
	}
	if w.counters.add("repeated request IDs", 1); result != named.first {
		w.failf("first-result", "%s returned %+v, expected its first result %+v", named.RequestID, result, named.first)
	}
	return nil
}

// replaceGroup replaces all keys of groupPrefix by two new ones. A read must find exactly one such pair.
func (w *workload) replaceGroup(random *rand.Rand) {
	ctx, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	name := fmt.Sprintf("%s%016x", groupPrefix, random.Uint64())
	_, _ = drawItem(random, w.clients...).Txn(ctx, client.Txn{Then: []client.Op{
		client.OpDeleteRange(client.Between(groupPrefix, name)), client.OpPut(name+"a", nil),
		client.OpPut(name+"b", nil), client.OpDeleteRange(client.Between(name+"c", groupPrefix+"z")),
	}})
	reader := drawItem(random, w.clients...)
	page, _ := reader.List(ctx, client.Prefix(groupPrefix), client.Local())
	if found := page.KeyValues; len(found) == 2 && found[0].ModIndex == found[1].ModIndex {
		w.counters.add("range reads", 1)
	} else if len(found) > 0 {
		w.failf("atomic", "%v found %v at log index %d, expected the two keys of one transaction", reader, found, page.LogIndex)
	}
}

// startWatcher resumes after its last index whenever a watch ends, and starts anew after a compaction.
func (w *workload) startWatcher(watcher *siteClient, prefix string) {
	var current *history.Watch
	reached := new(atomic.Uint64)
	w.watchIndexes[watcher.name] = reached
	w.startWorker(pollInterval, func(*rand.Rand) {
		options := []client.WatchOption{client.WithProgress(electionTimeout), client.WithAppended()}
		options = append(options, client.WithMemberChanges())
		if current != nil {
			options = append(options, client.FromIndex(current.LastIndex+1))
		}
		for batch, err := range watcher.WatchBatches(w.ctx, client.Prefix(prefix), options...) {
			if errors.Is(err, client.ErrCompacted) {
				current = nil
				w.counters.add("compacted watches", 1)
			}
			if err != nil {
				return
			}
			if current == nil {
				current = &history.Watch{Name: "the watch of " + watcher.name, Prefix: prefix, StartIndex: batch.LogIndex, LastIndex: batch.LogIndex}
				current.IncludesAppended = true
				appendRecord(w, &w.watches, current)
			}
			if err := current.AddBatch(convertEvents(batch.Events), batch.LogIndex); err != nil {
				w.failf(history.CheckWatch, "%v", err)
			}
			reached.Store(current.LastIndex)
			w.counters.add("watch events", len(batch.Events))
		}
		w.failf(history.CheckWatch, "the watch of %v ended with no error", watcher)
	})
}

func convertEvents(events []client.Event) (converted []history.Event) {
	for _, event := range events {
		if event.Type == client.EventMemberChange {
			converted = append(converted, chaos.NewMemberEvent(event))
			continue
		}
		version := history.Version{ModIndex: event.ModIndex}
		if event.Type != client.EventDelete {
			version = chaos.ParseVersion(event.Value, event.ModIndex, event.Version)
		}
		isAppended := event.Type == client.EventAppend
		converted = append(converted, history.Event{Key: event.Key, Version: version, IsAppended: isAppended})
	}
	return converted
}
