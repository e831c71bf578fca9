package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/race"
)

// slowLeaderTimeout is how long after a fault of the leader the clients' latency must be normal again.
const slowLeaderTimeout = 5 * time.Second

type slowFault struct {
	cause  string
	inject func(c *cluster, slow *machine)
}

var slowFaults = map[string]slowFault{
	"syncs of 100 ms": {cause: "slow_syncs", inject: func(_ *cluster, slow *machine) {
		slow.extraSyncDelay.Add(int64(100 * time.Millisecond))
	}},
	"a sync of 800 ms every 2.3 s": {cause: "slow_syncs", inject: func(c *cluster, slow *machine) {
		c.stallPeriodically(slow, 800*time.Millisecond, 2300*time.Millisecond)
	}},
	"100 ms of delay": {cause: "path_delay", inject: func(c *cluster, slow *machine) {
		c.network.impose(getHosts(slow), c.network.listHosts(), conditions{delay: 100 * time.Millisecond})
	}},
	"5 percent loss": {cause: "packet_loss", inject: func(c *cluster, slow *machine) {
		for _, other := range exclude(c.network.listHosts(), slow.host) {
			c.network.simulated.SetLoss(slow.name, other.name, 0.05)
		}
	}},
}

// repeatUntilEnd calls work, and then sleeps for interval, until the test ends.
func (c *cluster) repeatUntilEnd(interval time.Duration, work func()) {
	var running sync.WaitGroup
	c.t.Cleanup(running.Wait)
	running.Go(func() {
		for ; c.t.Context().Err() == nil; time.Sleep(interval) {
			work()
		}
	})
}

func (c *cluster) stallPeriodically(slow *machine, stall, period time.Duration) {
	c.repeatUntilEnd(period-stall, func() {
		defer stallDisks(slow)()
		time.Sleep(stall)
	})
}

// putTimes records the puts of one client in each site.
type putTimes struct {
	mutex     sync.Mutex
	starts    []time.Time
	durations []time.Duration
}

func (c *cluster) startPuts() *putTimes {
	puts := &putTimes{}
	for _, sender := range c.clients {
		c.repeatUntilEnd(40*time.Millisecond, func() {
			start := time.Now()
			ctx, cancel := context.WithTimeout(c.t.Context(), recoveryLimit)
			defer cancel()
			_, err := sender.Put(ctx, "load/"+sender.site, []byte("value"))
			if c.t.Context().Err() == nil {
				assert.NoError(c.t, err)
			}
			puts.mutex.Lock()
			defer puts.mutex.Unlock()
			puts.starts, puts.durations = append(puts.starts, start), append(puts.durations, time.Since(start))
		})
	}
	return puts
}

// measureLongest sleeps for duration, and returns the longest put that began and ended meanwhile.
func (p *putTimes) measureLongest(duration time.Duration) time.Duration {
	start := time.Now()
	time.Sleep(duration)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var durations []time.Duration
	for index, putStart := range p.starts {
		if putStart.After(start) {
			durations = append(durations, p.durations[index])
		}
	}
	return slices.Max(durations) // panics if no put has ended
}

func (c *cluster) getLastTerm() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastTerm
}

// selectSlowFaults returns one fault in a race build, where each run is slow. All use the same goroutines.
func selectSlowFaults() map[string]slowFault {
	if race.IsEnabled {
		const name = "syncs of 100 ms"
		return map[string]slowFault{name: slowFaults[name]}
	}
	return slowFaults
}

func TestSlowLeaderHandsOverOnce(t *testing.T) {
	for name, fault := range selectSlowFaults() {
		t.Run(name, func(t *testing.T) {
			runInReferenceSites(t, func(t *testing.T, c *cluster) {
				requireOneHandover(t, c, fault)
			})
		})
	}
}

