package simulation

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/testkit/simnet"
)

var failoverTrialCount = flag.Int("failover-trials", 2, "leader failures in each test of the failover time")

// measureWriteGaps calls inject while each site writes every 5 ms. It returns, for each
// site, the time from then until the first acknowledgement of a write that started after it.
func (c *cluster) measureWriteGaps(inject func()) []time.Duration {
	const writeInterval, writeCount, writeCountBeforeFault = 5 * time.Millisecond, 60, 20
	var writers sync.WaitGroup
	var mutex sync.Mutex
	var faultTime time.Time
	gaps := slices.Repeat([]time.Duration{time.Hour}, len(c.clients))
	for number := range writeCount {
		if number == writeCountBeforeFault {
			faultTime = time.Now()
			inject()
		}
		for index, sender := range c.clients {
			writers.Go(func() {
				_, err := c.putKey(sender, fmt.Sprint("key-", index), 5*time.Second)
				assert.NoError(c.t, err)
				mutex.Lock()
				defer mutex.Unlock()
				if number >= writeCountBeforeFault {
					gaps[index] = min(gaps[index], time.Since(faultTime))
				}
			})
		}
		time.Sleep(writeInterval)
	}
	writers.Wait()
	return gaps
}

func (c *cluster) getTerm(m *machine) uint64 {
	status, err := c.fetchStatus(c.t.Context(), m)
	require.NoError(c.t, err)
	return status.Term
}

// checkFailovers requires that each fault takes one election, and that every site's writes resume within maxGap.
func (c *cluster) checkFailovers(maxGap time.Duration, inject func(leader *machine) (heal func())) {
	for range *failoverTrialCount {
		leader := c.getLeader()
		term := c.getTerm(leader)
		var heal func()
		gaps := c.measureWriteGaps(func() { heal = inject(leader) })
		successor := c.getLeader()
		c.t.Logf("leader in %s, successor in %s, gaps by site %v", leader.site, successor.site, gaps)
		assert.Less(c.t, slices.Max(gaps), maxGap)
		assert.Equal(c.t, term+1, c.getTerm(successor), "a split vote costs a term")
		heal()
		time.Sleep(3*time.Second + drawDuration(c.newRandom(), 100*time.Millisecond))
	}
}

func TestCrashOfLeaderNeedsNoElectionTimeout(t *testing.T) {
	runInReferenceSites(t, func(_ *testing.T, c *cluster) {
		c.checkFailovers(300*time.Millisecond, func(leader *machine) func() {
			leader.kill()
			return leader.restart
		})
	})
}

func TestSilenceOfLeaderNeedsOneElectionTimeout(t *testing.T) {
	runInReferenceSites(t, func(_ *testing.T, c *cluster) {
		c.checkFailovers(600*time.Millisecond, func(leader *machine) func() { return c.network.isolate(leader.host) })
	})
}

func TestResetsOfLeaderCauseNoElection(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		leader := c.getLeader()
		term := c.getTerm(leader)
		for range *failoverTrialCount {
			c.measureWriteGaps(func() { c.network.applyToHost(leader.host, (*simnet.Network).Reset) })
			time.Sleep(2 * time.Second)
		}
		require.Equal(t, term, c.getTerm(leader))
	})
}
