//go:build linux

package packetnet

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const maxPacketsInFlight = 30_000

// LinkConfig describes one direction of a path.
type LinkConfig struct {
	Delay time.Duration
	// LossPercent of the packets are dropped, independently of each other.
	LossPercent float64
	// MegabitsPerSecond is unlimited if 0. A packet that would wait longer than MaxQueueDelay is dropped.
	MegabitsPerSecond float64
	MaxQueueDelay     time.Duration
}

// Link is a FIFO queue followed by a delay.
type Link struct {
	config   LinkConfig
	inFlight chan scheduledPacket

	mutex      sync.Mutex
	idleTime   time.Time // when the queue will be empty
	sentBytes  int64
	resumeTime time.Time
}

type scheduledPacket struct {
	packet      packet
	arrivalTime time.Time
}

// AddLink returns a link for Connect.
func (n *Network) AddLink(config LinkConfig) *Link {
	link := &Link{config: config, inFlight: make(chan scheduledPacket, maxPacketsInFlight)}
	n.workers.Go(func() {
		for {
			select {
			case scheduled := <-link.inFlight:
				time.Sleep(time.Until(scheduled.arrivalTime))
				time.Sleep(time.Until(link.getResumeTime()))
				n.deliverPacket(scheduled.packet)
			case <-n.closed:
				return
			}
		}
	})
	return link
}

// Stall delivers no packet for duration, as a machine without CPU does.
func (l *Link) Stall(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.resumeTime = time.Now().Add(duration)
}

func (l *Link) getResumeTime() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.resumeTime
}

// GetSentBytes returns the size of the IP packets that have entered the queue, lost ones included.
func (l *Link) GetSentBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sentBytes
}

func (l *Link) enqueuePacket(p packet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now := time.Now(); l.idleTime.Before(now) {
		l.idleTime = now
	} else if l.idleTime.Sub(now) > l.config.MaxQueueDelay {
		return
	}
	if l.config.MegabitsPerSecond > 0 {
		l.idleTime = l.idleTime.Add(time.Duration(float64(8*len(p)) / l.config.MegabitsPerSecond * float64(time.Microsecond)))
	}
	l.sentBytes += int64(len(p))
	if 100*rand.Float64() < l.config.LossPercent {
		return
	}
	select {
	case l.inFlight <- scheduledPacket{slices.Clone(p), l.idleTime.Add(l.config.Delay)}:
	default:
	}
}

// GetQueueDelay returns how long a packet that entered the queue now would wait.
func (l *Link) GetQueueDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(0, time.Until(l.idleTime))
}
