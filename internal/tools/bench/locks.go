package bench

import (
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
)

const lockLeaseTTL = 30 * time.Second

type lockState struct {
	name      string
	lastToken uint64
	held      *client.Lock
}

// lockPool alternates between acquiring a free lock and releasing a held one. It
// adds a lock whenever all are busy, so that no operation waits for another.
type lockPool struct {
	lease    *client.Lease
	prefix   string
	recorder *recorder

	mutex     sync.Mutex
	idle      []*lockState
	lockCount int
}

func (p *lockPool) takeIdle() *lockState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		p.lockCount++
		return &lockState{name: p.prefix + strconv.Itoa(p.lockCount)}
	}
	state := p.idle[0]
	p.idle = p.idle[1:]
	return state
}

func (p *lockPool) runOperation(ctx context.Context, scheduled time.Time) {
	state := p.takeIdle()
	var err error
	if state.held != nil {
		err, state.held = state.held.Unlock(ctx), nil
	} else if state.held, err = p.lease.Lock(ctx, state.name); err == nil {
		if token := state.held.Token(); token <= state.lastToken {
			p.recorder.addFault("lock %s has the token %d after the token %d", state.name, token, state.lastToken)
		}
		state.lastToken = state.held.Token()
	}
	p.recorder.mutex.Lock()
	p.recorder.recordLatencyLocked(true, scheduled, err)
	p.recorder.mutex.Unlock()
	if err == nil { // after an error the lock's state is unknown, so it is not reused
		p.mutex.Lock()
		p.idle = append(p.idle, state)
		p.mutex.Unlock()
	}
}
