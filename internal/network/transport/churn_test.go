package transport_test

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/race"
)

var (
	churnRoundCount = flag.Int("churn-rounds", 1, "rounds of each kind of address change in TestLeavesResume")
	stormLeafCount  = flag.Int("storm-leaves", 60, "leaves in TestMassRedialDoesNotDelayVoters")
)

const (
	siteNames       = "ABC"
	voterCount      = 6
	leafAccessDelay = 40 * time.Millisecond
	tickInterval    = 50 * time.Millisecond
)

// siteDelays holds the one-way delays of the reference deployment.
var siteDelays = [3][3]time.Duration{
	{0, 10 * time.Millisecond, 15 * time.Millisecond},
	{10 * time.Millisecond, 0, 22500 * time.Microsecond},
	{15 * time.Millisecond, 22500 * time.Microsecond, 0},
}

// mobileNetwork loses a dial that starts while the host is offline, as its address is gone afterwards.
type mobileNetwork struct {
	transport.Network
	isOffline atomic.Bool
}

func (n *mobileNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.isOffline.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.Network.Dial(ctx, address)
}

// truck is a leaf that keeps a feed from a voter in its site.
type truck struct {
	*node
	host     string
	upstream *node
	network  *mobileNetwork
	// tickTime is when the upstream sent the latest tick that has arrived, in Unix nanoseconds.
	tickTime atomic.Int64
}

// sendTicks sends the time, padded to tickBytes, after each tickInterval.
func sendTicks(stream *transport.Stream, tickBytes int) {
	for payload := make([]byte, tickBytes); ; time.Sleep(tickInterval) {
		binary.BigEndian.PutUint64(payload, uint64(time.Now().UnixNano()))
		if stream.WriteFrame(1, payload) != nil || stream.Flush() != nil {
			return
		}
	}
}

// followUpstream replaces the stream as the feed does: when it fails or is asked to move.
func (k *truck) followUpstream(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for ctx.Err() == nil {
		stream, err := k.OpenStream(ctx, k.upstream.key, transport.StreamFeed)
		if err != nil {
			continue
		}
		readers.Go(func() {
			for _, payload, err := stream.ReadFrame(); err == nil; _, payload, err = stream.ReadFrame() {
				k.tickTime.Store(int64(binary.BigEndian.Uint64(payload)))
			}
		})
		select {
		case <-stream.Done():
		case <-stream.Draining():
		case <-ctx.Done():
		}
		stream.Close()
	}
}

func (k *truck) measureResume() time.Duration {
	start := time.Now()
	for k.tickTime.Load() <= start.UnixNano() && time.Since(start) < time.Minute {
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(start)
}

// runFleet runs test with voters and a relay in each of three sites, and truckCount leaves on 80 ms links.
func runFleet(t *testing.T, truckCount int, isRelayOnly func(index int) bool, test func(*cluster, []*truck)) {
	names := strings.Fields("voter0 voter1 voter2 relay0 relay1 relay2 voter3 voter4 voter5")
	coreCount := len(names)
	for index := range truckCount {
		names = append(names, fmt.Sprint("leaf", index))
	}
	runCluster(t, strings.Join(names, " "), func(_ *testing.T, c *cluster) {
		c.changeMembers(func(members []membership.Member) []membership.Member {
			for index := range members {
				members[index].Site = string(siteNames[slices.Index(names, members[index].Name)%3])
			}
			return members
		})
		for index, name := range names {
			for coreIndex, coreName := range names[:coreCount] {
				c.network.SetDelay(name, coreName, siteDelays[index%3][coreIndex%3])
				c.network.SetDelay(coreName, name, siteDelays[index%3][coreIndex%3])
			}
		}
		var trucks []*truck
		for index, name := range names[coreCount:] {
			k := &truck{node: c.nodes[name], host: name, upstream: c.nodes[fmt.Sprint("voter", index%voterCount)]}
			k.network = &mobileNetwork{Network: k.config.Network}
			k.config.Network, k.config.RelayOnly = k.network, isRelayOnly(index)
			c.network.SetAccessDelay(name, leafAccessDelay)
			trucks = append(trucks, k)
		}
		c.startAll()
		ctx, cancel := context.WithCancel(c.t.Context())
		var followers sync.WaitGroup
		defer followers.Wait()
		defer cancel()
		for index, k := range trucks {
			tickBytes := 8
			if index == 0 { // this upstream's leaves get as much as the average truck
				tickBytes = 6000
			}
			if index < voterCount {
				k.upstream.Handle(transport.StreamFeed, func(stream *transport.Stream) { sendTicks(stream, tickBytes) })
			}
			followers.Go(func() { k.followUpstream(ctx) })
		}
		time.Sleep(5 * time.Second)
		test(c, trucks)
	})
}

type addressChange struct {
	isSeen    bool
	maxOutage time.Duration
	// followsChange puts a seen change 1 to 2 s before this one.
	followsChange bool
}

func (k *truck) changeAddress(c *cluster, change addressChange, random *rand.Rand) {
	if change.followsChange {
		k.changeAddress(c, addressChange{isSeen: true}, random)
		time.Sleep(time.Second + time.Duration(random.Int64N(int64(time.Second))))
	}
	if change.maxOutage > 0 {
		k.network.isOffline.Store(true)
		c.network.Isolate(k.host)
		time.Sleep(time.Duration(random.Int64N(int64(change.maxOutage))))
	}
	c.network.Roam(k.host, k.host+"x")
	k.host += "x"
	c.network.Rejoin(k.host)
	k.network.isOffline.Store(false)
	if change.isSeen {
		k.NotifyNetworkChange([]string{k.host + ":1"})
	}
}

func TestLeavesResume(t *testing.T) {
	t.Parallel()
	const seenLimit, silentLimit = 700 * time.Millisecond, 2 * time.Second
	changes := map[string]addressChange{
		"seen":                  {isSeen: true},
		"seen after a change":   {isSeen: true, followsChange: true},
		"seen after an outage":  {isSeen: true, maxOutage: 15 * time.Second},
		"silent":                {},
		"silent after a change": {followsChange: true},
		"silent, short outage":  {maxOutage: 2 * time.Second},
		"silent, long outage":   {maxOutage: 15 * time.Second},
	}
	for _, path := range []string{"direct", "relayed"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			if race.IsEnabled && path == "direct" {
				t.Skip("too slow under the race detector; the relayed case runs the same code")
			}
			runFleet(t, voterCount, func(int) bool { return path == "relayed" }, func(c *cluster, trucks []*truck) {
				for _, name := range slices.Sorted(maps.Keys(changes)) {
					delays := measureResumes(c, trucks, changes[name])
					p99, limit := delays[len(delays)*99/100], silentLimit
					if changes[name].isSeen {
						limit = seenLimit
					}
					c.t.Logf("%s, %s: p50 %v, p99 %v", path, name, delays[len(delays)/2], p99)
					assert.LessOrEqual(c.t, p99, limit, name)
				}
			})
		})
	}
}

