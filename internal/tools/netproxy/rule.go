package netproxy

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// ipPayloadBytes is what one IP packet of 1,500 bytes carries.
	ipPayloadBytes = 1448
	// minRetransmitDelay applies to a path with no delay.
	minRetransmitDelay = time.Millisecond
)

// Selector chooses hosts. It must always give the same answer for one host.
type Selector func(*Host) bool

// AnyHost selects every host.
func AnyHost(*Host) bool { return true }

// Hosts selects the given hosts.
func Hosts(hosts ...*Host) Selector {
	return func(host *Host) bool { return slices.Contains(hosts, host) }
}

// Site selects the hosts of one site.
func Site(name string) Selector {
	return func(host *Host) bool { return host.Site == name }
}

// Except selects the hosts that selector does not.
func Except(selector Selector) Selector {
	return func(host *Host) bool { return !selector(host) }
}

// Rule applies to traffic in one direction. The effects of all matching rules add up.
type Rule struct {
	From, To Selector
	// Delay is the one-way propagation delay.
	Delay time.Duration
	// LossRatio is the share of IP packets that are lost. Each is retransmitted after 1.25 round trips, and
	// delays the bytes behind it on its connection meanwhile. The sender keeps its rate, as with BBR.
	LossRatio float64
	// Link, if not nil, is a bottleneck that all matching traffic shares.
	Link *Link
	// Drop is a black hole: no data, FIN or reset passes, and dials in both
	// directions hang. Data in the opposite direction still flows.
	Drop bool
	// DropDials makes dials hang and leaves established connections alone.
	DropDials bool
}

// AddRules applies rules, to existing connections too, until remove is called.
func (n *Network) AddRules(rules ...Rule) (remove func()) {
	added := make([]*Rule, len(rules))
	for index, rule := range rules {
		added[index] = &rule
	}
	n.updateRules(func(current []*Rule) []*Rule { return append(current, added...) })
	return func() {
		n.updateRules(func(current []*Rule) []*Rule {
			return slices.DeleteFunc(current, func(rule *Rule) bool { return slices.Contains(added, rule) })
		})
	}
}

func (n *Network) updateRules(update func([]*Rule) []*Rule) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules.Store(new(update(slices.Clone(*n.rules.Load()))))
}

// AddRTT adds a round-trip time between two groups of hosts.
func (n *Network) AddRTT(first, second Selector, rtt time.Duration) (remove func()) {
	return n.AddRules(Rule{From: first, To: second, Delay: rtt / 2}, Rule{From: second, To: first, Delay: rtt / 2})
}

// GetRTT returns the round-trip time between two hosts, without queueing.
func (n *Network) GetRTT(first, second *Host) time.Duration {
	return n.computePath(first, second).delay + n.computePath(second, first).delay
}

// Partition adds a two-way black hole between two groups of hosts.
func (n *Network) Partition(first, second Selector) (heal func()) {
	return n.AddRules(Rule{From: first, To: second, Drop: true}, Rule{From: second, To: first, Drop: true})
}

// AddLoss loses lossRatio of the packets between two groups of hosts, in both directions.
func (n *Network) AddLoss(first, second Selector, lossRatio float64) (remove func()) {
	return n.AddRules(
		Rule{From: first, To: second, LossRatio: lossRatio},
		Rule{From: second, To: first, LossRatio: lossRatio},
	)
}

// Link is a bandwidth cap with one FIFO queue. A sender that has data keeps the
// queue full, as loss-based congestion control does, and every byte of every
// connection on the link waits behind it.
type Link struct {
	bytesPerSecond float64
	queueDepth     time.Duration

	mutex     sync.Mutex
	busyUntil time.Time
	sentBytes int64
}

// NewLink returns a link whose full queue takes queueDepth to drain.
// bitsPerSecond must be positive.
func NewLink(bitsPerSecond int64, queueDepth time.Duration) *Link {
	return &Link{bytesPerSecond: float64(bitsPerSecond) / 8, queueDepth: queueDepth}
}

// QueueDelay returns how long a byte that entered the queue now would wait.
func (l *Link) QueueDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(0, time.Until(l.busyUntil))
}

// SentBytes returns the number of bytes that have entered the link.
func (l *Link) SentBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sentBytes
}

// enqueue returns the time at which the last of byteCount bytes leaves the link.
func (l *Link) enqueue(now time.Time, byteCount int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sentBytes += int64(byteCount)
	l.busyUntil = getLater(l.busyUntil, now).Add(time.Duration(float64(byteCount) / l.bytesPerSecond * float64(time.Second)))
	return l.busyUntil
}

// path is the combined effect of one version of the rules on one direction.
type path struct {
	rules        *[]*Rule
	delay        time.Duration
	links        []*Link
	segmentBytes int // the most that one connection may put in a queue at a time
	drop         bool
	dropDials    bool
	lossRatio    float64
	// retransmitDelay is what each loss of a packet adds to its delay.
	retransmitDelay time.Duration
}

func (n *Network) computePath(from, to *Host) *path {
	const segmentDuration, packetBytes = 2 * time.Millisecond, 1500
	result := &path{rules: n.rules.Load(), segmentBytes: maxReadBytes}
	var reverseDelay time.Duration
	for _, rule := range *result.rules {
		if rule.From(to) && rule.To(from) {
			reverseDelay += rule.Delay
		}
		if !rule.From(from) || !rule.To(to) {
			continue
		}
		result.lossRatio = 1 - (1-result.lossRatio)*(1-rule.LossRatio)
		result.delay += rule.Delay
		result.drop = result.drop || rule.Drop
		result.dropDials = result.dropDials || rule.DropDials
		if rule.Link != nil {
			result.links = append(result.links, rule.Link)
			result.segmentBytes = min(result.segmentBytes, max(packetBytes, int(rule.Link.bytesPerSecond*segmentDuration.Seconds())))
		}
	}
	// The sender waits a quarter of the round trip for reordering.
	result.retransmitDelay = max((result.delay+reverseDelay)*5/4, minRetransmitDelay)
	return result
}

// drawLossDelay returns how long retransmissions delay a segment of byteCount bytes.
func (p *path) drawLossDelay(byteCount int) (delay time.Duration) {
	if p.lossRatio == 0 {
		return 0
	}
	packetCount := math.Ceil(float64(byteCount) / ipPayloadBytes)
	chance := 1 - math.Pow(1-p.lossRatio, packetCount)
	for rand.Float64() < chance {
		delay += p.retransmitDelay
		chance = min(p.lossRatio, 0.5) // the copy can be lost too, but not forever
	}
	return delay
}

// schedule returns when byteCount bytes sent at now arrive, and when every queue
// on the path has room for the sender's next segment.
func (p *path) schedule(now time.Time, byteCount int) (arrival, nextSend time.Time) {
	arrival, nextSend = now, now
	for _, link := range p.links {
		departure := link.enqueue(now, byteCount)
		arrival, nextSend = getLater(arrival, departure), getLater(nextSend, departure.Add(-link.queueDepth))
	}
	return arrival.Add(p.delay + p.drawLossDelay(byteCount)), nextSend
}

func getLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
