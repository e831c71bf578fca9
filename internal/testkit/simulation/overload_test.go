package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

const (
	overloadValueBytes = 4 << 10
	overloadTimeout    = 3 * time.Second
	// overloadCapacity is the writes per second that the leader's uplink carries to the two other voters.
	overloadCapacity = 250
)

var overloadFlag = flag.Duration("overload-duration", 10*time.Second, "simulated length of the overload")

// writeSample is one write, with times on the recorder's clock.
type writeSample struct {
	start, latency time.Duration
	err            error
}

// openLoop sends writes at a rate, whatever their outcome.
type openLoop struct {
	cluster *cluster
	sender  *siteClient
	options []client.TxnOption
	values  *rand.ChaCha8
	pending sync.WaitGroup

	mutex   sync.Mutex
	samples []writeSample
}

func (c *cluster) newOpenLoop(name, site string) *openLoop {
	sender := c.openClient(name, site, c.clientConfig)
	_, err := c.putKey(sender, "connect", recoveryLimit)
	require.NoError(c.t, err)
	return &openLoop{cluster: c, sender: sender, values: rand.NewChaCha8([32]byte{name[len(name)-1]})}
}

func (l *openLoop) newValue(valueBytes int) []byte {
	value := make([]byte, valueBytes)
	_, _ = l.values.Read(value)
	return value
}

func (l *openLoop) submit(valueBytes int, timeout time.Duration) {
	value := l.newValue(valueBytes)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	start := l.cluster.recorder.Now()
	l.pending.Add(1)
	txn := client.Txn{Then: []client.Op{client.OpPut("load", value)}}
	l.sender.TxnAsync(ctx, txn, func(_ client.TxnResult, err error) {
		defer l.pending.Done()
		cancel()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.samples = append(l.samples, writeSample{start: start, latency: l.cluster.recorder.Now() - start, err: err})
	}, l.options...)
}

func (l *openLoop) send(rate, valueBytes int, duration time.Duration) {
	for range int(duration.Seconds() * float64(rate)) {
		l.submit(valueBytes, overloadTimeout)
		time.Sleep(time.Second / time.Duration(rate))
	}
}

// writeSummary holds sorted latencies.
type writeSummary struct {
	served, refused []time.Duration
	otherErrors     []error
}

// summarizeWrites covers the writes that started in [start, end).
func summarizeWrites(start, end time.Duration, loops ...*openLoop) (summary writeSummary) {
	for _, loop := range loops {
		loop.pending.Wait()
		for _, sample := range loop.samples {
			switch {
			case sample.start < start || sample.start >= end:
			case sample.err == nil:
				summary.served = append(summary.served, sample.latency)
			case errors.Is(sample.err, client.ErrOverloaded) && errors.Is(sample.err, client.ErrNotApplied):
				summary.refused = append(summary.refused, sample.latency)
			default:
				summary.otherErrors = append(summary.otherErrors, sample.err)
			}
		}
	}
	slices.Sort(summary.served)
	slices.Sort(summary.refused)
	return summary
}

func getP99(sorted []time.Duration) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[len(sorted)*99/100]
}

func (s writeSummary) String() string {
	return fmt.Sprintf("%d served with p99 %v, %d refused with p99 %v, %d other errors",
		len(s.served), getP99(s.served), len(s.refused), getP99(s.refused), len(s.otherErrors))
}

func (s writeSummary) assertNoError(t *testing.T) {
	t.Helper()
	assert.NotEmpty(t, s.served)
	assert.Zero(t, len(s.refused)+len(s.otherErrors), "%v", s)
}

// runWithLimitedUplinks runs script with one voter in each site.
func runWithLimitedUplinks(t *testing.T, script func(*testing.T, *cluster)) {
	remoteVoters := []node.MemberSpec{
		describeNode("voter-2", membership.RoleVoter, "B"), describeNode("voter-3", membership.RoleVoter, "C"),
	}
	runScript(t, settings{VoterCount: 1, RetentionBytes: 64 << 20}, remoteVoters, func(t *testing.T, c *cluster) {
		for _, voter := range c.listVoters() {
			c.network.simulated.SetUplink(voter.name, 2*overloadCapacity*overloadValueBytes)
		}
		script(t, c)
	})
}

