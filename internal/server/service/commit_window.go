package service

import (
	"cmp"
	"time"
)

const (
	// maxInFlightBytes bounds the overlay and the uncommitted log.
	maxInFlightBytes = 64 << 20
	minInFlightBytes = 32 << 10
	// initialBytesPerSecond is assumed until a leader has measured more, or has been limited to less.
	// On a link of 1 MB/s, a burst must not delay the acknowledgements until the leader resigns.
	initialBytesPerSecond = 4 << 20
	// Until the window has first caused a queue, it assumes startupGain times the rate that the links have carried.
	// Otherwise it would grow by only half in each round trip, and delay the first writes of a leader by 100 ms.
	startupGain = 2
	// minCPULimitedBytesPerSecond is the rate above which small writes are limited by CPU and not by a link.
	minCPULimitedBytesPerSecond = 12 << 20
	// inFlightDelay is how long batches may wait behind each other on links, on disks and for their application.
	inFlightDelay = 25 * time.Millisecond
	// maxCommitDelay closes the window while a commit is that late. It covers a sudden loss of capacity.
	maxCommitDelay = 100 * time.Millisecond
	// batchesPerWindow keeps the links busy while an acknowledgement returns.
	batchesPerWindow = 8
	// rateInterval is how long, at least, a rate sample counts while the window limits the writes.
	rateInterval = 200 * time.Millisecond
	// A batch of largeBatchBytes closes the window, whatever the rates: by itself it takes about inFlightDelay.
	largeBatchBytes = 4 << 20
	// A write with minBulkChanges is a bulk write, and maxBulkChanges of theirs close the window. The leader evaluates
	// them several times faster than replicas apply them, so they would fill it before the rates could adapt.
	minBulkChanges = 100
	maxBulkChanges = 3000
	// lateRateFactor halves the window in the course of batchesPerWindow late batches.
	lateRateFactor = 0.92
	// A backlog hides a rise of the base latency. So after firstProbeDelay of it, and then each probeInterval, the
	// window shrinks by probeDivisor until one batch has measured the base again.
	firstProbeDelay = 300 * time.Millisecond
	probeInterval   = 3 * time.Second
	probeDivisor    = 4
	// The window also covers stallFactor times the longest recent stall, up to maxCommitDelay. A stall counts for one
	// to two stallIntervals.
	stallFactor   = 3
	stallInterval = time.Second
	// Writes with a mean size of at most maxSmallWriteBytes are small. While they are limited by CPU,
	// their stalls count during a backlog too.
	maxSmallWriteBytes = 2 << 10
	// A backlog that lasts for minOverloadDuration is an overload, and not the result of one stall.
	minOverloadDuration = 500 * time.Millisecond
)

// commitWindow limits the batches in flight to what commits within inFlightDelay above the base latency. The log is
// first in, first out, and a proposed write cannot be dropped, so a backlog must wait in the fair queue instead.
// Its bytes are those of kv.Batch.GetCost. See journal/write-queue.md. It is not safe for concurrent use.
type commitWindow struct {
	inFlight      []flightRecord // oldest first
	inFlightBytes int
	// committedCount counts the first batches of inFlight that wait only for the leader's own disk and store.
	committedCount  int
	bulkChangeCount int
	largeBatchCount int
	appliedBytes    int64
	// baseLatency is the lowest since the last probe, or 0 before the first batch.
	baseLatency time.Duration
	// maxRates has the highest rate, in bytes per second, of the current and of the previous interval.
	maxRates      [2]float64
	intervalStart time.Time
	// limitedAt is when a write last waited for the window. Rates that the callers limit say nothing about the capacity.
	limitedAt time.Time
	probeAt   time.Time
	// backlogStart is when the window began to limit the writes at least once in each stallInterval.
	backlogStart time.Time
	// hasCausedQueue is set once a batch has queued while the window limited the writes.
	hasCausedQueue bool
	// congestedRate is the rate of the last batch if that was more than maxCommitDelay late, and otherwise 0.
	congestedRate float64
	lastAppliedAt time.Time
	// lastRate, lastLatency and lastLoadBytes describe the batch that was applied last.
	lastRate      float64
	lastLatency   time.Duration
	lastLoadBytes int
	// stallBytes has the largest allowance for a stall of the current and of the previous stallInterval.
	stallBytes         [2]int
	stallIntervalStart time.Time
	// reserveBytes remain of the reserve until refillAt.
	reserveBytes int
	refillAt     time.Time
}

type flightRecord struct {
	bulkChangeCount int
	size            int
	// loadBytes were in flight when the batch was proposed, its own size included.
	loadBytes  int
	proposedAt time.Time
	// The rate sample covers what is applied after sampleStart, when the window had appliedBytes.
	sampleStart  time.Time
	appliedBytes int64
	isProbe      bool
	// followsBacklog is set if the window limited the writes in the stallInterval before proposedAt. A backlog is
	// acknowledged in groups that grow with the window, and those must not pass for stalls or for steps.
	followsBacklog bool
	hasSmallWrites bool
	// isInOverload is set if that backlog had lasted for minOverloadDuration.
	isInOverload bool
}

