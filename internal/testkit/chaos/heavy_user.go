package chaos

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
)

// heavyWorkTimeout is the time within which legal work must be served.
const heavyWorkTimeout = 10 * time.Second

// errExpectedRefusal is the result of a step that is beyond a stated limit, and was refused by it.
var errExpectedRefusal = errors.New("refused as expected")

// heavyUser is the state of one heavyTask. Its Run has no cluster.
type heavyUser struct {
	*Run
	task    heavyTask
	current heavyCase
	config  client.Config
	client  *client.Client
	size    int
	prefix  string
	leases  []client.LeaseID

	countsMutex sync.Mutex
	counts      heavyCounts
}

// heavyCounts has the outcomes of the steps that heavyUser.repeat has made.
type heavyCounts struct{ Served, Overloaded, BeyondLimit int }

func (u *heavyUser) prepareCase() {
	var err error
	u.current, err = findHeavyCase(u.task.CaseName)
	u.Must(err)
	u.config, err = client.LoadConfig(u.task.ClientConfigPath)
	u.Must(err)
	u.directory, u.size, u.prefix = filepath.Dir(u.task.ClientConfigPath), u.task.Size, u.task.Prefix
	u.client = u.openClient(u.config)
	if u.current.prepare != nil {
		u.current.prepare(u)
	}
}

// runCase lasts for heavyCaseDuration at least, so that the light user has enough samples.
func (u *heavyUser) runCase() {
	start := u.Now()
	u.current.run(u)
	u.Sleep(start + heavyCaseDuration - u.Now())
}

func (u *heavyUser) openLeafClient() *client.Client {
	config := u.config
	config.Node, config.NodeOnly = u.task.LeafName, true
	return u.openClient(config)
}

func (u *heavyUser) newLeaderFrontEnd() *etcdFrontEnd {
	return u.newEtcdFrontEnd(&Node{Member: membership.Member{Name: "the leader"}, EtcdAddress: u.task.LeaderEtcdAddress})
}

func (u *heavyUser) newEtcdClient(address string) pb.KVClient {
	return pb.NewKVClient(u.DialEtcd(&Node{EtcdAddress: address}))
}

// heavyStep makes one request, or a few. number is unique, except when a refused step is repeated.
type heavyStep func(ctx context.Context, number int) error

// repeat is repeatUntil a step has been served.
func (u *heavyUser) repeat(workerCount int, step heavyStep) {
	var isServed atomic.Bool
	u.repeatUntil(workerCount, isServed.Load, func(ctx context.Context, number int) error {
		err := step(ctx, number)
		if err == nil {
			isServed.Store(true)
		}
		return err
	})
}

// repeatUntil calls step from workerCount goroutines for heavyCaseDuration, and then until isComplete.
func (u *heavyUser) repeatUntil(workerCount int, isComplete func() bool, step heavyStep) {
	ctx, cancel := context.WithCancel(u.Context) // a node would report a deadline before ctx does
	defer cancel()
	go func() {
		defer cancel()
		deadline := u.Now() + heavyWorkTimeout
		for delay := heavyCaseDuration; sleepUntilDone(ctx, delay) && !isComplete() && u.Now() < deadline; {
			delay = pollInterval
		}
	}()
	var startedCount atomic.Int64
	ForEach(u.Run, make([]struct{}, workerCount), func(struct{}) {
		for ctx.Err() == nil {
			u.runStep(ctx, step, int(startedCount.Add(1)))
		}
	})
	if !isComplete() {
		u.Failf("heavy user", "the work of %d workers was not complete after %v", workerCount, heavyWorkTimeout)
	}
}

// runStep aborts at an unexpected error. A step that is refused as overloaded is legal, so it is repeated until it
// is served, even after ctx has ended.
func (u *heavyUser) runStep(ctx context.Context, step heavyStep, number int) {
	err := step(ctx, number)
	var counts heavyCounts
	if isOverloaded(err) {
		retryCtx, cancel := context.WithTimeout(u.Context, heavyWorkTimeout)
		defer cancel()
		for ctx = u.Context; isOverloaded(err) && retryCtx.Err() == nil; counts.Overloaded++ {
			err = step(retryCtx, number)
		}
	}
	switch {
	case err == nil:
		counts.Served++
	case errors.Is(err, errExpectedRefusal):
		counts.BeyondLimit++
	case ctx.Err() == nil:
		u.Must(err)
	}
	u.countsMutex.Lock()
	defer u.countsMutex.Unlock()
	u.counts.Served += counts.Served
	u.counts.Overloaded += counts.Overloaded
	u.counts.BeyondLimit += counts.BeyondLimit
}

func isOverloaded(err error) bool {
	return errors.Is(err, client.ErrOverloaded) && errors.Is(err, client.ErrNotApplied)
}

// getKey returns a key of about 40 bytes.
func (u *heavyUser) getKey(number int) string { return fmt.Sprintf("%s%030d", u.prefix, number) }

// newPuts returns a transaction that puts keyCount keys.
func (u *heavyUser) newPuts(firstKey, keyCount int, value []byte, lease client.LeaseID) (txn client.Txn) {
	txn.Then = make([]client.Op, 0, keyCount)
	for number := firstKey; number < firstKey+keyCount; number++ {
		txn.Then = append(txn.Then, client.OpPut(u.getKey(number), value).WithLease(lease))
	}
	return txn
}

const keysPerHeavyTxn = 1000

// putKeys creates keyCount keys under u.prefix.
func (u *heavyUser) putKeys(keyCount int, value []byte) {
	const workerCount = 8
	keysPerTxn := min(keysPerHeavyTxn, (1<<20)/(len(value)+64)+1)
	var nextKey atomic.Int64
	ForEach(u.Run, make([]struct{}, workerCount), func(struct{}) {
		for {
			firstKey := int(nextKey.Add(int64(keysPerTxn))) - keysPerTxn
			if firstKey >= keyCount {
				return
			}
			_, err := u.client.Txn(u.Context, u.newPuts(firstKey, min(keysPerTxn, keyCount-firstKey), value, 0))
			u.Must(err)
		}
	})
}
