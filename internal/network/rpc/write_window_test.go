package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	modelWriteBytes = 16 << 10
	modelStep       = time.Millisecond
)

// modelClient always has a write to send.
type modelClient struct {
	window    writeWindow
	path      writePath
	roundTrip time.Duration
	// inFlight is in the order of its answerTimes.
	inFlight    []*call
	answerTimes []time.Time
	answerCount int
	maxDelay    time.Duration
}

// bottleneckModel is one queue, first in and first out, that all clients share.
type bottleneckModel struct {
	bytesPerSecond float64
	now, busyUntil time.Time
	clients        []*modelClient
}

func newBottleneckModel(bytesPerSecond float64) *bottleneckModel {
	start := time.Unix(1e9, 0)
	return &bottleneckModel{bytesPerSecond: bytesPerSecond, now: start, busyUntil: start}
}

func (m *bottleneckModel) addClient(roundTrip time.Duration) *modelClient {
	added := &modelClient{window: newWriteWindow(), roundTrip: roundTrip}
	added.path.restart(roundTrip)
	m.clients = append(m.clients, added)
	return added
}

// runFor returns the share of the capacity that each client has got.
func (m *bottleneckModel) runFor(duration time.Duration) (shares []float64) {
	for _, sender := range m.clients {
		sender.answerCount, sender.maxDelay = 0, 0
	}
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(modelStep) {
		for _, sender := range m.clients {
			sender.receiveOutcomes(m.now)
			m.sendWrites(sender)
		}
	}
	for _, sender := range m.clients {
		shares = append(shares, float64(sender.answerCount*modelWriteBytes)/duration.Seconds()/m.bytesPerSecond)
	}
	return shares
}

func (m *bottleneckModel) sendWrites(sender *modelClient) {
	for sender.window.admitWrite(&sender.path, m.now) {
		write := &call{chargedBytes: modelWriteBytes}
		sender.path.startFlight(write, m.now)
		if m.busyUntil.Before(m.now) {
			m.busyUntil = m.now
		}
		m.busyUntil = m.busyUntil.Add(time.Duration(modelWriteBytes / m.bytesPerSecond * float64(time.Second)))
		sender.inFlight = append(sender.inFlight, write)
		sender.answerTimes = append(sender.answerTimes, m.busyUntil.Add(sender.roundTrip))
	}
}

func (c *modelClient) receiveOutcomes(now time.Time) {
	for len(c.inFlight) > 0 && !c.answerTimes[0].After(now) {
		flight := c.inFlight[0].flight
		c.inFlight[0].endFlight()
		c.inFlight, c.answerTimes = c.inFlight[1:], c.answerTimes[1:]
		c.window.recordOutcome(flight, now)
		c.answerCount++
		c.maxDelay = max(c.maxDelay, now.Sub(flight.sendTime))
	}
}

func TestWriteWindowsShareABottleneckWithAShortQueue(t *testing.T) {
	for _, bytesPerSecond := range []float64{5e6, 20e6, 100e6, 300e6} {
		model := newBottleneckModel(bytesPerSecond)
		for _, roundTrip := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 30 * time.Millisecond} {
			model.addClient(roundTrip)
			model.runFor(3 * time.Second) // so the next client finds a standing queue
		}
		model.runFor(10 * time.Second)
		shares := model.runFor(30 * time.Second)
		assert.Greater(t, shares[0]+shares[1]+shares[2], 0.98)
		for index, sender := range model.clients {
			assert.Greater(t, shares[index], 0.25, "client %d at %g bytes per second", index, bytesPerSecond)
			assert.Less(t, sender.maxDelay, sender.roundTrip+100*time.Millisecond)
		}
	}
}

func TestWriteWindowFollowsALongerRoundTripUnderCongestion(t *testing.T) {
	for _, step := range []time.Duration{30, 70, 100, 250, 500} {
		model := newBottleneckModel(50e6)
		sender := model.addClient(20 * time.Millisecond)
		model.runFor(5 * time.Second)
		sender.roundTrip += step * time.Millisecond
		model.runFor(10 * time.Second)
		shares := model.runFor(10 * time.Second)
		assert.Greater(t, shares[0], 0.8, "after a step of %d ms", step)
	}
}
