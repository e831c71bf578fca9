package share

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
)

// Reservation is the changing amount that one task holds. It is not safe for concurrent use.
type Reservation struct {
	pool   *Pool
	owner  identity.Key
	amount int64
}

// NewReservation returns a reservation that holds nothing.
func (p *Pool) NewReservation(owner identity.Key) *Reservation {
	return &Reservation{pool: p, owner: owner}
}

// GetAmount returns what r holds.
func (r *Reservation) GetAmount() int64 { return r.amount }

// TryGrow raises r to at least amount, and reports whether the share allows that. It counts no refusal.
// A reservation that holds something passes the member's waiters, since it must finish before they can start.
func (r *Reservation) TryGrow(amount int64) bool {
	if amount <= r.amount {
		return true
	}
	p := r.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isBehindWaiters := r.amount == 0 && p.queueByOwner[r.owner] != nil
	if isBehindWaiters || !p.fitsLocked(r.owner, amount-r.amount) {
		return false
	}
	p.addLocked(r.owner, amount-r.amount)
	r.amount = amount
	return true
}

// Grow raises r to at least amount, or counts a refusal and returns an *ExceededError.
func (r *Reservation) Grow(amount int64) error {
	if r.TryGrow(amount) {
		return nil
	}
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	return r.pool.refuseLocked(r.owner, amount-r.amount)
}

// Reacquire releases r and then waits for amount, as Pool.Acquire does. So it cannot deadlock.
func (r *Reservation) Reacquire(ctx context.Context, amount int64) error {
	r.Release()
	if err := r.pool.Acquire(ctx, r.owner, amount); err != nil {
		return err
	}
	r.amount = amount
	return nil
}

// Resize sets r to amount, even above the share.
func (r *Reservation) Resize(amount int64) {
	if amount > r.amount {
		r.pool.ForceAcquire(r.owner, amount-r.amount)
	} else if amount < r.amount {
		r.pool.Release(r.owner, r.amount-amount)
	}
	r.amount = amount
}

// Release returns everything that r holds. r may be nil.
func (r *Reservation) Release() {
	if r != nil {
		r.Resize(0)
	}
}