func TestOverloadIsRefusedAndTheCapacityServed(t *testing.T) {
	const normalDuration = 3 * time.Second
	// Until onsetDuration has passed, a client cannot tell the overload from a burst, and lets its writes wait.
	const onsetDuration = 2 * time.Second
	overloadDuration := *overloadFlag
	for _, test := range []struct {
		name        string
		senderCount int
		isOrdered   bool
	}{
		{name: "one client", senderCount: 1},
		{name: "many clients", senderCount: 25},
		{name: "ordered", senderCount: 1, isOrdered: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithLimitedUplinks(t, func(t *testing.T, c *cluster) {
				light := c.newOpenLoop("light", "B")
				lease, err := light.sender.NewLease(t.Context(), 2*time.Second)
				require.NoError(t, err)
				var heavy []*openLoop
				for number := range test.senderCount {
					loop := c.newOpenLoop(fmt.Sprint("heavy-", number), voterSites[number%3])
					if test.isOrdered {
						loop.options = []client.TxnOption{client.InOrder(loop.sender.NewOrder())}
					}
					heavy = append(heavy, loop)
				}
				leader, start := c.getLeader(), c.recorder.Now()
				var senders sync.WaitGroup
				senders.Go(func() { light.send(20, 100, overloadDuration+2*normalDuration) })
				for number, loop := range heavy {
					senders.Go(func() {
						time.Sleep(time.Duration(number) * 10 * time.Millisecond)
						loop.send(overloadCapacity*2/5/test.senderCount, overloadValueBytes, normalDuration)
						loop.send(3*overloadCapacity/test.senderCount, overloadValueBytes, overloadDuration)
						loop.send(overloadCapacity*2/5/test.senderCount, overloadValueBytes, normalDuration+time.Second)
					})
				}
				senders.Wait()

				overloadStart := start + normalDuration
				overloadEnd := overloadStart + overloadDuration
				before := summarizeWrites(start, overloadStart, heavy...)
				during := summarizeWrites(overloadStart, overloadEnd, heavy...)
				after := summarizeWrites(overloadEnd+2*time.Second, c.recorder.Now(), heavy...)
				lightBefore := summarizeWrites(start, overloadStart, light)
				steady := summarizeWrites(overloadStart+onsetDuration, overloadEnd, heavy...)
				lightDuring := summarizeWrites(overloadStart+onsetDuration, overloadEnd, light)
				c.logf("before: %v\nduring: %v\nafter the onset: %v\nafter: %v", before, during, steady, after)
				c.logf("light user before: %v\nduring: %v", lightBefore, lightDuring)

				before.assertNoError(t)
				assert.GreaterOrEqual(t, float64(len(during.served)), 0.8*overloadCapacity*overloadDuration.Seconds())
				assert.Empty(t, during.otherErrors)
				assert.LessOrEqual(t, getP99(steady.refused), 250*time.Millisecond)
				after.assertNoError(t)
				assert.LessOrEqual(t, getP99(after.served), getP99(before.served)+10*time.Millisecond)
				summarizeWrites(start, c.recorder.Now(), light).assertNoError(t)
				assert.LessOrEqual(t, getP99(lightDuring.served), getP99(lightBefore.served)+100*time.Millisecond)
				assert.NoError(t, lease.Err())
				assert.Same(t, leader, c.getLeader())
			})
		})
	}
}

func TestBacklogThatDrainsFailsNoWrite(t *testing.T) {
	faults := map[string]func(*cluster){
		"failover": func(c *cluster) { c.getLeader().kill() },
		"stall": func(c *cluster) {
			leader := getHosts(c.getLeader())
			heal := c.network.block(exclude(c.network.listHosts(), leader...), leader)
			time.Sleep(250 * time.Millisecond)
			heal()
		},
		"longer round trip": func(c *cluster) {
			voters := getHosts(c.listVoters()...)
			c.network.impose(voters, voters, conditions{delay: 50 * time.Millisecond})
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			runWithLimitedUplinks(t, func(t *testing.T, c *cluster) {
				loop := c.newOpenLoop("load", "B")
				var sender sync.WaitGroup
				sender.Go(func() { loop.send(overloadCapacity*7/10, overloadValueBytes, 10*time.Second) })
				time.Sleep(2 * time.Second)
				inject(c)
				sender.Wait()
				summary := summarizeWrites(0, c.recorder.Now(), loop)
				c.logf("%v", summary)
				summary.assertNoError(t)
			})
		})
	}
}

func TestBurstWaitsInsteadOfFailing(t *testing.T) {
	runWithLimitedUplinks(t, func(t *testing.T, c *cluster) {
		loop := c.newOpenLoop("load", "B")
		for range 8 * overloadCapacity {
			loop.submit(overloadValueBytes, 30*time.Second)
		}
		summarizeWrites(0, time.Hour, loop).assertNoError(t)
	})
}

func TestBacklogGrowsForAQuarterOfTheTimeoutBeforeWritesAreRefused(t *testing.T) {
	const rate, timeout = 4 * overloadCapacity, 20 * time.Second
	runWithLimitedUplinks(t, func(t *testing.T, c *cluster) {
		sendFor := func(name string, duration time.Duration) writeSummary {
			loop := c.newOpenLoop(name, "B")
			for range int(duration.Seconds() * rate) {
				loop.submit(overloadValueBytes, timeout)
				time.Sleep(time.Second / rate)
			}
			return summarizeWrites(0, time.Hour, loop)
		}
		sendFor("burst", 2*time.Second).assertNoError(t)

		overload := sendFor("overload", 8*time.Second)
		assert.NotEmpty(t, overload.refused)
		assert.Empty(t, overload.otherErrors)
	})
}

func TestUnlockBehindABacklogLongerThanTheTTLSucceeds(t *testing.T) {
	runWithLimitedUplinks(t, func(t *testing.T, c *cluster) {
		loop := c.newOpenLoop("truck", "B")
		held, err := loop.sender.Lock(t.Context(), "dock", 2*time.Second)
		require.NoError(t, err)
		var writers sync.WaitGroup
		defer writers.Wait()
		for range 8 * overloadCapacity {
			value := loop.newValue(overloadValueBytes)
			writers.Go(func() {
				_, err := loop.sender.Put(t.Context(), "position", value)
				assert.NoError(t, err)
			})
		}
		time.Sleep(time.Second)
		require.NoError(t, held.Err())
		startTime := time.Now()
		require.NoError(t, held.Unlock(t.Context()))
		require.Greater(t, time.Since(startTime), 2*held.GetLease().TTL())
	})
}
