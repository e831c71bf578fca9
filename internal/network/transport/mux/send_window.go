package mux

import (
	"math"
	"time"
)

// The send window bounds the stream bytes between this session and the peer's reader, wherever they wait: in the
// kernel, a relay or a modem. A pong confirms every byte before its ping, and gives a delivery rate. The window is
//
//	the highest delivery rate x (base round trip + targetQueueDelay)
//
// A marker is a ping that follows each quarter of the window. See journal/send-window.md.
const (
	targetQueueDelay = 200 * time.Millisecond
	// minMarkerInterval, with the headers of a segment, a marker and a TLS record, fits one packet.
	minMarkerInterval  = 1200
	maxMarkerInterval  = 256 << 10
	markersPerWindow   = 4
	minSendWindowBytes = 2 * minMarkerInterval
	// DefaultSendWindowBytes is TCP's initial congestion window.
	DefaultSendWindowBytes = 14_400
	// A stream with fewer than exemptBytes in flight ignores the window, so a renewal never waits for it.
	exemptBytes = 512

	// A shaper passes a burst at any rate. So a sample below maxShaperBurstBytes at most doubles the window.
	maxShaperBurstBytes = 8 << 10
	smallSampleGain     = 2
	largeSampleGain     = 8

	// Other traffic can cause the delay, and would starve a window that yields at once. So the window
	// halves in slowHalfLife, unless the delay exceeds severeQueueDelay.
	slowHalfLife     = 30 * time.Second
	fastHalfLife     = time.Second
	severeQueueDelay = 2 * time.Second
)

// checkpoint is an unanswered ping. Its times count from Session.startTime.
type checkpoint struct {
	dataOffset    int64  // the stream bytes before the ping
	sessionOffset uint64 // all bytes through the ping
	// firstDataTime is when the first stream byte after the previous checkpoint was sent, if there is one.
	firstDataTime time.Duration
	// inFlightBytes were unconfirmed when the ping was sent, and had been sent within sendDuration.
	inFlightBytes int64
	sendDuration  time.Duration
}

// sendWindow has no clock and no lock. Its offsets count stream bytes.
type sendWindow struct {
	// The window is the larger of these two. assumedBytes is 0 from the first sign that it overfills the link.
	measuredBytes, assumedBytes int64

	sentOffset, markedOffset, confirmedOffset int64
	firstUnmarkedTime                         time.Duration
	checkpoints                               []checkpoint // oldest first

	baseRTT    time.Duration // 0 before the first pong
	updateTime time.Duration // of the last pong
	fullTime   time.Duration // of the last pong that found the window full
}

func (w *sendWindow) getBytes() int64 {
	return max(w.measuredBytes, w.assumedBytes, minSendWindowBytes)
}

func (w *sendWindow) getInFlightBytes() int64 { return w.sentOffset - w.confirmedOffset }
func (w *sendWindow) isFull() bool            { return w.getInFlightBytes() >= w.getBytes() }

// getMarkerInterval does not trust a large assumedBytes: on a slow link, the first markers must arrive soon.
func (w *sendWindow) getMarkerInterval() int64 {
	trustedBytes := max(w.measuredBytes, min(w.assumedBytes, DefaultSendWindowBytes), w.getInFlightBytes()/2)
	return min(max(trustedBytes/markersPerWindow, minMarkerInterval), maxMarkerInterval)
}

// needsMarker keeps the invariant that a full window has an unanswered ping, even if the window has just shrunk.
func (w *sendWindow) needsMarker() bool {
	return w.sentOffset-w.markedOffset >= w.getMarkerInterval() || w.isFull() && len(w.checkpoints) == 0
}

func (w *sendWindow) recordPing(now time.Duration, sessionOffset uint64) {
	added := checkpoint{
		dataOffset:    w.sentOffset,
		sessionOffset: sessionOffset,
		firstDataTime: w.firstUnmarkedTime,
		inFlightBytes: w.getInFlightBytes(),
	}
	w.markedOffset, w.checkpoints = w.sentOffset, append(w.checkpoints, added)
	for _, oldest := range w.checkpoints {
		if oldest.dataOffset > w.confirmedOffset {
			w.checkpoints[len(w.checkpoints)-1].sendDuration = now - oldest.firstDataTime
			break
		}
	}
}