func newCommitWindow() *commitWindow {
	return &commitWindow{maxRates: [2]float64{initialBytesPerSecond}}
}

// getTargetLatency returns the commit latency with a full window.
func (w *commitWindow) getTargetLatency() time.Duration {
	// A high base latency can be one slow sync, and then a batch waits for the rest of another one first.
	syncDelay := 2*w.baseLatency - maxCommitDelay
	return w.baseLatency + max(inFlightDelay, w.baseLatency/2, syncDelay)
}

func (w *commitWindow) getSize() int {
	size := int(max(w.maxRates[0], w.maxRates[1]) * w.getTargetLatency().Seconds())
	size += max(w.stallBytes[0], w.stallBytes[1])
	return min(max(size, minInFlightBytes), maxInFlightBytes)
}

func (w *commitWindow) getBatchBytes() int { return w.getSize() / batchesPerWindow }

// getFreeBytes returns how much more may be proposed. A positive result admits one write of any size.
func (w *commitWindow) getFreeBytes(now time.Time) int {
	uncommitted := w.inFlight[w.committedCount:]
	isLate := len(uncommitted) > 0 && now.Sub(uncommitted[0].proposedAt) > w.getTargetLatency()+maxCommitDelay
	switch {
	case isLate || w.largeBatchCount > 0 || w.bulkChangeCount >= maxBulkChanges:
		return 0
	case w.isProbing(now):
		return w.getSize()/probeDivisor - w.inFlightBytes
	default:
		return w.getSize() - w.inFlightBytes
	}
}

// takeReserve admits byteCount beyond a full window, up to one batch for each target latency. Otherwise a light
// caller would wait for a large batch to commit, and then for a round trip of its own.
func (w *commitWindow) takeReserve(byteCount int, now time.Time) bool {
	if !now.Before(w.refillAt) {
		w.reserveBytes, w.refillAt = w.getBatchBytes(), now.Add(w.getTargetLatency())
	}
	if byteCount > w.reserveBytes {
		return false
	}
	w.reserveBytes -= byteCount
	return true
}

