package chaos

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/inventory"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

const (
	// RecordedPrefix holds every key of the history. Only recorded writes may change it.
	RecordedPrefix = "truck/"
	truckCount     = 240
	// registerCount is the number of keys that are written repeatedly.
	registerCount = truckCount * 32
	// maxRegisterConcurrency bounds the linearizability search, which is exponential in it.
	maxRegisterConcurrency = 4
	// loadNode marks the load's writes, the only ones that must not fail.
	loadNode = ""
)

var lastWriteID atomic.Uint64

// NewInsert returns a put of a key that nothing else writes.
func NewInsert() history.Request {
	writeID := lastWriteID.Add(1)
	return history.Request{Kind: history.Put, WriteID: writeID, Key: getInsertKey(writeID)}
}

func getInsertKey(number uint64) string {
	return fmt.Sprintf("%sw%d", inventory.GetLeafPrefix(int(number%truckCount)+1), number)
}

func getRegisterKey(index int) string {
	return fmt.Sprintf("%sr%d", inventory.GetLeafPrefix(index%truckCount+1), index/truckCount)
}

type registerKey struct {
	key           string
	mutex         sync.Mutex
	latest        history.Version // the newest version that any client has seen
	inFlightCount int
}

// load is an open-loop workload from one Go client at each site. Of its writes,
// 15% insert a new key, and the rest are puts and compare-and-swaps (two to one)
// of Zipf-distributed registers. There is one linearizable read for five writes.
// One client also appends events, one at a time.
type load struct {
	recorder       *history.Recorder
	registers      []registerKey
	appends        history.AppendLog
	hosts          []*netproxy.Host
	sampledNodes   []*Node // the nodes with local reads
	interval       history.Interval
	cancel         context.CancelFunc
	senders        sync.WaitGroup
	insertKeyCount uint64
}

// StartLoad starts the recorded workload at writeRate writes per second, and local
// reads on a sample of the replicas. It returns once the cluster has warmed up.
func (r *Run) StartLoad(writeRate int) {
	r.SetFigure("offered_writes_per_second", writeRate)
	l := &load{recorder: r.Recorder, registers: make([]registerKey, registerCount), insertKeyCount: r.insertKeyCount}
	for index := range l.registers {
		l.registers[index].key = getRegisterKey(index)
	}
	clients := make([]*client.Client, len(devcluster.Sites))
	for index, site := range devcluster.Sites {
		var host *netproxy.Host
		clients[index], host = r.NewClient("load-"+site, site)
		l.hosts = append(l.hosts, host)
		_, err := clients[index].Put(r.Context, "probe", nil) // dials and opens the session
		r.Must(err)
	}
	var ctx context.Context
	ctx, l.cancel = context.WithCancel(r.Context)
	l.interval.Start, r.load = r.Now(), l
	for index, sender := range clients {
		random := rand.New(rand.NewPCG(r.Random.Uint64(), 0))
		l.senders.Go(func() {
			l.sendRequests(ctx, sender, devcluster.Sites[index], random, float64(writeRate)*1.2/float64(len(clients)))
		})
	}
	l.senders.Go(func() { l.sendAppends(ctx, clients[0]) })
	r.startLocalReads()
	r.Sleep(time.Second)
}

// GetLoadHosts returns the hosts of the load's clients.
func (r *Run) GetLoadHosts() []*netproxy.Host { return r.load.hosts }

// stop ends the sending. Requests in flight still finish.
func (l *load) stop() {
	if l != nil && l.interval.End == 0 {
		l.interval.End = l.recorder.Now()
		l.cancel()
		l.senders.Wait()
	}
}

func (l *load) sendRequests(ctx context.Context, sender *client.Client, site string, random *rand.Rand, requestsPerSecond float64) {
	zipf := rand.NewZipf(random, 1.01, 20, registerCount-1)
	start := time.Now()
	for sentCount := 0; sleepUntilDone(ctx, max(time.Millisecond, time.Duration(float64(time.Second)/requestsPerSecond/2))); {
		for dueCount := int(time.Since(start).Seconds() * requestsPerSecond); sentCount < dueCount; sentCount++ {
			l.sendRequest(sender, site, &l.registers[zipf.Uint64()], random.IntN(120))
		}
	}
}

