// Package bench generates an open-loop load, measures latency from each
// operation's scheduled time, and checks every answer against a model.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/network/rpc"
)

const (
	// The mix of the reference load, in percent of writes. The rest are lock operations.
	putPercent, swapPercent = 70, 25
	writesPerRead           = 5

	replayInterval  = 250 * time.Millisecond
	floorProbeCount = 10
)

// Options describes a load.
type Options struct {
	// Prefix is followed by a partition number from 1 to PartitionCount, and "/".
	Prefix         string
	KeyCount       int
	ValueBytes     int
	Incompressible bool
	// PutsOnly replaces the reference mix with puts.
	PutsOnly bool
	// Uniform replaces the Zipf distribution of keys.
	Uniform bool
	Seed    uint64
	// WriteTimeout, unless it is 0, gives each put and swap a deadline, so that an overload refuses it instead of
	// queueing it.
	WriteTimeout time.Duration
}

// Result describes one phase at a fixed rate. Scripts depend on the JSON names.
type Result struct {
	OfferedRate int `json:"offered_rate"`
	// WritesPerSecond counts acknowledged write requests, failed compares included.
	WritesPerSecond float64 `json:"writes_per_second"`
	P50Millis       float64 `json:"p50_ms"`
	P99Millis       float64 `json:"p99_ms"`
	P999Millis      float64 `json:"p999_ms"`
	LongestGap      float64 `json:"longest_ack_gap_ms"`
	ReadP50Millis   float64 `json:"read_p50_ms"`
	ReadP99Millis   float64 `json:"read_p99_ms"`
	// FloorMillis is the fastest linearizable read before the load: the round trip
	// to the leader plus its round trip to a quorum.
	FloorMillis    float64 `json:"floor_ms"`
	WriteCount     int64   `json:"writes"`
	FailedCompares int64   `json:"failed_compares"`
	ErrorCount     int64   `json:"errors"`
	// RefusedCount is the part of ErrorCount that was not applied because of an overload. The latencies omit it.
	RefusedCount int64  `json:"refused"`
	FirstError   string `json:"first_error,omitempty"`
	// ViolationCount and Violations cover everything that the Generator has checked so far.
	ViolationCount int      `json:"violations"`
	Violations     []string `json:"violation_examples,omitempty"`
	Seed           uint64   `json:"seed"`
}

// CheckAnswers fails if an answer was wrong or an operation failed.
func (r *Result) CheckAnswers() error {
	switch {
	case r.ViolationCount > 0:
		return fmt.Errorf("%d answers were wrong; the first: %s", r.ViolationCount, r.Violations[0])
	case r.ErrorCount > 0:
		return fmt.Errorf("%d operations failed; the first: %s", r.ErrorCount, r.FirstError)
	default:
		return nil
	}
}

// Generator runs phases of load on one set of keys. It is not safe for concurrent use.
type Generator struct {
	client   *client.Client
	options  Options
	random   *rand.Rand
	zipf     *rand.Zipf
	workload *workload
	recorder recorder
	checker  *checker
	locks    *lockPool
	floor    time.Duration

	sequence uint64
	value    []byte
	pending  sync.WaitGroup
}

// Validate checks the key count and the value size.
func (o *Options) Validate() error {
	if o.KeyCount < 1 || o.KeyCount > math.MaxInt32 {
		return fmt.Errorf("key count is %d, expected 1 to %d", o.KeyCount, math.MaxInt32)
	}
	if o.ValueBytes < MinValueBytes || o.ValueBytes > MaxValueBytes {
		return fmt.Errorf("value size is %d bytes, expected %d to %d", o.ValueBytes, MinValueBytes, MaxValueBytes)
	}
	return nil
}

