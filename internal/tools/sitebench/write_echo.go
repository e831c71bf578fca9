package sitebench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

// A write echo takes the legs of a write, with no code of the product: from a client's host to the leader's, to each
// voter's, which syncs a file, to the voters of the client's site and the leader, which count a majority, and to the
// client, which takes the first result. Each leg is one UDP datagram on the probe socket:
//
//	leg (1) | client's host (4) | leader's host (4) | client's clock (8)
const (
	writeEchoBytes = 17
	// echoSyncBytes is about one batch at 30,000 writes/s.
	echoSyncBytes = 12 << 10
	// echoTimeout bounds the state of an echo whose datagrams are lost. Such an echo counts with this latency.
	echoTimeout = 2 * time.Second
	// maxQueuedEchoSyncs covers echoTimeout for 25 client hosts.
	maxQueuedEchoSyncs = 1024
)

type echoLeg uint8

const (
	legRequest echoLeg = iota + 1
	legAppend
	legAnnouncement
	legResult
)

// echoID names one echo. The hosts are indexes in the inventory.
type echoID struct {
	clientHost, leaderHost uint32
	sendTime               time.Duration
}

type echoTally struct {
	voterCount int
	startTime  time.Time
}

// writeEcho is one host's part in the write echoes of all hosts.
type writeEcho struct {
	hosts      []inventory.Host
	self       uint32
	majority   int
	sendPacket func(packet []byte, target netip.AddrPort)
	startTime  time.Time
	appends    chan echoID
	// leader is the voter of this host that led at its last status, or nil.
	leader atomic.Pointer[localNode]

	mutex     sync.Mutex // guards the fields below
	tallies   map[echoID]echoTally
	pending   map[time.Duration]bool // by sendTime
	latencies bench.Histogram
}

func newWriteEcho(hosts []inventory.Host, self string, sendPacket func([]byte, netip.AddrPort)) *writeEcho {
	echo := &writeEcho{
		hosts: hosts, sendPacket: sendPacket, startTime: time.Now(), appends: make(chan echoID, maxQueuedEchoSyncs),
		tallies: map[echoID]echoTally{},
	}
	voterCount := 0
	for index, host := range hosts {
		voterCount += host.Voters
		if host.Name == self {
			echo.self = uint32(index)
		}
	}
	echo.majority = voterCount/2 + 1
	return echo
}

func (e *writeEcho) recordLeadership(n *localNode, isLeader bool) {
	if isLeader {
		e.leader.Store(n)
	} else {
		e.leader.CompareAndSwap(n, nil)
	}
}

// sendLeg sends a datagram to each host that has a part in leg.
func (e *writeEcho) sendLeg(leg echoLeg, id echoID) {
	packet := binary.BigEndian.AppendUint32([]byte{byte(leg)}, id.clientHost)
	packet = binary.BigEndian.AppendUint32(packet, id.leaderHost)
	packet = binary.BigEndian.AppendUint64(packet, uint64(id.sendTime))
	for index := range uint32(len(e.hosts)) {
		host := &e.hosts[index]
		isRecipient := host.Voters > 0
		switch leg {
		case legAnnouncement:
			isRecipient = isRecipient && (index == id.leaderHost || host.Site == e.hosts[id.clientHost].Site)
		case legResult:
			isRecipient = index == id.clientHost
		}
		if isRecipient {
			e.sendPacket(packet, getProbeAddress(host))
		}
	}
}

// handlePacket takes writeEchoBytes from sender.
func (e *writeEcho) handlePacket(packet []byte, sender *inventory.Host) {
	id := echoID{
		clientHost: binary.BigEndian.Uint32(packet[1:]), leaderHost: binary.BigEndian.Uint32(packet[5:]),
		sendTime: time.Duration(binary.BigEndian.Uint64(packet[9:])),
	}
	if id.clientHost >= uint32(len(e.hosts)) {
		return
	}
	switch echoLeg(packet[0]) {
	case legRequest:
		if e.leader.Load() != nil {
			id.leaderHost = e.self
			e.sendLeg(legAppend, id)
		}
	case legAppend:
		select {
		case e.appends <- id:
		default:
		}
	case legAnnouncement:
		if e.countVoters(id, sender.Voters) {
			e.sendLeg(legResult, id)
		}
	case legResult:
		e.recordResult(id.sendTime)
	}
}

func (e *writeEcho) countVoters(id echoID, voterCount int) (completesMajority bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	tally, isKnown := e.tallies[id]
	if !isKnown {
		tally.startTime = time.Now()
		maps.DeleteFunc(e.tallies, func(_ echoID, old echoTally) bool {
			return tally.startTime.Sub(old.startTime) > echoTimeout
		})
	}
	hadMajority := tally.voterCount >= e.majority
	tally.voterCount += voterCount
	e.tallies[id] = tally
	return !hadMajority && tally.voterCount >= e.majority
}

func (e *writeEcho) recordResult(sendTime time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.pending[sendTime] {
		delete(e.pending, sendTime)
		e.latencies.RecordDuration(time.Since(e.startTime) - sendTime)
	}
}

// syncAppends serves the appends until ctx ends, with one sync for all that have arrived during the last.
func (e *writeEcho) syncAppends(ctx context.Context, directory string) (err error) {
	path := filepath.Join(directory, fmt.Sprintf("echo-%d.tmp", e.self))
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), vfs.Default.Remove(path)) }()
	content := make([]byte, echoSyncBytes)
	for {
		var ids []echoID
		select {
		case <-ctx.Done():
			return nil
		case first := <-e.appends:
			ids = append(ids, first)
		}
		for range len(e.appends) {
			ids = append(ids, <-e.appends)
		}
		if _, err := file.WriteAt(content, 0); err != nil {
			return err
		}
		if err := file.SyncData(); err != nil {
			return err
		}
		for _, id := range ids {
			e.sendLeg(legAnnouncement, id)
		}
	}
}

// measureEchoes starts an echo in each probeInterval until ctx ends.
func (e *writeEcho) measureEchoes(ctx context.Context) bench.Histogram {
	latencies, pending := bench.NewHistogram(), map[time.Duration]bool{}
	e.mutex.Lock()
	e.latencies, e.pending = latencies, pending
	e.mutex.Unlock()
	pollUntilDone(ctx, func() time.Duration { return probeInterval }, func(context.Context) {
		id := echoID{clientHost: e.self, sendTime: time.Since(e.startTime)}
		e.mutex.Lock()
		pending[id.sendTime] = true
		e.mutex.Unlock()
		e.sendLeg(legRequest, id)
	})
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for sendTime := range pending {
		if time.Since(e.startTime)-sendTime >= echoTimeout {
			latencies.RecordDuration(echoTimeout)
		}
	}
	e.pending = nil
	return latencies
}
