package watch

import (
	"context"
	crand "crypto/rand"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/testkit/race"
)

func TestMain(m *testing.M) {
	race.SerializeGoroutines()
	goleak.VerifyTestMain(m)
}

var allKeys = protocol.NewPrefixRange(nil)

// replica is a hub on a real log and store, with a model of their history.
type replica struct {
	*storetest.Replica
	t   testing.TB
	hub *Hub

	live    map[string]record.KeyValue
	history []protocol.WatchEvent
}

func newReplica(t testing.TB) *replica { return newReplicaWithOptions(t, store.Options{}) }

func newReplicaWithOptions(t testing.TB, options store.Options) *replica {
	r := &replica{Replica: storetest.NewReplica(t, options), t: t, live: map[string]record.KeyValue{}}
	r.hub = NewHub(r.Store, r.Log, Config{})
	t.Cleanup(r.hub.Close)
	return r
}

func newChange(kind record.Kind, key, value string) record.Change {
	change := record.Change{Kind: kind, KeyValue: record.KeyValue{Key: []byte(key)}}
	if value != "" {
		change.Value = []byte(value)
	}
	return change
}

func newPut(key, value string) []record.Change {
	return []record.Change{newChange(record.KindPut, key, value)}
}

// appendBatch logs one batch without applying it. Each write takes one log index.
func (r *replica) appendBatch(writes ...[]record.Change) wal.Entry {
	position := r.Position()
	batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex}
	for _, changes := range writes {
		batch.LastLogIndex++
		for _, change := range changes {
			event := protocol.WatchEvent{Change: change}
			event.ModIndex = batch.LastLogIndex
			previous, exists := r.live[string(change.Key)]
			if exists && change.Kind != record.KindEvent {
				event.Previous = &previous
			}
			switch change.Kind {
			case record.KindPut:
				event.CreateIndex, event.Version = event.ModIndex, previous.Version+1
				if exists {
					event.CreateIndex = previous.CreateIndex
				}
				r.live[string(change.Key)] = event.KeyValue
			case record.KindDelete:
				delete(r.live, string(change.Key))
			}
			batch.Changes, r.history = append(batch.Changes, event.Change), append(r.history, event)
		}
	}
	batch.Changes = append(batch.Changes, newChange(record.KindSystemPut, "a", "never delivered"))
	entry := wal.Entry{Index: position.RaftIndex + 1, Term: 1, Data: batch.Encode()}
	require.NoError(r.t, r.Log.Append([]wal.Entry{entry}, wal.HardState{Term: 1, Commit: entry.Index}))
	require.NoError(r.t, r.Log.Sync())
	return entry
}

func (r *replica) commit(writes ...[]record.Change) {
	require.NoError(r.t, r.Apply([]wal.Entry{r.appendBatch(writes...)}))
}

// listExpected filters the model's history.
func (r *replica) listExpected(request *protocol.WatchRequest) (events []protocol.WatchEvent) {
	for _, event := range r.history {
		isOmitted := map[record.Kind]bool{record.KindPut: request.OmitPuts, record.KindDelete: request.OmitDeletes, record.KindEvent: !request.IncludeEvents}
		if isOmitted[event.Kind] || !request.Contains(event.Key) || event.ModIndex < request.StartIndex || (request.EndIndex != 0 && event.ModIndex > request.EndIndex) {
			continue
		}
		if !request.PreviousValue {
			event.Previous = nil
		}
		events = append(events, event)
	}
	return events
}

// receiver is a watch whose send blocks until the test receives.
type receiver struct {
	t         testing.TB
	responses chan *protocol.WatchResponse
	err       error // set before responses is closed
}