// NewGenerator connects to the cluster and measures the latency floor.
func NewGenerator(ctx context.Context, cluster *client.Client, options Options) (*Generator, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	g := &Generator{
		client: cluster, options: options, random: random, zipf: rand.NewZipf(random, zipfExponent, 1, uint64(options.KeyCount-1)),
		workload: newWorkload(&options), checker: newChecker(options.KeyCount), floor: time.Hour,
	}
	g.SetIncompressible(options.Incompressible)
	g.recorder.lastModIndex = make([]uint64, options.KeyCount)
	for range floorProbeCount {
		start := time.Now()
		if _, err := cluster.GetLogIndex(ctx); err != nil {
			return nil, fmt.Errorf("reach the cluster: %w", err)
		}
		g.floor = min(g.floor, time.Since(start))
	}
	// The grant also opens the client's session, outside the measured time.
	lease, err := cluster.NewLease(ctx, lockLeaseTTL)
	if err != nil {
		return nil, fmt.Errorf("grant the lease for locks: %w", err)
	}
	g.locks = &lockPool{lease: lease, prefix: options.Prefix + "locks/" + g.workload.runID, recorder: &g.recorder}
	return g, nil
}

// Run offers rate writes per second for duration, and waits for every answer.
func (g *Generator) Run(ctx context.Context, rate int, duration time.Duration) Result {
	return g.runAt(ctx, time.Now(), rate, duration, nil)
}

// RunTraced is Run for warmUp and duration from the time start, and also returns the run's course over time.
func (g *Generator) RunTraced(
	ctx context.Context, start time.Time, rate int, warmUp, duration time.Duration,
) (Result, *Trace) {
	trace := &Trace{Stages: map[string]Histogram{}, start: start, warmUp: warmUp}
	return g.runAt(ctx, start, rate, warmUp+duration, trace), trace
}

// SetIncompressible selects the kind of value for the following runs.
func (g *Generator) SetIncompressible(isIncompressible bool) {
	if g.sequence &^= incompressibleBit; isIncompressible {
		g.sequence |= incompressibleBit
	}
	if corpus := g.workload.selectCorpus(g.sequence); *corpus == nil {
		*corpus = GenerateCorpus(g.random, isIncompressible)
	}
}

// GetAckedIndex returns the highest log index in any answer. It may be called during a run.
func (g *Generator) GetAckedIndex() uint64 {
	g.recorder.mutex.Lock()
	defer g.recorder.mutex.Unlock()
	return g.recorder.highestIndex
}

func (g *Generator) runAt(ctx context.Context, start time.Time, rate int, duration time.Duration, trace *Trace) Result {
	g.runPhase(start, trace, func() {
		for count := 0; ctx.Err() == nil; count++ {
			offset := time.Duration(float64(count) / float64(rate) * float64(time.Second))
			if offset >= duration {
				return
			}
			scheduled := start.Add(offset)
			time.Sleep(time.Until(scheduled))
			g.sendOperations(ctx, scheduled, count)
		}
	})
	r := &g.recorder
	if r.errorCount > 0 { // the run may have ended within a stall
		r.recordGapLocked(time.Now())
	}
	elapsed := max(duration, r.lastAck.Sub(start))
	result := Result{
		OfferedRate: rate, WritesPerSecond: math.Round(float64(r.writeCount) / elapsed.Seconds()),
		P50Millis: r.writeLatency.GetMillis(50), P99Millis: r.writeLatency.GetMillis(99), P999Millis: r.writeLatency.GetMillis(99.9),
		LongestGap:    roundMillis(r.longestGap),
		ReadP50Millis: r.readLatency.GetMillis(50),
		ReadP99Millis: r.readLatency.GetMillis(99), FloorMillis: roundMillis(g.floor),
		WriteCount: r.writeCount, FailedCompares: r.failedSwaps, ErrorCount: r.errorCount, Seed: g.options.Seed,
		RefusedCount: r.refusedCount,
	}
	if r.firstError != nil {
		result.FirstError = r.firstError.Error()
	}
	g.UpdateViolations(&result)
	return result
}

// UpdateViolations copies the violations found so far into result.
func (g *Generator) UpdateViolations(result *Result) {
	result.ViolationCount, result.Violations = g.checker.violationCount, g.checker.examples
}

// runPhase checks answers in the background while send runs.
func (g *Generator) runPhase(start time.Time, trace *Trace, send func()) {
	g.recorder.startPhase(start, trace)
	answered := make(chan struct{})
	go func() {
		send()
		g.pending.Wait()
		close(answered)
	}()
	for isRunning := true; isRunning; {
		select {
		case <-answered:
			isRunning = false
		case <-time.After(replayInterval):
		}
		g.recorder.drainInto(g.checker)
	}
}