// recordPong confirms the oldest checkpoint, which must exist. hasStandingQueue means that pongs have long been late.
func (w *sendWindow) recordPong(now, rtt time.Duration, hasStandingQueue bool) (confirmed checkpoint) {
	if w.isFull() {
		w.fullTime = now
	}
	confirmed, w.checkpoints = w.checkpoints[0], w.checkpoints[1:]
	w.confirmedOffset = confirmed.dataOffset
	w.updateBaseRTT(max(rtt, 1), confirmed.inFlightBytes)

	// A late pong behind little data more often means a pause of either process than a window that is too large.
	delay := rtt - w.baseRTT
	if delay > targetQueueDelay && (hasStandingQueue || confirmed.inFlightBytes >= w.getBytes()/2) {
		halfLife := slowHalfLife
		if delay > severeQueueDelay {
			halfLife = fastHalfLife
		}
		elapsed := min(now-w.updateTime, fastHalfLife) // so that one pause halves the window at most once
		w.measuredBytes = int64(math.Round(float64(w.measuredBytes) * math.Exp2(-elapsed.Seconds()/halfLife.Seconds())))
		w.assumedBytes = 0
	}
	w.updateTime = now

	maxGain := float64(largeSampleGain)
	if confirmed.inFlightBytes < maxShaperBurstBytes {
		maxGain = smallSampleGain
	}
	gain := min(float64(w.baseRTT+targetQueueDelay)/float64(max(rtt, confirmed.sendDuration, 1)), maxGain)
	w.measuredBytes = max(w.measuredBytes, int64(gain*float64(confirmed.inFlightBytes)))
	return confirmed
}

// provesFastLink reports whether a prompt pong for confirmed ends a slow transfer. One that fills its window also
// finds an empty queue after a stall or a resumption, and often if that window holds only a few packets.
func (w *sendWindow) provesFastLink(now time.Duration, confirmed checkpoint, answersMarker bool) bool {
	if now-w.fullTime > fastTransferTimeout {
		return true
	}
	return answersMarker && w.getBytes() >= DefaultSendWindowBytes && confirmed.inFlightBytes > w.getBytes()/2
}

// updateBaseRTT lets the base rise with the pings that wait behind almost no data, as it must if the route changes.
func (w *sendWindow) updateBaseRTT(rtt time.Duration, inFlightBytes int64) {
	switch {
	case w.baseRTT == 0 || rtt < w.baseRTT:
		w.baseRTT = rtt
	case inFlightBytes <= minSendWindowBytes:
		w.baseRTT += min(rtt-w.baseRTT, targetQueueDelay) / 8
	}
}

// getWindowAllowanceLocked returns how many bytes s may add to the connection.
func (s *Stream) getWindowAllowanceLocked() int {
	if !s.session.hasSendWindow() {
		return MaxSegmentBytes
	}
	window := &s.session.window
	if s.windowOffset <= window.confirmedOffset {
		s.inFlightBytes = 0
	}
	if window.isFull() {
		return int(max(exemptBytes-s.inFlightBytes, 0))
	}
	return int(min(window.getMarkerInterval(), MaxSegmentBytes))
}

// recordSendLocked follows each data segment of s.
func (s *Stream) recordSendLocked(byteCount int) {
	session := s.session
	if !session.hasSendWindow() {
		return
	}
	window := &session.window
	if window.sentOffset == window.markedOffset {
		window.firstUnmarkedTime = time.Since(session.startTime)
	}
	window.sentOffset += int64(byteCount)
	s.windowOffset = window.sentOffset
	s.inFlightBytes += int64(byteCount)
	if window.needsMarker() {
		session.appendMarkerLocked()
	}
}

func (s *Session) hasSendWindow() bool { return s.config.SendWindowBytes > 0 }

// confirmCheckpointLocked handles a pong. Pongs arrive in the order of their pings.
func (s *Session) confirmCheckpointLocked(now, rtt time.Duration, answersMarker bool) {
	window := &s.window
	if len(window.checkpoints) == 0 {
		return
	}
	confirmed := window.recordPong(now, rtt, s.progress.outbound.getDuration() >= fastHalfLife)
	delay := rtt - window.baseRTT
	if delay < slowQueueDelay && !window.provesFastLink(now, confirmed, answersMarker) {
		delay = max(delay, s.progress.outbound.delay)
	}
	s.progress.recordPong(now, delay, answersMarker)
	s.retained.discardBefore(confirmed.sessionOffset)
	if window.needsMarker() {
		s.appendMarkerLocked()
		s.sendable.notify()
	}
	s.wakeBlockedStreamsLocked()
}

// AssumeSendWindow raises the window to byteCount, which another connection on the same link has measured.
// It has no effect once this session has seen that an assumed window overfills its link.
func (s *Session) AssumeSendWindow(byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.assumeSendWindowLocked(byteCount)
}

func (s *Session) assumeSendWindowLocked(byteCount int64) {
	if s.window.assumedBytes > 0 && byteCount > s.window.assumedBytes {
		s.window.assumedBytes = byteCount
		s.wakeBlockedStreamsLocked()
	}
}

// DropAssumedSendWindow undoes AssumeSendWindow, because another connection has found the link to be slow.
func (s *Session) DropAssumedSendWindow() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.assumedBytes = min(s.window.assumedBytes, s.config.SendWindowBytes)
}
