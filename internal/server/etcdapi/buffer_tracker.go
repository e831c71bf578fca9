package etcdapi

import (
	"context"
	"runtime"
	"sync"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// dropCheckInterval is how long a buffer may still count after the garbage collector has found it.
const dropCheckInterval = time.Second

// bufferTracker reports the buffers that gRPC never frees, such as the response of a call that its client has just
// cancelled. It is safe for concurrent use.
//
// The runtime's cleanup goroutine only queues each report. It belongs to no server, outlives Shutdown, and is outside
// every synctest bubble, so it must not use a timer or a channel of the server, as the release of a share does.
type bufferTracker struct {
	mutex     sync.Mutex // guards callbacks
	callbacks []func()   // the onDrop of each dropped buffer
}

// newBuffer is mem.NewBuffer, except that run calls onDrop if the buffer is never freed. onDrop must not refer to data.
func (t *bufferTracker) newBuffer(data *[]byte, pool mem.BufferPool, onDrop func()) mem.Buffer {
	return mem.NewBuffer(data, &trackedPool{BufferPool: pool, cleanup: runtime.AddCleanup(data, t.addCallback, onDrop)})
}

func (t *bufferTracker) addCallback(onDrop func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.callbacks = append(t.callbacks, onDrop)
}

// run calls the callbacks until ctx ends. Each connection releases its own buffers when it is closed.
func (t *bufferTracker) run(ctx context.Context) {
	for syncutil.Sleep(ctx, dropCheckInterval) == nil {
		t.mutex.Lock()
		callbacks := t.callbacks
		t.callbacks = nil
		t.mutex.Unlock()
		for _, onDrop := range callbacks {
			onDrop()
		}
	}
}

// trackedPool is the mem.BufferPool of one buffer of a bufferTracker.
type trackedPool struct {
	mem.BufferPool
	cleanup runtime.Cleanup
}

func (p *trackedPool) Put(data *[]byte) {
	p.cleanup.Stop()
	p.BufferPool.Put(data)
}