// requireOneHandover injects fault on the leader, and checks the handover's time and cause, and the latency after it.
func requireOneHandover(t *testing.T, c *cluster, fault slowFault) {
	puts := c.startPuts()
	control := puts.measureLongest(time.Second)
	slow, term, faultTime := c.getLeader(), c.getLastTerm(), time.Now()
	fault.inject(c, slow)
	c.requireWithin(slowLeaderTimeout, "handover", func(context.Context) error {
		if c.getLeader() == slow {
			return fmt.Errorf("%v leads", slow)
		}
		return nil
	})
	c.logf("handover after %v", time.Since(faultTime))
	time.Sleep(slowLeaderTimeout - time.Since(faultTime))
	longest := puts.measureLongest(3 * time.Second)
	assert.Less(t, longest, 2*control)
	c.logf("longest put: %v, and %v in the control", longest, control)
	require.Equal(t, term+1, c.getLastTerm())
	require.Equal(t, "A", c.getLeader().site)
	status, err := c.fetchStatus(t.Context(), c.getLeader())
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("took over from %s (%s)", slow.name, fault.cause), status.FormatHandover())
}

const inboundDelay = 150 * time.Millisecond

// delayDirectInbound adds inboundDelay to the direct paths from the other voters to slow. Their heartbeat
// responses then arrive through a relay, and the transport drops the probe responses that these overtake.
func delayDirectInbound(c *cluster, slow *machine) {
	c.network.impose(getHosts(exclude(c.listVoters(), slow)...), getHosts(slow), conditions{delay: inboundDelay})
}

func describeTwoRelays() []node.MemberSpec {
	return []node.MemberSpec{
		describeNode("relay-1", membership.RoleRelay, "A"), describeNode("relay-2", membership.RoleRelay, "B"),
	}
}

func TestLeaderWithInboundDelayHandsOverOnce(t *testing.T) {
	for name, fault := range map[string]slowFault{
		"all paths": {cause: "path_delay", inject: func(c *cluster, slow *machine) {
			c.network.impose(c.network.listHosts(), getHosts(slow), conditions{delay: inboundDelay})
		}},
		"direct paths, with syncs of 225 ms": {cause: "slow_syncs", inject: func(c *cluster, slow *machine) {
			delayDirectInbound(c, slow)
			slow.extraSyncDelay.Add(int64(225 * time.Millisecond))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if race.IsEnabled && fault.cause != "slow_syncs" {
				t.Skip("a race build is slow, and the case with slow syncs uses the same goroutines")
			}
			script := func(t *testing.T, c *cluster) { requireOneHandover(t, c, fault) }
			runInReferenceSites(t, script, describeTwoRelays()...)
		})
	}
}

func TestLeaderStaysWhenRelaysBypassInboundDelay(t *testing.T) {
	if race.IsEnabled {
		t.Skip("a race build is slow, and TestLeaderWithInboundDelayHandsOverOnce uses the same goroutines")
	}
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		puts, term := c.startPuts(), c.getLastTerm()
		delayDirectInbound(c, c.getLeader())
		time.Sleep(slowLeaderTimeout)
		longest := puts.measureLongest(time.Second)
		c.logf("longest put: %v", longest)
		require.Less(t, longest, inboundDelay)
		require.Equal(t, term, c.getLastTerm())
	}, describeTwoRelays()...)
}

func TestLeaderStaysWhenEveryVoterIsSlow(t *testing.T) {
	for name, fault := range selectSlowFaults() {
		t.Run(name, func(t *testing.T) {
			runInReferenceSites(t, func(t *testing.T, c *cluster) {
				c.startPuts()
				term := c.getLastTerm()
				for _, voter := range append([]*machine{c.getLeader()}, exclude(c.listVoters(), c.getLeader())...) {
					fault.inject(c, voter)
					time.Sleep(50 * time.Millisecond)
				}
				time.Sleep(2 * slowLeaderTimeout)
				require.Equal(t, term, c.getLastTerm())
			})
		})
	}
}
