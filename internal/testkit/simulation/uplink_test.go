package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/race"
)

const (
	uplinkValueBytes = 8 << 10
	// uplinkWriteRate is the writes per second from each site.
	uplinkWriteRate = 50
	// copyBytesPerSecond is what the leader sends to one voter.
	copyBytesPerSecond = 3 * uplinkWriteRate * uplinkValueBytes
	// maxUplinkDelay is how far a full uplink may raise the write p99 above the control's.
	maxUplinkDelay  = 50 * time.Millisecond
	controlDuration = 2 * time.Second
)

// siteLoads has one open loop for each site.
type siteLoads map[string]*openLoop

// runWithSiteLoads runs script on seven voters, placed 3/2/2 with the leader in A, and relays in B and C.
func runWithSiteLoads(t *testing.T, script func(*testing.T, *cluster, siteLoads)) {
	t.Parallel()
	specs := []node.MemberSpec{
		describeNode("relay-1", membership.RoleRelay, "B"), describeNode("relay-2", membership.RoleRelay, "C"),
	}
	for index, site := range voterSites {
		specs = append(specs, describeNode(fmt.Sprint("voter-", index+1), membership.RoleVoter, site))
	}
	runScript(t, settings{RetentionBytes: 256 << 20}, specs, func(t *testing.T, c *cluster) {
		c.requireLeaderIn("A")
		loads := siteLoads{}
		for _, site := range sites {
			loads[site] = c.newOpenLoop("load-"+site, site)
		}
		time.Sleep(2 * time.Second)
		leader := c.getLeader()
		script(t, c, loads)
		assert.Same(t, leader, c.getLeader())
	})
}

// measureWrites loads each of activeSites for duration, and returns a summary for each.
func (l siteLoads) measureWrites(activeSites []string, duration time.Duration) map[string]writeSummary {
	recorder := l["A"].cluster.recorder
	start := recorder.Now()
	var senders sync.WaitGroup
	for index, site := range activeSites {
		senders.Go(func() {
			time.Sleep(time.Duration(index) * time.Second / (3 * uplinkWriteRate))
			l[site].send(3*uplinkWriteRate/len(activeSites), uplinkValueBytes, duration)
		})
	}
	senders.Wait()
	summaries := map[string]writeSummary{}
	for _, site := range activeSites {
		summaries[site] = summarizeWrites(start, recorder.Now(), l[site])
	}
	return summaries
}

func (c *cluster) assertNearControl(control, actual map[string]writeSummary, maxDelay time.Duration) {
	c.t.Helper()
	for _, site := range sites {
		summary, isMeasured := actual[site]
		if !isMeasured {
			continue
		}
		controlP99 := getP99(control[site].served)
		c.logf("site %s: %v, which is %v above the control", site, summary, getP99(summary.served)-controlP99)
		summary.assertNoError(c.t)
		assert.LessOrEqual(c.t, getP99(summary.served), controlP99+maxDelay, "site %s", site)
	}
}

// requireVotersCurrent requires every voter to apply, within timeout, what is acknowledged now.
func (c *cluster) requireVotersCurrent(timeout time.Duration) {
	c.t.Helper()
	logIndex := c.requirePut("marker")
	c.requireWithin(timeout, "current voters", func(ctx context.Context) error {
		for _, voter := range c.listVoters() {
			status, err := c.fetchStatus(ctx, voter)
			if err != nil {
				return err
			}
			if status.LogIndex < logIndex {
				return fmt.Errorf("%v has log index %d, expected %d", voter, status.LogIndex, logIndex)
			}
		}
		return nil
	})
}

func skipLongLoadInRaceBuild(t *testing.T) {
	if race.IsEnabled {
		t.Skip("the load takes minutes in a race build; TestSlowForwarderIsReplaced covers the routes there")
	}
}

func TestFullUplinkKeepsTheWriteTail(t *testing.T) {
	skipLongLoadInRaceBuild(t)
	runWithSiteLoads(t, func(t *testing.T, c *cluster, loads siteLoads) {
		control := loads.measureWrites(sites, controlDuration)
		c.network.simulated.SetUplink(c.getLeader().name, 6*copyBytesPerSecond*9/10)
		// This includes the leader's first attempt to return to direct appends.
		c.assertNearControl(control, loads.measureWrites(sites, 30*time.Second), maxUplinkDelay)
		c.requireVotersCurrent(300 * time.Millisecond)
	})
}

func TestSlowForwarderIsReplaced(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("voter ", index, " of each remote site"), func(t *testing.T) {
			runWithSiteLoads(t, func(t *testing.T, c *cluster, loads siteLoads) {
				control := loads.measureWrites(sites, controlDuration)
				c.network.simulated.SetUplink(c.getLeader().name, 6*copyBytesPerSecond*9/10)
				loads.measureWrites(sites, time.Second)
				for _, site := range sites[1:] {
					c.network.simulated.SetUplink(c.listVotersIn(site)[index].name, copyBytesPerSecond/2)
				}
				loads.measureWrites(sites, 2*time.Second)
				c.assertNearControl(control, loads.measureWrites(sites, 2*time.Second), maxUplinkDelay)
			})
		})
	}
}

func TestReturningSiteDoesNotDelayTheOthers(t *testing.T) {
	skipLongLoadInRaceBuild(t)
	runWithSiteLoads(t, func(t *testing.T, c *cluster, loads siteLoads) {
		for _, voter := range c.listVoters() {
			c.network.simulated.SetUplink(voter.name, 2*6*copyBytesPerSecond)
		}
		control := loads.measureWrites(sites, controlDuration)
		heal := c.network.isolate(getHosts(c.listVotersIn("C")...)...)
		loads.measureWrites(sites[:2], 20*time.Second)
		heal()
		c.assertNearControl(control, loads.measureWrites(sites, 6*time.Second), maxUplinkDelay)
		c.requireVotersCurrent(300 * time.Millisecond)
	})
}

func TestPacketLossBetweenVotersDelaysFewWrites(t *testing.T) {
	skipLongLoadInRaceBuild(t)
	// Each append stream loses 3.4 packets a second, and is stalled for 8% of the time to B and for 13% to C.
	const lossRatio = 0.004
	// Two routes are both stalled for under 2% of the time.
	const maxDelayedRatio = 0.04
	runWithSiteLoads(t, func(t *testing.T, c *cluster, loads siteLoads) {
		control := loads.measureWrites(sites, controlDuration)
		for _, sender := range c.listVoters() {
			for _, receiver := range exclude(c.listVoters(), c.listVotersIn(sender.site)...) {
				c.network.simulated.SetLoss(sender.name, receiver.name, lossRatio)
			}
		}
		loads.measureWrites(sites, 4*time.Second)
		lossy := loads.measureWrites(sites, 15*time.Second)
		var delayedCount, totalCount int
		for _, site := range sites[1:] {
			lossy[site].assertNoError(t)
			timelyCount, _ := slices.BinarySearch(lossy[site].served, getP99(control[site].served)+5*time.Millisecond)
			delayedCount += len(lossy[site].served) - timelyCount
			totalCount += len(lossy[site].served)
		}
		c.logf("%d of %d writes from B and C took 5 ms above the control's p99", delayedCount, totalCount)
		assert.Less(t, float64(delayedCount), maxDelayedRatio*float64(totalCount))
	})
}
