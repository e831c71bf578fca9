package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestLockAndClaimWithANewLeaseNeedOneRoundTrip(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		for number := range 5 * len(c.clients) {
			c.requirePut(fmt.Sprint("job/", number))
		}
		for _, sender := range c.clients {
			floor := computeFloor(sender.site, "A", c.listVoters())
			c.assertNearFloor("lock with a new lease from "+sender.site, floor, func() error {
				_, err := sender.Lock(t.Context(), fmt.Sprint("lock-", c.lastWriteID.Add(1)), time.Minute)
				return err
			})
			c.assertNearFloor("claim from "+sender.site, floor, func() error {
				_, err := sender.Claim(t.Context(), "job/", "run/", time.Minute)
				return err
			})
		}
	})
}

func TestHandoverNeedsOneRoundTrip(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		for _, sender := range c.clients {
			name, granted := "lock-"+sender.site, make(chan *client.Lock)
			for range 6 {
				go func() {
					held, err := sender.Lock(t.Context(), name, time.Minute)
					assert.NoError(t, err)
					granted <- held
				}()
			}
			holder := <-granted
			time.Sleep(time.Second)
			floor := computeFloor(sender.site, "A", c.listVoters())
			c.assertNearFloor("handover in "+sender.site, floor, func() error {
				err := holder.Unlock(t.Context())
				holder = <-granted
				return err
			})
		}
	})
}

func TestWaiterGetsTheLockWhileItsSiteLags(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		holder, err := c.clients[0].Lock(t.Context(), "dock", time.Minute)
		require.NoError(t, err)
		granted := make(chan error)
		go func() {
			_, err := c.clients[1].Lock(t.Context(), "dock", time.Minute)
			granted <- err
		}()
		time.Sleep(time.Second)
		lagging := c.listVotersIn("B")
		defer c.network.partition(getHosts(lagging...), getHosts(exclude(c.listVoters(), lagging...)...))()
		start := time.Now()
		require.NoError(t, holder.Unlock(t.Context()))
		require.NoError(t, <-granted)
		c.logf("handover past voters that are cut off: %v", time.Since(start))
		require.Less(t, time.Since(start), 5*time.Second)
	})
}

func TestWorkersOfEverySiteShareAQueue(t *testing.T) {
	const jobCount = 120
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		var puts []client.Op
		for number := range jobCount {
			puts = append(puts, client.OpPut(fmt.Sprint("job/", number), nil))
		}
		_, err := c.admin.Txn(t.Context(), client.Txn{Then: puts})
		require.NoError(t, err)
		crashed := c.openClient("crashed", "B", c.clientConfig)
		_, err = crashed.Claim(t.Context(), "job/", "run/", time.Second)
		require.NoError(t, err)
		require.NoError(t, crashed.Close())
		time.AfterFunc(100*time.Millisecond, c.getLeader().kill)

		var mutex sync.Mutex
		completed, countsBySite := map[string]int{}, map[string]int{}
		runWorkers := func() {
			var workers sync.WaitGroup
			for _, worker := range slices.Repeat(c.clients, 4) {
				workers.Go(func() {
					for {
						claim, err := worker.Claim(t.Context(), "job/", "run/", 5*time.Second)
						if errors.Is(err, client.ErrKeyNotFound) || !assert.NoError(t, err) {
							return
						}
						assert.NoError(t, claim.Complete(t.Context()))
						mutex.Lock()
						completed[claim.JobKey]++
						countsBySite[worker.site]++
						mutex.Unlock()
					}
				})
			}
			workers.Wait()
		}
		runWorkers()
		time.Sleep(3 * time.Second) // the job of the crashed worker returns
		runWorkers()
		c.logf("jobs by site: %v", countsBySite)
		require.Len(t, completed, jobCount)
		require.Equal(t, jobCount, countsBySite["A"]+countsBySite["B"]+countsBySite["C"])
		for _, site := range sites {
			assert.GreaterOrEqual(t, countsBySite[site], jobCount/6, site)
		}
	})
}

func TestLocalReadReflectsAClaim(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		c.requirePut("job/1")
		time.Sleep(time.Second)
		worker := c.clients[1]
		defer addDiskFault(c.listVotersIn("B"), int64(100*time.Millisecond), getExtraSyncDelay)()
		claim, err := worker.Claim(t.Context(), "job/", "run/", time.Minute)
		require.NoError(t, err)
		_, err = worker.Get(t.Context(), claim.Key, client.Local())
		require.NoError(t, err)
	})
}