// estimateCommitTime returns how long byteCount more bytes take at least. It returns 0 unless the window limits the
// writes, has caused a queue, and batches still commit: only then do the rates describe the capacity.
func (w *commitWindow) estimateCommitTime(byteCount int, now time.Time) time.Duration {
	rate := cmp.Or(w.congestedRate, max(w.maxRates[0], w.maxRates[1]))
	if rate == 0 || !w.hasCausedQueue || !w.isLimiting(now) || now.Sub(w.lastAppliedAt) > maxCommitDelay {
		return 0
	}
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

func (w *commitWindow) isLimiting(now time.Time) bool { return now.Sub(w.limitedAt) < rateInterval }

func (w *commitWindow) isProbing(now time.Time) bool {
	return w.isLimiting(now) && !now.Before(w.probeAt)
}

// markLimiting records that writes wait for the window.
func (w *commitWindow) markLimiting(now time.Time) {
	if earliest := now.Add(firstProbeDelay); !w.isLimiting(now) && w.probeAt.Before(earliest) {
		w.probeAt = earliest
	}
	if now.Sub(w.limitedAt) >= stallInterval {
		w.backlogStart = now
	}
	w.limitedAt = now
}

func (w *commitWindow) addBatch(size, writeCount, bulkChangeCount int, now time.Time) {
	// After a loss of capacity, a part of the outdated window can still be a long queue.
	hasShortQueue := len(w.inFlight) == 0 || (w.congestedRate == 0 && w.inFlightBytes < w.getSize()/probeDivisor)
	isProbe := w.isProbing(now) && hasShortQueue
	sampleStart := now
	if len(w.inFlight) > 0 { // the next batch to be applied has been in transit since the last one
		sampleStart = w.inFlight[0].proposedAt
		if w.lastAppliedAt.After(sampleStart) {
			sampleStart = w.lastAppliedAt
		}
	}
	followsBacklog := now.Sub(w.limitedAt) < stallInterval
	w.inFlight = append(w.inFlight, flightRecord{
		size: size, bulkChangeCount: bulkChangeCount, loadBytes: w.inFlightBytes + size,
		proposedAt: now, sampleStart: sampleStart, appliedBytes: w.appliedBytes, isProbe: isProbe,
		followsBacklog: followsBacklog, hasSmallWrites: size <= writeCount*maxSmallWriteBytes,
		isInOverload: followsBacklog && w.limitedAt.Sub(w.backlogStart) >= minOverloadDuration,
	})
	w.inFlightBytes += size
	w.bulkChangeCount += bulkChangeCount
	if size >= largeBatchBytes {
		w.largeBatchCount++
	}
}

// removeBatch records that the oldest batch is applied.
func (w *commitWindow) removeBatch(now time.Time) {
	applied := w.inFlight[0]
	w.inFlight = w.inFlight[1:]
	w.committedCount = max(w.committedCount-1, 0)
	w.inFlightBytes -= applied.size
	w.bulkChangeCount -= applied.bulkChangeCount
	if applied.size >= largeBatchBytes {
		w.largeBatchCount--
	}
	w.appliedBytes += int64(applied.size)

	latency := max(now.Sub(applied.proposedAt), time.Microsecond)
	interval := max(now.Sub(applied.sampleStart), latency)
	rate := float64(w.appliedBytes-applied.appliedBytes) / interval.Seconds()
	w.updateStalls(&applied, rate, now)
	if w.isLatencyStep(&applied, latency) {
		w.raiseBaseLatency(latency, now)
	} else {
		w.updateBaseLatency(latency, applied.isProbe && !now.Before(w.probeAt), now)
	}
	w.lastAppliedAt, w.lastRate, w.lastLatency, w.lastLoadBytes = now, rate, latency, applied.loadBytes
	w.updateRates(rate, latency, now)
	w.updateStartup(&applied, latency, now)
}

func (w *commitWindow) updateStartup(applied *flightRecord, latency time.Duration, now time.Time) {
	switch {
	case w.hasCausedQueue || !w.isLimiting(now):
	case latency > w.baseLatency+inFlightDelay:
		w.hasCausedQueue = true
	default:
		w.maxRates[0] = max(w.maxRates[0], startupGain*float64(applied.loadBytes)/latency.Seconds())
	}
}

// updateStalls records the time without progress that neither the base latency nor the size of applied explains.
// Stalls come from syncs, retransmissions and scheduling. A smaller window would not shorten them, but would lower
// the throughput.
func (w *commitWindow) updateStalls(applied *flightRecord, rate float64, now time.Time) {
	if now.Sub(w.stallIntervalStart) >= stallInterval {
		w.stallBytes, w.stallIntervalStart = [2]int{0, w.stallBytes[0]}, now
	}
	if (applied.followsBacklog && !w.isLimitedByCPU(applied)) || rate == 0 {
		return
	}
	overdue := min(now.Sub(applied.proposedAt)-w.baseLatency, now.Sub(w.lastAppliedAt))
	transferTime := time.Duration(float64(applied.size) / rate * float64(time.Second))
	stall := overdue - transferTime
	if stall < inFlightDelay {
		return // the window covers it already
	}
	allowance := min(stallFactor*stall, maxCommitDelay)
	// The stall has lowered the rate of applied, so the rate from before it counts.
	w.stallBytes[0] = max(w.stallBytes[0], int(w.lastRate*allowance.Seconds()))
}

func (w *commitWindow) isLimitedByCPU(applied *flightRecord) bool {
	return applied.hasSmallWrites && w.lastRate > minCPULimitedBytesPerSecond
}

// isLatencyStep reports whether latency has risen by more than the load can explain. A queue raises the latency
// batch by batch, and at most in proportion to the bytes in flight. A longer route or a slower sync raises it at once.
func (w *commitWindow) isLatencyStep(applied *flightRecord, latency time.Duration) bool {
	// On a full link, a change of route or of the quorum raises the latency at once too. A larger window would
	// lengthen the queue and cause the next such step, so only a probe may raise the base.
	if applied.isInOverload && !w.isLimitedByCPU(applied) {
		return false
	}
	threshold := w.getTargetLatency()
	if applied.followsBacklog {
		threshold += maxCommitDelay
	}
	hasSimilarLoad := applied.loadBytes <= max(2*w.lastLoadBytes, minInFlightBytes/probeDivisor)
	return w.lastLatency > 0 && hasSimilarLoad && latency > max(2*w.lastLatency, threshold)
}

// raiseBaseLatency ends the limiting, which the outdated base has caused. After a stall, the next batch with a lower
// latency lowers the base again.
func (w *commitWindow) raiseBaseLatency(latency time.Duration, now time.Time) {
	w.baseLatency = latency
	if w.isLimiting(now) {
		w.limitedAt = now.Add(-rateInterval)
	}
}

func (w *commitWindow) updateBaseLatency(latency time.Duration, isProbe bool, now time.Time) {
	limit := 2*w.baseLatency + inFlightDelay
	switch {
	case isProbe && latency > limit:
		w.baseLatency = limit // one stall must not set the base, so the probe continues
	case isProbe:
		w.baseLatency, w.probeAt = latency, now.Add(probeInterval)
	case w.baseLatency == 0 || latency < w.baseLatency:
		w.baseLatency = latency
	}
}

func (w *commitWindow) updateRates(rate float64, latency time.Duration, now time.Time) {
	if w.isLimiting(now) && now.Sub(w.intervalStart) >= max(rateInterval, 2*w.getTargetLatency()) {
		w.maxRates, w.intervalStart = [2]float64{0, w.maxRates[0]}, now
	}
	if w.isLimiting(now) && latency > 2*w.getTargetLatency() { // the rates are outdated, or were a burst
		w.maxRates = [2]float64{w.maxRates[0] * lateRateFactor, w.maxRates[1] * lateRateFactor}
	}
	w.maxRates[0] = max(w.maxRates[0], rate)
	w.congestedRate = 0
	if latency > w.getTargetLatency()+maxCommitDelay {
		w.congestedRate = rate
	}
}