// sendRequest sends the kind of request that draw, in [0, 120), selects.
func (l *load) sendRequest(sender *client.Client, site string, register *registerKey, draw int) {
	request := history.Request{Key: register.key, Site: site}
	switch {
	case draw < 15:
	case draw < 72:
		request.Kind = history.Put
	case draw < 100:
		request.Kind = history.CompareAndSwap
	default:
		request.Kind = history.Read
	}
	expected, isReserved := history.Version{}, false
	if request.Kind != 0 {
		expected, isReserved = register.reserve()
	}
	switch {
	case !isReserved && request.Kind == history.Read:
		return
	case !isReserved:
		request = NewInsert()
		if request.Site = site; l.insertKeyCount > 0 {
			request.Key = getInsertKey(request.WriteID % l.insertKeyCount)
		}
		SubmitRecorded(l.recorder, sender, request, 0, nil)
		return
	case request.Kind.IsWrite():
		request.WriteID, request.ExpectedWriteID = lastWriteID.Add(1), expected.WriteID
	}
	SubmitRecorded(l.recorder, sender, request, expected.ModIndex, func(result history.Result) {
		if request.Kind.IsWrite() && result.Outcome == history.Acknowledged && !result.CompareFailed {
			result.Observed = history.Version{WriteID: request.WriteID, ModIndex: result.LogIndex}
		}
		register.release(result.Observed)
	})
}

func (k *registerKey) reserve() (latest history.Version, isReserved bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if isReserved = k.inFlightCount < maxRegisterConcurrency; isReserved {
		k.inFlightCount++
	}
	return k.latest, isReserved
}

func (k *registerKey) release(seen history.Version) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.inFlightCount--
	if seen.ModIndex > k.latest.ModIndex {
		k.latest = seen
	}
}

// SubmitRecorded sends a put, compare-and-swap or linearizable read through a Go
// client and records it. expectedModIndex is the index of request.ExpectedWriteID.
// done may be nil, and must not block.
func SubmitRecorded(recorder *history.Recorder, sender *client.Client, request history.Request, expectedModIndex uint64, done func(history.Result)) {
	txn := client.Txn{Then: []client.Op{client.OpGet(request.Key)}}
	if request.Kind == history.CompareAndSwap {
		txn.If, txn.Else = []client.Compare{client.ModIndex(request.Key).Equal(expectedModIndex)}, txn.Then
	}
	if request.Kind.IsWrite() {
		txn.Then = []client.Op{client.OpPut(request.Key, NewValue(request.WriteID))}
	}
	finish := recorder.Begin(request)
	sender.TxnAsync(context.Background(), txn, func(reply client.TxnResult, err error) {
		result := history.Result{Outcome: GetOutcome(err), Err: err}
		if err == nil {
			result.LogIndex, result.CompareFailed = reply.LogIndex, !reply.Succeeded
			if found := reply.Results[0].KeyValues; len(found) > 0 {
				result.Observed = ParseVersion(found[0].Value, found[0].ModIndex, found[0].Version)
			}
		}
		finish(result)
		if done != nil {
			done(result)
		}
	})
}

// GetOutcome classifies an error of the Go client.
func GetOutcome(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Acknowledged
	case errors.Is(err, client.ErrUnknownOutcome) && !errors.Is(err, client.ErrRequestIDConflict):
		return history.Unknown
	default:
		return history.NotApplied
	}
}

// Preload writes about byteCount bytes of incompressible 1 KB values under
// prefix, which must be outside RecordedPrefix. The state hashes cover them.
func (r *Run) Preload(prefix string, byteCount int) {
	const keysPerTxn, writerCount = 256, 4
	var nextKey atomic.Int64
	ForEach(r, newSources(r, writerCount), func(source *rand.ChaCha8) {
		for end := nextKey.Add(keysPerTxn); (end-keysPerTxn)*valueBytes < int64(byteCount); end = nextKey.Add(keysPerTxn) {
			r.Must(r.writeRandomValues(source, prefix, end-keysPerTxn, keysPerTxn))
		}
	})
}

func newSources(r *Run, count int) []*rand.ChaCha8 {
	sources := make([]*rand.ChaCha8, count)
	for index := range sources {
		var seed [32]byte
		binary.LittleEndian.PutUint64(seed[:], r.Random.Uint64())
		sources[index] = rand.NewChaCha8(seed)
	}
	return sources
}

// writeRandomValues writes keyCount numbered keys in one transaction.
func (r *Run) writeRandomValues(source *rand.ChaCha8, prefix string, firstKey, keyCount int64) error {
	var txn client.Txn
	for index := range keyCount {
		value := make([]byte, valueBytes)
		_, _ = source.Read(value)
		txn.Then = append(txn.Then, client.OpPut(fmt.Sprintf("%s%09d", prefix, firstKey+index), value))
	}
	_, err := r.Admin.Txn(r.Context, txn)
	return err
}
