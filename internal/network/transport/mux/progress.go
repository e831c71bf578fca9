package mux

import "time"

// A transfer makes progress when a marker or its pong arrives. It is slow while the pongs are late, which the
// following markers tell the receiver. Any frame may then be waiting behind it. Other pings cannot fake progress,
// and a fast link reports none, so its timeouts stay short.
const (
	// slowQueueDelay is above the queue of a paced stream, and well below targetQueueDelay.
	slowQueueDelay = 50 * time.Millisecond
	// A queue spaces its pongs out. Those that a pause or a partition has held arrive in one or two groups.
	minSpacedCount = 2
	minMarkerGap   = 5 * time.Millisecond
	presumedDelay  = maxQueueAllowance / queueAllowanceFactor
	// A queue explains a silence of queueAllowanceFactor times its delay, which covers a retransmission.
	queueAllowanceFactor = 4
	maxQueueAllowance    = 2 * time.Second
	// A restart would discard a transfer, so it may pause for half as long as it has taken, up to MaxPauseAllowance.
	// That covers a resumption after a silent address change, and leaves a request time to move to another node.
	MaxPauseAllowance = 3 * time.Second
	// A slow transfer counts as unfinished for ResumptionTimeout after its last marker, and another for
	// fastTransferTimeout.
	ResumptionTimeout   = 15 * time.Second
	fastTransferTimeout = time.Second
)

// Transfer describes the bulk data of a session, in either direction.
type Transfer struct {
	// IsActive means that stream data has filled a marker interval recently, and IsSlow that the link delays it.
	IsActive, IsSlow bool
	// Idle is the time since the last progress of a slow transfer. It may last for PauseAllowance.
	Idle, PauseAllowance time.Duration
	// QueueAllowance is how much later than usual a reply may arrive on the same link.
	QueueAllowance time.Duration
}

// slowTransfer is the state of one direction. Its times count from Session.startTime.
type slowTransfer struct {
	delay                 time.Duration // 0 unless the transfer is slow
	startTime, markerTime time.Duration
}

func (t *slowTransfer) recordMarker(now, delay time.Duration) {
	if t.delay == 0 {
		t.startTime = now
	}
	t.delay, t.markerTime = delay, now
}

func (t *slowTransfer) getDuration() time.Duration {
	if t.delay == 0 {
		return 0
	}
	return t.markerTime - t.startTime
}

func (t *slowTransfer) getTransfer(now time.Duration) Transfer {
	idle := now - t.markerTime
	if t.delay == 0 || idle >= ResumptionTimeout {
		return Transfer{}
	}
	queueAllowance := min(queueAllowanceFactor*t.delay, maxQueueAllowance)
	transfer := Transfer{
		IsActive:       true,
		IsSlow:         true,
		Idle:           idle,
		PauseAllowance: max(queueAllowance, min(t.getDuration()/2, MaxPauseAllowance)),
	}
	if idle < queueAllowance {
		transfer.QueueAllowance = queueAllowance
	}
	return transfer
}

// progress has no clock and no lock.
type progress struct {
	inbound, outbound slowTransfer
	// pongTime and pongDelay belong to the last pong. spacedCount counts the pongs of markers that have arrived apart
	// since the last one that was not late.
	pongTime, pongDelay time.Duration
	spacedCount         int
	// Until presumedEndTime, every marker counts as delayed by presumedDelay at least.
	presumedEndTime time.Duration
	// activeEndTime is fastTransferTimeout after a marker was last sent or received.
	activeEndTime time.Duration

	// receivedBytes counts the stream bytes that have arrived since periodStartTime.
	periodStartTime time.Duration
	receivedBytes   int64
}

func (p *progress) recordPong(now, delay time.Duration, answersMarker bool) {
	arrivalGap := now - p.pongTime
	sendGap := arrivalGap - (delay - p.pongDelay)
	switch {
	case p.pongDelay < slowQueueDelay || delay < slowQueueDelay:
		p.spacedCount, p.outbound.delay = 0, 0
	case answersMarker && arrivalGap >= max(sendGap/2, minMarkerGap):
		p.spacedCount++
	}
	p.pongTime, p.pongDelay = now, delay
	if p.spacedCount < minSpacedCount {
		delay = 0
	}
	if delay = max(delay, p.getPresumedDelay(now)); answersMarker && delay > 0 {
		p.outbound.recordMarker(now, delay)
	}
}

func (p *progress) getPresumedDelay(now time.Duration) time.Duration {
	if now < p.presumedEndTime {
		return presumedDelay
	}
	return 0
}

// PresumeSlowLink covers the first window, before which nothing is measured. It lowers an assumed window to two
// minimal ones, and makes every transfer count as slow for duration.
func (s *Session) PresumeSlowLink(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.assumedBytes = min(s.window.assumedBytes, 2*minSendWindowBytes)
	s.progress.presumedEndTime = time.Since(s.startTime) + duration
}

func (p *progress) recordInboundPing(now time.Duration, sequence uint64) {
	switch {
	case isMarker(sequence):
		p.inbound.recordMarker(now, max(decodeMarkerDelay(sequence), p.getPresumedDelay(now)))
		p.activeEndTime = now + fastTransferTimeout
	case now-p.inbound.markerTime > MaxPauseAllowance: // the connection works, so the transfer has ended
		p.inbound.delay = 0
	}
}

// The sequence of a marker is markerFlag, and the delay of the sender's slow transfer in milliseconds or 0.
// A peer of version 2 echoes any sequence.
const markerFlag = 1 << 63

func isMarker(sequence uint64) bool { return sequence&markerFlag != 0 }

func decodeMarkerDelay(sequence uint64) time.Duration {
	return time.Duration(uint32(sequence)) * time.Millisecond
}

func (s *Session) appendMarkerLocked() {
	s.appendPingLocked(markerFlag | uint64(uint32(s.progress.outbound.delay.Milliseconds())))
	s.progress.activeEndTime = time.Since(s.startTime) + fastTransferTimeout
}

// measureInboundBytes returns a number of stream bytes that have arrived within targetQueueDelay.
func (p *progress) measureInboundBytes(now time.Duration) int64 {
	if now-p.periodStartTime > targetQueueDelay {
		p.periodStartTime, p.receivedBytes = now, 0
	}
	return p.receivedBytes
}

func (p *progress) getTransfer(now time.Duration) Transfer {
	inbound, outbound := p.inbound.getTransfer(now), p.outbound.getTransfer(now)
	transfer := inbound
	if !inbound.IsSlow || outbound.IsSlow && outbound.Idle-outbound.PauseAllowance < inbound.Idle-inbound.PauseAllowance {
		transfer = outbound
	}
	transfer.QueueAllowance = max(inbound.QueueAllowance, outbound.QueueAllowance)
	transfer.IsActive = transfer.IsSlow || now < p.activeEndTime
	return transfer
}

func (s *Session) getTransferLocked() Transfer {
	if !s.hasSendWindow() || s.err != nil {
		return Transfer{}
	}
	return s.progress.getTransfer(time.Since(s.startTime))
}
