package sitebench

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

// A probe is one UDP datagram, which the receiver returns with its own clock filled in:
//
//	sender's clock (8) | receiver's clock (8), zero in a request
const (
	probeBytes    = 16
	probeInterval = 50 * time.Millisecond
	// clockProbeInterval applies to a host that needs only the first host's clock.
	clockProbeInterval = 500 * time.Millisecond
	clockSampleCount   = 64
)

type clockSample struct{ roundTrip, offset time.Duration }

// prober measures the bare network between hosts, with no code of the product on the
// path, and estimates the first host's clock. It answers only hosts of the inventory.
type prober struct {
	socket    *net.UDPConn
	startTime time.Time
	hosts     map[netip.AddrPort]*inventory.Host
	reference netip.AddrPort
	targets   []netip.AddrPort
	interval  time.Duration
	writeEcho *writeEcho

	mutex        sync.Mutex
	clockSamples []clockSample
	clockOffset  time.Duration
	phaseStart   time.Duration
	echoMicros   map[string][]int64 // nil outside a phase
}

func getProbeAddress(host *inventory.Host) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr(host.Address), uint16(host.FirstPort))
}

func newProber(hosts *inventory.Inventory, self *inventory.Host) (*prober, error) {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(getProbeAddress(self)))
	if err != nil {
		return nil, fmt.Errorf("open the probe socket of host %q: %w", self.Name, err)
	}
	p := &prober{
		socket: socket, startTime: time.Now(), hosts: map[netip.AddrPort]*inventory.Host{},
		reference: getProbeAddress(&hosts.Hosts[0]), interval: clockProbeInterval,
	}
	p.writeEcho = newWriteEcho(hosts.Hosts, self.Name, func(packet []byte, target netip.AddrPort) {
		_, _ = socket.WriteToUDPAddrPort(packet, target) // counts as lost
	})
	isOnWritePath := self.Voters+self.Clients > 0
	if isOnWritePath {
		p.interval = probeInterval
	}
	for index, host := range hosts.Hosts {
		p.hosts[getProbeAddress(&host)] = &host
		if index == 0 || isOnWritePath && host.Voters > 0 {
			p.targets = append(p.targets, getProbeAddress(&host))
		}
	}
	return p, nil
}

// readLocalClock returns the time since the Unix epoch, unaffected by steps of the wall clock.
func (p *prober) readLocalClock() time.Duration {
	return time.Duration(p.startTime.UnixNano()) + time.Since(p.startTime)
}

// readSharedClock returns the estimate of the first host's clock, and whether there is one yet.
func (p *prober) readSharedClock() (now time.Duration, isKnown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.readLocalClock() + p.clockOffset, len(p.clockSamples) > 0
}

func (p *prober) sendProbes(ctx context.Context) {
	defer p.socket.Close()
	var packet [probeBytes]byte
	// All hosts send in the middle of each interval, so that one interval's probes describe one moment.
	for now, _ := p.readSharedClock(); syncutil.Sleep(ctx, p.interval-(now+p.interval/2)%p.interval) == nil; now, _ = p.readSharedClock() {
		for _, target := range p.targets {
			binary.BigEndian.PutUint64(packet[:], uint64(p.readLocalClock()))
			_, _ = p.socket.WriteToUDPAddrPort(packet[:], target) // counts as lost
		}
	}
}

func (p *prober) receiveProbes() {
	var packet [max(probeBytes, writeEchoBytes)]byte
	for {
		count, source, err := p.socket.ReadFromUDPAddrPort(packet[:])
		if errors.Is(err, net.ErrClosed) {
			return
		}
		sender := p.hosts[source]
		if sender != nil && count == writeEchoBytes {
			p.writeEcho.handlePacket(packet[:], sender)
		}
		if sender == nil || count != probeBytes {
			continue
		}
		if remoteTime := binary.BigEndian.Uint64(packet[8:]); remoteTime != 0 {
			p.recordEcho(source, time.Duration(binary.BigEndian.Uint64(packet[:])), time.Duration(remoteTime), p.readLocalClock())
			continue
		}
		binary.BigEndian.PutUint64(packet[8:], uint64(p.readLocalClock()))
		_, _ = p.socket.WriteToUDPAddrPort(packet[:probeBytes], source)
	}
}

func (p *prober) recordEcho(source netip.AddrPort, sendTime, remoteTime, receiveTime time.Duration) {
	roundTrip := receiveTime - sendTime
	if roundTrip < 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source == p.reference { // the fastest recent echo has the least asymmetric queueing
		p.clockSamples = append(p.clockSamples[len(p.clockSamples)/clockSampleCount:], clockSample{roundTrip, remoteTime - sendTime - roundTrip/2})
		p.clockOffset = slices.MinFunc(p.clockSamples, func(a, b clockSample) int { return cmp.Compare(a.roundTrip, b.roundTrip) }).offset
	}
	if offset := sendTime + p.clockOffset - p.phaseStart; offset >= 0 && p.echoMicros != nil {
		if slots := p.echoMicros[p.hosts[source].Name]; offset/probeInterval < time.Duration(len(slots)) {
			slots[offset/probeInterval] = max(roundTrip.Microseconds(), 1)
		}
	}
}

// recordPhase keeps the round trips of the probes that are sent within duration of start, until finish is called.
func (p *prober) recordPhase(start, duration time.Duration) (finish func() map[string][]int64) {
	echoMicros := map[string][]int64{}
	if p.interval == probeInterval {
		for _, target := range p.targets {
			echoMicros[p.hosts[target].Name] = make([]int64, duration/probeInterval)
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.phaseStart, p.echoMicros = start, echoMicros
	return func() map[string][]int64 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.echoMicros = nil
		return echoMicros
	}
}