// startWatch returns after the confirmation, or after the error that replaces it.
func (r *replica) startWatch(ctx context.Context, request *protocol.WatchRequest) (*receiver, *protocol.WatchResponse) {
	w := &receiver{t: r.t, responses: make(chan *protocol.WatchResponse)}
	go func() {
		defer close(w.responses)
		w.err = r.hub.Watch(ctx, request, func(response *protocol.WatchResponse) error {
			select {
			case w.responses <- response:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}()
	return w, <-w.responses
}

// collect returns the events until the watch ends or reaches logIndex.
func (w *receiver) collect(logIndex uint64) (events []protocol.WatchEvent) {
	for response := range w.responses {
		if events = append(events, response.Events...); response.LogIndex >= logIndex {
			break
		}
	}
	return events
}

func (r *replica) countSubscriptions() int {
	synctest.Wait()
	r.hub.mutex.Lock()
	defer r.hub.mutex.Unlock()
	return len(r.hub.subscriptions)
}

// TestRandomWatchesMatchModel starts watches in the past, the present and the future while batches commit.
func TestRandomWatchesMatchModel(t *testing.T) {
	const batchCount, writesPerBatch = 400, 3
	const finalIndex = record.InitialLogIndex + batchCount*writesPerBatch
	r, random := newReplica(t), rand.New(rand.NewPCG(1, 2))
	keys := []string{"a", "a/1", "a/2", "b", "b/1", "c", "\xff"}
	type outcome struct {
		request *protocol.WatchRequest
		events  []protocol.WatchEvent
	}
	var outcomes []*outcome
	var group errgroup.Group
	for batch := range batchCount {
		if batch%4 == 0 {
			start := 1 + random.Uint64N(finalIndex)
			key := []byte(keys[random.IntN(len(keys))])
			watched := &outcome{request: &protocol.WatchRequest{
				KeyRange:   []protocol.KeyRange{{Key: key}, protocol.NewPrefixRange(key), {Key: key, End: []byte{0}}, allKeys}[random.IntN(4)],
				StartIndex: start, EndIndex: start + random.Uint64N(finalIndex-start+1),
				IncludeEvents: random.IntN(2) == 0, OmitPuts: random.IntN(4) == 0, OmitDeletes: random.IntN(4) == 0, PreviousValue: random.IntN(2) == 0,
			}}
			outcomes = append(outcomes, watched)
			group.Go(func() error {
				var cursor uint64
				err := r.hub.Watch(t.Context(), watched.request, func(response *protocol.WatchResponse) error {
					for _, event := range response.Events {
						if event.ModIndex <= cursor || event.ModIndex > response.LogIndex {
							return fmt.Errorf("event at index %d in a response that covers (%d, %d]", event.ModIndex, cursor, response.LogIndex)
						}
					}
					cursor, watched.events = response.LogIndex, append(watched.events, response.Events...)
					return nil
				})
				if err == nil && cursor != watched.request.EndIndex {
					return fmt.Errorf("watch ended at index %d, expected %d", cursor, watched.request.EndIndex)
				}
				return err
			})
		}
		writes := make([][]record.Change, writesPerBatch)
		order := random.Perm(len(keys)) // distinct keys, so that r.live is current for each
		for index, keyIndex := range order[:writesPerBatch+random.IntN(4)] {
			change := newChange(record.KindPut, keys[keyIndex], strings.Repeat(fmt.Sprint(batch), random.IntN(3)*random.IntN(2000)))
			if _, exists := r.live[keys[keyIndex]]; exists && random.IntN(4) == 0 {
				change = newChange(record.KindDelete, keys[keyIndex], "")
			} else if random.IntN(5) == 0 {
				change.Kind = record.KindEvent
			}
			writes[index%writesPerBatch] = append(writes[index%writesPerBatch], change)
		}
		r.commit(writes...)
	}
	require.NoError(t, group.Wait())
	for _, watched := range outcomes {
		require.Equal(t, r.listExpected(watched.request), watched.events, "%+v", watched.request)
	}
}

func TestDeliversNothingBeyondStorePosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		r.commit(newPut("a", "applied"))
		entry := r.appendBatch(newPut("a", "logged only"))
		w, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 1, ProgressInterval: time.Second})
		require.Len(t, w.collect(2), 1)
		require.Equal(t, &protocol.WatchResponse{LogIndex: 2}, <-w.responses)
		require.NoError(t, r.Apply([]wal.Entry{entry}))
		require.Equal(t, "logged only", string(w.collect(3)[0].Value))
	})
}

func TestSlowWatcherFallsBackToLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, request := newReplica(t), &protocol.WatchRequest{KeyRange: allKeys}
		slow, confirmation := r.startWatch(t.Context(), request)
		require.Equal(t, &protocol.WatchResponse{LogIndex: record.InitialLogIndex}, confirmation)
		fast, _ := r.startWatch(t.Context(), request)
		require.Equal(t, 2, r.countSubscriptions())
		value := strings.Repeat("x", 100<<10)
		for index := range 2 * maxQueueBytes / len(value) {
			r.commit(newPut(fmt.Sprint(index), value))
			require.Len(t, fast.collect(r.Position().LogIndex), 1)
		}
		require.Equal(t, 1, r.countSubscriptions(), "the slow watcher's queue is released")

		var events []protocol.WatchEvent
		for len(events) < len(r.history) {
			response := <-slow.responses
			require.LessOrEqual(t, len(response.Events), chunkBytes/len(value)+1)
			events = append(events, response.Events...)
		}
		require.Equal(t, r.listExpected(request), events)
		require.Equal(t, 2, r.countSubscriptions())
	})
}

// TestQueuesShareOneBound stalls watchers whose queues each stay below maxQueueBytes.
func TestQueuesShareOneBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const watcherCount, valueBytes = 80, 1 << 20
		r, value := newReplica(t), strings.Repeat("x", valueBytes)
		var receivers []*receiver
		for index := range watcherCount {
			key := fmt.Sprint(index)
			w, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: protocol.KeyRange{Key: []byte(key)}})
			receivers = append(receivers, w)
			for _, value := range []string{"blocks send", value} {
				synctest.Wait()
				r.commit(newPut(key, value))
			}
		}
		require.LessOrEqual(t, r.countSubscriptions(), 2*maxEpochBytes/valueBytes)
		for index, w := range receivers {
			require.Len(t, w.collect(uint64(2*index+3)), 2)
		}
	})
}

func TestProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, requests := newReplica(t), make(chan struct{}, 1)
		request := &protocol.WatchRequest{KeyRange: protocol.KeyRange{Key: []byte("idle")}, ProgressInterval: time.Minute}
		w, _ := r.startWatch(WithProgressRequests(t.Context(), requests), request)
		start := time.Now()
		r.commit(newPut("other", "1"))
		require.Equal(t, &protocol.WatchResponse{LogIndex: 2}, <-w.responses)
		require.Equal(t, time.Minute, time.Since(start))

		r.commit(newPut("other", "2"))
		requests <- struct{}{}
		require.Equal(t, &protocol.WatchResponse{LogIndex: 3}, <-w.responses)
		require.Equal(t, time.Minute, time.Since(start))
	})
}

func TestSnapshotInstallEndsWatchWithCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, r := newReplica(t), newReplica(t)
		source.commit(newPut("unchanged", "0"))
		for index := range 9 {
			source.commit(newPut("a", fmt.Sprint(index)))
		}
		current, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: allKeys})
		future, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 12})
		r.commit(newPut("unchanged", "0"))
		require.Len(t, current.collect(2), 1)
		changed, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: protocol.KeyRange{Key: []byte("a")}})
		unchanged, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: protocol.KeyRange{Key: []byte("unchanged")}})

		r.InstallFrom(t, source.Replica, storetest.FullFilter, nil)
		synctest.Wait()
		r.commit(newPut("unchanged", "after the snapshot"))
		for _, w := range []*receiver{current, changed} {
			require.Empty(t, w.collect(12))
			require.Equal(t, protocol.NewCompactedError(3, 12), w.err)
		}
		for _, w := range []*receiver{future, unchanged} { // these missed nothing
			require.Equal(t, "after the snapshot", string(w.collect(12)[0].Value))
		}

		late, confirmation := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 11})
		require.Nil(t, confirmation)
		require.Equal(t, protocol.NewCompactedError(11, 12), late.err)
	})
}

func TestRetentionEndsOnlyWatchersThatLostEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicaWithOptions(t, store.Options{RetentionBytes: 1 << 20, HistoryChanges: 4})
		slow, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: allKeys})
		idle, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: protocol.KeyRange{Key: []byte("idle")}})
		value := make([]byte, 100<<10)
		for range 2 * maxQueueBytes / len(value) {
			crand.Read(value)
			r.commit(newPut("busy", string(value)))
			require.NoError(t, r.Maintain(t.Context()))
			synctest.Wait()
		}
		r.commit(newPut("idle", "1"))
		require.Len(t, idle.collect(r.Position().LogIndex), 1)

		require.Equal(t, r.history[:1], slow.collect(r.Position().LogIndex))
		_, expected := r.FindRaftIndex(3)
		require.Equal(t, protocol.CodeCompacted, protocol.GetCode(expected))
		require.Equal(t, expected, slow.err)
	})
}

func TestWatchErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, request := newReplica(t), &protocol.WatchRequest{KeyRange: allKeys}
		w, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 5, EndIndex: 4})
		require.Equal(t, protocol.CodeInvalidArgument, protocol.GetCode(w.err))
		require.Equal(t, io.ErrClosedPipe, r.hub.Watch(t.Context(), request, func(*protocol.WatchResponse) error { return io.ErrClosedPipe }))

		ctx, cancel := context.WithCancel(t.Context())
		w, _ = r.startWatch(ctx, request)
		cancel()
		require.Empty(t, w.collect(2))
		require.ErrorIs(t, w.err, context.Canceled)
		require.Zero(t, r.countSubscriptions())

		w, _ = r.startWatch(t.Context(), request)
		r.hub.Close()
		require.Empty(t, w.collect(2))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(w.err))
	})
}

func TestIntervalTreeMatchesLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	newKey := func() []byte { return fmt.Append(nil, random.IntN(300)) }
	var tree intervalTree[int]
	var live []*interval[int]
	for step := range 5000 {
		if index := random.IntN(200); index < len(live) {
			tree.remove(live[index])
			live = slices.Delete(live, index, index+1)
		} else {
			start := newKey()
			live = append(live, tree.insert(start, [][]byte{newKey(), append(slices.Clip(start), 0), nil}[random.IntN(21)/10], step))
		}
		key := newKey()
		var expected, actual []int
		for _, candidate := range live {
			if string(candidate.start) <= string(key) && (candidate.end == nil || string(key) < string(candidate.end)) {
				expected = append(expected, candidate.value)
			}
		}
		tree.visitContaining(key, func(value int) { actual = append(actual, value) })
		slices.Sort(actual)
		require.Equal(t, expected, actual)
	}
}
