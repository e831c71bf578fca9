package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

// These repeat internal/replication/feed/message.go.
const (
	messageJoin          = 1
	messageAccept        = 2
	messageStart         = 4
	messageEntries       = 9
	messagePing          = 11
	messageNeighborHello = 15
	messageBusy          = 18
	joinFormat           = 2
	maxCost              = 511
	vacancyBytes         = 33
	pingInterval         = 500 * time.Millisecond
)

const (
	ioTimeout = 10 * time.Second
	// resumeAllowance is the time after a return in which a leaf's lag is not recorded.
	resumeAllowance = 2 * time.Second
)

var errOutage = errors.New("the leaf's outage has begun")

type syntheticLeaf struct {
	*leafGroup
	transport         *transport.Transport
	upstream, standby identity.Key // standby is zero unless the leaf is busy
	filter            store.Filter
	subscribed        chan struct{}
	closeSubscribed   func()

	position     store.Position
	appliedIndex atomic.Uint64
	returnTime   time.Time // zero before the first outage
}

func newSyntheticLeaf(g *leafGroup, number int, key identity.PrivateKey, clusterID identity.ClusterID) *syntheticLeaf {
	l := &syntheticLeaf{leafGroup: g, subscribed: make(chan struct{})}
	l.closeSubscribed = sync.OnceFunc(func() { close(l.subscribed) })
	l.filter.Prefixes = membership.Prefixes{inventory.GetLeafPrefix(number)}
	l.upstream = g.servers[number%len(g.servers)].Key
	if rand.IntN(100) < *busyPercent {
		l.standby = g.servers[(number+1)%len(g.servers)].Key
	}
	l.transport = g.startTransport(key, clusterID)
	return l
}

func (l *syntheticLeaf) run(ctx context.Context) {
	for ctx.Err() == nil {
		delay := outageDuration
		if err := l.subscribe(ctx); !errors.Is(err, errOutage) {
			if l.failureCount.Add(1) == 1 && ctx.Err() == nil {
				fmt.Println("first failure:", err)
			}
			delay = time.Second
		}
		_ = syncutil.Sleep(ctx, delay) // the loop checks ctx
		l.returnTime = time.Now()
	}
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = wire.AppendUint(buffer, number)
	}
	return buffer
}

// openStream returns a stream that ends with ctx, after it has sent the first message.
func (l *syntheticLeaf) openStream(
	ctx context.Context, key identity.Key, messageType uint8, payload []byte,
) (*fragment.Conn, error) {
	dialCtx, cancel := context.WithTimeout(ctx, ioTimeout)
	defer cancel()
	stream, err := l.transport.OpenStream(dialCtx, key, transport.StreamFeed)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { stream.Close() })
	conn := fragment.NewConn(stream)
	return conn, conn.WriteMessage(messageType, payload)
}

func (l *syntheticLeaf) readMessage(conn *fragment.Conn) (uint8, []byte, error) {
	l.messageCount.Add(1)
	return conn.ReadMessage(64<<20, ioTimeout)
}

func (l *syntheticLeaf) sendPings(ctx context.Context, conn *fragment.Conn) {
	for syncutil.Sleep(ctx, pingInterval) == nil {
		ping := appendNumbers(wire.AppendInt(nil, 0), l.appliedIndex.Load(), 0)
		_ = conn.WriteMessage(messagePing, append(ping, make([]byte, vacancyBytes)...)) // the reader reports errors
	}
}

// join returns the stream and the server's raft index. The leaf claims a member list that no server has exceeded.
func (l *syntheticLeaf) join(ctx context.Context) (conn *fragment.Conn, serverIndex uint64, err error) {
	join := appendNumbers([]byte{joinFormat, byte(membership.RoleLeaf)}, math.MaxUint32, l.position.RaftIndex, 0, maxCost)
	if conn, err = l.openStream(ctx, l.upstream, messageJoin, wire.AppendBytes(wire.AppendInt(join, 0), "")); err != nil {
		return nil, 0, err
	}
	messageType, payload, err := l.readMessage(conn)
	if err != nil || messageType != messageAccept {
		return nil, 0, errors.Join(err, fmt.Errorf("the reply to the join has type %d: %q", messageType, payload))
	}
	acceptance := wire.NewDecoder(payload)
	_, _ = acceptance.ReadUint(), acceptance.ReadUint() // cost and depth
	serverIndex = acceptance.ReadUint()
	start := appendNumbers(nil, l.position.RaftIndex, l.position.Term, l.position.LogIndex)
	start = wire.AppendUint(wire.AppendInt(start, int64(l.position.ClusterTime)), math.MaxUint32)
	return conn, serverIndex, conn.WriteMessage(messageStart, l.filter.Append(start))
}

func (l *syntheticLeaf) keepStandby(ctx context.Context) {
	conn, err := l.openStream(ctx, l.standby, messageNeighborHello, nil)
	if err == nil {
		go l.sendPings(ctx, conn)
	}
	for err == nil {
		_, _, err = l.readMessage(conn)
	}
	if ctx.Err() == nil {
		l.failureCount.Add(1)
	}
}

func (l *syntheticLeaf) subscribe(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, serverIndex, err := l.join(ctx)
	if err == nil && *reportsBusy && !l.standby.IsZero() {
		err = conn.WriteMessage(messageBusy, wire.AppendBool(nil, true))
	}
	if err != nil {
		return err
	}
	l.closeSubscribed()
	go l.sendPings(ctx, conn)
	if !l.standby.IsZero() {
		go l.keepStandby(ctx)
	}
	var outageTime time.Time
	for isCatchingUp := !l.returnTime.IsZero(); outageTime.IsZero() || time.Now().Before(outageTime); {
		messageType, payload, err := l.readMessage(conn)
		if err == nil && messageType == messageEntries {
			err = l.applyEntries(payload)
		}
		if err != nil {
			return err
		}
		if isCatchingUp && l.position.RaftIndex >= serverIndex {
			isCatchingUp = false
			l.catchUps.record(time.Since(l.returnTime))
		}
		if l.isChurning.Load() && outageTime.IsZero() {
			outageTime = time.Now().Add(time.Duration(rand.ExpFloat64() * float64(time.Minute-outageDuration)))
		}
	}
	return errOutage
}

func (l *syntheticLeaf) applyEntries(payload []byte) error {
	entries, err := wire.Decode(payload, wal.ReadEntries)
	for _, entry := range entries {
		l.position.RaftIndex, l.position.Term = entry.Index, entry.Term
		l.appliedIndex.Store(entry.Index)
		if len(entry.Data) == 0 {
			continue
		}
		batch, err := record.Decode(entry.Data)
		check(err)
		if batch.BaseLogIndex != l.position.LogIndex {
			check(fmt.Errorf("a batch starts at log index %d, expected %d", batch.BaseLogIndex, l.position.LogIndex))
		}
		l.position.LogIndex, l.position.ClusterTime = batch.LastLogIndex, batch.ClusterTime
		for _, change := range batch.Changes {
			if change.Kind != record.KindPut {
				continue
			}
			scheduledTime := time.Unix(0, int64(binary.LittleEndian.Uint64(change.Value)))
			if scheduledTime.After(l.returnTime.Add(resumeAllowance)) {
				l.lags.record(time.Since(scheduledTime))
			}
		}
	}
	return err
}
