package share

import (
	"container/list"
	"context"
	"fmt"
	"sync"

	"github.com/delvane/peerlog/internal/base/identity"
)

// Pool counts what each member holds of one resource of this node. It is safe for concurrent use.
type Pool struct {
	limit Limit

	mutex        sync.Mutex // guards the fields below
	used         int64
	held         map[identity.Key]int64
	refusalCount uint64
	// queues has an *ownerQueue for each member that waits. Members take turns.
	queues       list.List
	queueByOwner map[identity.Key]*list.Element
}

type ownerQueue struct {
	owner   identity.Key
	waiters list.List // of *waiter, oldest first
}

type waiter struct {
	amount  int64
	granted chan struct{}
}

// NewPool returns an unused pool.
func NewPool(limit Limit) *Pool {
	return &Pool{limit: limit, held: map[identity.Key]int64{}, queueByOwner: map[identity.Key]*list.Element{}}
}

// GetMaxAmount returns the share of a member that is alone.
func (p *Pool) GetMaxAmount() int64 { return GetShare(p.limit.Capacity, 0) }

// TryAcquire takes amount for owner, or counts a refusal and returns an *ExceededError.
func (p *Pool) TryAcquire(owner identity.Key, amount int64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.takeIfFirstLocked(owner, amount) {
		return p.refuseLocked(owner, amount)
	}
	return nil
}

// Acquire waits until amount is within owner's share, after owner's earlier waiters. Its error wraps an
// *ExceededError, and the cause if ctx has ended. A caller that waits while it holds some of the pool can deadlock.
func (p *Pool) Acquire(ctx context.Context, owner identity.Key, amount int64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if amount > p.GetMaxAmount() {
		return p.refuseLocked(owner, amount)
	}
	if p.takeIfFirstLocked(owner, amount) {
		return nil
	}
	if p.queueByOwner[owner] == nil {
		p.queueByOwner[owner] = p.queues.PushBack(&ownerQueue{owner: owner})
	}
	added := &waiter{amount: amount, granted: make(chan struct{})}
	queue := p.queueByOwner[owner].Value.(*ownerQueue)
	element := queue.waiters.PushBack(added)

	p.mutex.Unlock()
	select {
	case <-added.granted:
	case <-ctx.Done():
	}
	p.mutex.Lock()

	select {
	case <-added.granted:
		return nil
	default:
	}
	p.removeWaiterLocked(queue, element)
	err := p.refuseLocked(owner, amount)
	p.grantLocked()
	return fmt.Errorf("%w: %w", err, context.Cause(ctx))
}

// ForceAcquire takes amount even above the share, for what exists already or must not be refused.
func (p *Pool) ForceAcquire(owner identity.Key, amount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addLocked(owner, amount)
}

// Release returns amount, which owner must hold.
func (p *Pool) Release(owner identity.Key, amount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.held[owner] < amount {
		panic(fmt.Sprintf("limit %s: release of %d by a member that holds %d", p.limit.Name, amount, p.held[owner]))
	}
	p.addLocked(owner, -amount)
	p.grantLocked()
}

// GetUsage returns the current use.
func (p *Pool) GetUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	usage := Usage{Limit: p.limit, Used: p.used, RefusalCount: p.refusalCount}
	for owner, held := range p.held {
		if held > usage.LargestHeld {
			usage.LargestOwner, usage.LargestHeld = owner, held
		}
	}
	return usage
}

func (p *Pool) fitsLocked(owner identity.Key, amount int64) bool {
	held := p.held[owner]
	return held+amount <= GetShare(p.limit.Capacity, p.used-held)
}

// takeIfFirstLocked does not pass owner's waiters, which a sequence of small amounts would starve.
func (p *Pool) takeIfFirstLocked(owner identity.Key, amount int64) bool {
	if p.queueByOwner[owner] != nil || !p.fitsLocked(owner, amount) {
		return false
	}
	p.addLocked(owner, amount)
	return true
}

func (p *Pool) addLocked(owner identity.Key, amount int64) {
	p.used += amount
	if held := p.held[owner] + amount; held == 0 {
		delete(p.held, owner)
	} else {
		p.held[owner] = held
	}
}

func (p *Pool) refuseLocked(owner identity.Key, amount int64) error {
	p.refusalCount++
	return &ExceededError{Limit: p.limit, Owner: owner, Amount: amount, Held: p.held[owner], Used: p.used}
}

func (p *Pool) removeWaiterLocked(queue *ownerQueue, element *list.Element) {
	queue.waiters.Remove(element)
	if queue.waiters.Len() == 0 {
		p.queues.Remove(p.queueByOwner[queue.owner])
		delete(p.queueByOwner, queue.owner)
	}
}

// grantLocked serves the first waiter of each member in turn, until none fits.
func (p *Pool) grantLocked() {
	for turn := p.queues.Front(); turn != nil; {
		queue := turn.Value.(*ownerQueue)
		element := queue.waiters.Front()
		first := element.Value.(*waiter)
		if !p.fitsLocked(queue.owner, first.amount) {
			turn = turn.Next()
			continue
		}
		p.addLocked(queue.owner, first.amount)
		close(first.granted)
		p.queues.MoveToBack(turn)
		p.removeWaiterLocked(queue, element)
		turn = p.queues.Front()
	}
}
