package chaos

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

const (
	lightWriteInterval = 5 * time.Millisecond
	lightWriteTimeout  = 3 * time.Second
	lightLockTTL       = 3 * time.Second
)

// lightUser holds a lock and makes 200 small writes per second under it, in an open loop. Any error is a violation.
type lightUser struct {
	run    *Run
	client *client.Client
	lock   *client.Lock
}

func (r *Run) newLightUser() *lightUser { return r.newLightUserIn(devcluster.Sites[0], "") }

// newLightUserIn appends suffix to the names of the user and its lock.
func (r *Run) newLightUserIn(site, suffix string) *lightUser {
	sender, _ := r.NewClient("light-user"+suffix, site)
	lock, err := sender.Lock(r.Context, "light/lock"+suffix, lightLockTTL)
	r.Must(err)
	return &lightUser{run: r, client: sender, lock: lock}
}

// writeDuring returns the intervals of the writes that the user makes while body runs.
func (u *lightUser) writeDuring(body func()) []history.Interval {
	r := u.run
	ctx, stop := context.WithCancel(r.Context)
	defer stop()
	var mutex sync.Mutex
	var intervals []history.Interval
	var pending sync.WaitGroup
	txn := client.Txn{If: []client.Compare{u.lock.Guard()}, Then: []client.Op{client.OpPut("light/key", nil)}}
	pending.Go(func() {
		for scheduled := r.Now(); ctx.Err() == nil; scheduled += lightWriteInterval {
			time.Sleep(scheduled - r.Now())
			writeCtx, cancel := context.WithTimeout(r.Context, lightWriteTimeout)
			pending.Add(1)
			u.client.TxnAsync(writeCtx, txn, func(result client.TxnResult, err error) {
				defer pending.Done()
				cancel()
				if err != nil || !result.Succeeded {
					r.Failf("light user", "a write failed: error %v, lock error %v", err, u.lock.Err())
				}
				mutex.Lock()
				defer mutex.Unlock()
				intervals = append(intervals, history.Interval{Start: scheduled, End: r.Now()})
			})
		}
	})
	body()
	stop()
	pending.Wait()
	if err := u.lock.Err(); err != nil {
		r.Failf("light user", "the lock was lost: %v", err)
	}
	return intervals
}

func getP99(intervals []history.Interval) time.Duration {
	return history.GetQuantile(getLengths(intervals, nil), 0.99)
}

func (s *supervisor) addSamples(limit Limit, intervals []history.Interval) {
	for _, interval := range intervals {
		s.AddSample(limit, interval)
	}
}