// measureResumes returns the times from each change until a new tick arrived, in ascending order.
func measureResumes(c *cluster, trucks []*truck, change addressChange) []time.Duration {
	delays := make([]time.Duration, *churnRoundCount*len(trucks))
	var moves sync.WaitGroup
	for index, k := range trucks {
		moves.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(index)))
			for round := range *churnRoundCount {
				time.Sleep(3*time.Second + time.Duration(random.Int64N(int64(time.Second))))
				k.changeAddress(c, change, random)
				delays[round*len(trucks)+index] = k.measureResume()
			}
		})
	}
	moves.Wait()
	slices.Sort(delays)
	return delays
}

func TestMassRedialDoesNotDelayVoters(t *testing.T) {
	t.Parallel()
	runFleet(t, *stormLeafCount, func(index int) bool { return index%5 == 4 }, func(c *cluster, trucks []*truck) {
		first, second := c.nodes["voter0"], c.nodes["voter1"]
		var heartbeatTime, longestGap atomic.Int64
		heartbeatTime.Store(time.Now().UnixNano())
		c.nodes["voter2"].HandleMessages(func(transport.Message) {
			now := time.Now().UnixNano()
			longestGap.Store(max(longestGap.Load(), now-heartbeatTime.Swap(now)))
		})
		const heartbeatInterval = 30 * time.Millisecond
		var tasks sync.WaitGroup
		tasks.Go(func() {
			for range 100 {
				assert.NoError(c.t, first.SendMessage(c.nodes["voter2"].key, 1, []byte("heartbeat")))
				time.Sleep(heartbeatInterval)
			}
		})
		delays := make([]time.Duration, len(trucks))
		for index, k := range trucks {
			tasks.Go(func() {
				k.changeAddress(c, addressChange{isSeen: true}, nil)
				delays[index] = k.measureResume()
			})
		}

		// The leaves' handshakes have just arrived, and the two voters need a relay from now on.
		time.Sleep(4 * leafAccessDelay)
		c.network.Partition([]string{"voter0"}, []string{"voter1"})
		c.network.Reset("voter1")
		voterDelay := measureDuration(func() { second.reconnect(c.t, first, transport.StreamRaftAppend) })
		tasks.Wait()
		slices.Sort(delays)
		c.t.Logf("leaves: p50 %v, longest %v; a voter reconnects in %v; longest heartbeat gap %v",
			delays[len(delays)/2], slices.Max(delays), voterDelay, time.Duration(longestGap.Load()))
		assert.Less(c.t, voterDelay, 500*time.Millisecond)
		assert.Less(c.t, time.Duration(longestGap.Load()), 2*heartbeatInterval)
		assert.Less(c.t, slices.Max(delays), 3*time.Second)
	})
}