// Preload writes every key once, as fast as the cluster accepts.
func (g *Generator) Preload(ctx context.Context) error {
	const windowBytes = 16 << 20
	window := make(chan struct{}, windowBytes/max(g.options.ValueBytes, 1024))
	g.runPhase(time.Now(), nil, func() {
		for keyNumber := 0; keyNumber < g.options.KeyCount && ctx.Err() == nil; keyNumber++ {
			window <- struct{}{}
			g.sendWrite(ctx, kindPut, uint32(keyNumber), time.Now(), func() { <-window })
		}
	})
	return cmp.Or(ctx.Err(), g.recorder.firstError)
}

func (g *Generator) pickKey() uint32 {
	if g.options.Uniform {
		return g.random.Uint32N(uint32(g.options.KeyCount))
	}
	return uint32(g.zipf.Uint64())
}

func (g *Generator) sendOperations(ctx context.Context, scheduled time.Time, count int) {
	switch choice := g.random.IntN(100); {
	case g.options.PutsOnly || choice < putPercent:
		g.sendWrite(ctx, kindPut, g.pickKey(), scheduled, nil)
	case choice < putPercent+swapPercent:
		g.sendWrite(ctx, kindSwap, g.pickKey(), scheduled, nil)
	default:
		g.pending.Go(func() { g.locks.runOperation(ctx, scheduled) })
	}
	if !g.options.PutsOnly && count%writesPerRead == 0 {
		g.sendRead(ctx, g.pickKey(), scheduled)
	}
}

func (g *Generator) sendWrite(ctx context.Context, kind operationKind, keyNumber uint32, scheduled time.Time, onAnswer func()) {
	g.sequence++
	sent := g.recorder.begin(kind, keyNumber, g.sequence, scheduled)
	key := g.workload.getKey(keyNumber)
	g.value = g.workload.appendValue(g.value[:0], g.sequence)
	txn := client.Txn{Then: []client.Op{client.OpPut(key, g.value)}}
	if kind == kindSwap {
		txn.If = []client.Compare{client.ModIndex(key).Equal(sent.modIndex)}
	}
	if g.recorder.trace != nil && g.sequence%stageSampleInterval == 0 {
		sent.times = &timedWrite{submittedAt: time.Now()}
		ctx = rpc.WithWriteTimes(ctx, &sent.times.WriteTimes)
	}
	cancel := func() {}
	if g.options.WriteTimeout > 0 && onAnswer == nil { // a preload must write every key
		ctx, cancel = context.WithTimeout(ctx, g.options.WriteTimeout)
	}
	g.pending.Add(1)
	g.client.TxnAsync(ctx, txn, func(result client.TxnResult, err error) {
		cancel()
		if sent.logIndex = result.LogIndex; err == nil && !result.Succeeded {
			sent.kind = kindFailedSwap
		}
		g.recorder.finish(&sent, err)
		if onAnswer != nil {
			onAnswer()
		}
		g.pending.Done()
	})
}

func (g *Generator) sendRead(ctx context.Context, keyNumber uint32, scheduled time.Time) {
	sent := g.recorder.begin(kindRead, keyNumber, 0, scheduled)
	g.pending.Add(1)
	g.client.TxnAsync(ctx, client.Txn{Then: []client.Op{client.OpGet(g.workload.getKey(keyNumber))}}, func(result client.TxnResult, err error) {
		sent.logIndex, sent.modIndex = result.LogIndex, 0
		if err == nil && len(result.Results[0].KeyValues) > 0 {
			found := result.Results[0].KeyValues[0]
			var isIntact bool
			sent.modIndex = found.ModIndex
			if sent.sequence, isIntact = g.workload.parseValue(found.Value); !isIntact {
				g.recorder.addFault("a read returned a damaged value for key %d", keyNumber)
			}
		}
		g.recorder.finish(&sent, err)
		g.pending.Done()
	})
}

// Close releases the locks and, if deleteKeys is set, deletes the keys of this run.
func (g *Generator) Close(ctx context.Context, deleteKeys bool) error {
	err := g.locks.lease.Revoke(ctx)
	if deleteKeys {
		err = errors.Join(err, forEachPartition(ctx, PartitionCount, func(ctx context.Context, partition int) error {
			_, err := g.client.DeleteInSteps(ctx, client.Prefix(g.workload.getPartitionPrefix(partition)))
			return err
		}))
	}
	return err
}
