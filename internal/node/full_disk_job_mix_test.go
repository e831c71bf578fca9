package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/testkit/race"
)

// makeJob returns the put of a new job under prefix, with a value that is small, or too large to return on a full disk.
func (m *requestMix) makeJob(prefix string) protocol.Operation {
	m.count++
	put := makePut("%s%d", prefix, m.count)
	for range []int{100, 24 << 10}[m.random.IntN(2)] {
		put.Value = append(put.Value, byte(m.random.Uint32()))
	}
	return put
}

// drawTTL returns a time that ends while the disks are full.
func (m *requestMix) drawTTL() time.Duration {
	return 4*time.Second + time.Duration(m.random.Int64N(int64(6*time.Second)))
}

func (m *requestMix) makeDelay(queue string) *protocol.Request {
	request := makeTxn(m.makeJob(protocol.DelayedJobPrefix + queue))
	request.Kind, request.TTL = protocol.KindDelayJob, m.drawTTL()
	request.Name = strings.TrimPrefix(string(request.Txn.Then[0].Key), protocol.DelayedJobPrefix)
	return request
}

func (m *requestMix) makeClaim() *protocol.Request {
	return &protocol.Request{Kind: protocol.KindClaim, Prefixes: []string{"job/", "run/"}, TTL: m.drawTTL()}
}

func (c *testCluster) countKeys(v *testVoter, prefix string) (keyCount int) {
	for key := range c.readModIndexes(v) {
		if strings.HasPrefix(key, prefix) {
			keyCount++
		}
	}
	return keyCount
}

// This adds jobs, the expiry of leases and changes of the leader to TestPutsResumeAfterAnyMixOfRequestsOnFullDisks.
func TestJobsReturnAndPutsResumeAfterAnyMixOfRequestsOnFullDisks(t *testing.T) {
	const claimCount, requestCount = 30, 300
	seedCount := uint64(3)
	if race.IsEnabled {
		seedCount = 1
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			diskSizes := [3]int64{tightDiskBytes, tightDiskBytes, tightDiskBytes}
			runOnDisks(t, diskSizes, func(t *testing.T, c *testCluster, disks limitedDisks) {
				c.setRetention(2 * tightDiskBytes)
				mix, leader := newRequestMix(seed), c.waitForLeader(c.voters)
				var leaseIDs []int64
				for number := range claimCount {
					c.mustExecute(leader, makeTxn(mix.makeJob("job/")))
					presence := makePut("online/%d", number)
					presence.Lease = c.mustExecute(leader, mix.makeClaim()).Lease.ID
					leaseIDs = append(leaseIDs, presence.Lease)
					c.mustExecute(leader, makeTxn(presence))
				}
				for range claimCount {
					c.mustExecute(leader, mix.makeDelay("job/"))
				}
				var err error
				for err == nil {
					err = c.putRandom("key/0")
				}
				require.ErrorContains(t, err, "is nearly full")

				mix.weighted = append(mix.weighted, mix.makeClaim, func() *protocol.Request { return mix.makeDelay("other/") })
				expectedCodes := []protocol.Code{0, protocol.CodeQuotaExceeded, protocol.CodeOverloaded, protocol.CodeLeaseNotFound}
				for range requestCount {
					if next := c.voters[mix.random.IntN(len(c.voters))]; next != leader && mix.random.IntN(50) == 0 {
						c.mustExecute(leader, &protocol.Request{Kind: protocol.KindTransferLeader, Name: next.name})
						leader = c.waitForStatus([]*testVoter{next}, func(status Status) bool { return status.IsLeader })
					}
					mix.leaseID = leaseIDs[mix.random.IntN(len(leaseIDs))]
					_, err := c.execute(leader, mix.makeRequest())
					require.Contains(t, expectedCodes, protocol.GetCode(err), "request %d: %v", mix.count, err)
				}
				time.Sleep(12 * time.Second) // every TTL
				require.Zero(t, c.countKeys(leader, "online/"))

				c.setRetention(1 << 20)
				for deadline := time.Now().Add(time.Minute); c.putRandom("probe") != nil; time.Sleep(100 * time.Millisecond) {
					require.True(t, time.Now().Before(deadline), "puts did not resume")
				}
				time.Sleep(time.Second)
				require.Equal(t, 2*claimCount, c.countKeys(leader, "job/"))
				for _, disk := range disks {
					require.Zero(t, disk.RefusalCount.Load())
				}
			})
		})
	}
}
