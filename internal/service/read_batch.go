package service

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/syncutil"
)

const (
	// readBatchInterval is how long a batch collects reads while an earlier one
	// awaits its confirmation. On an idle node a read starts at once.
	readBatchInterval = 250 * time.Microsecond
	// readsPerGoroutine keeps a read that waits for the disk from delaying many others.
	readsPerGoroutine = 16
)

// readBatcher lets single-key reads with the same options share a confirmation
// and a goroutine. A goroutine, two contexts and a timer for each cost more than
// the read itself; see journal/etcd-api.md.
type readBatcher struct {
	service *Service
	options protocol.ReadOptions
	// confirmed has a token when a confirmation ended while reads were pending.
	confirmed chan struct{}

	mutex           sync.Mutex
	pending         []pendingRead
	confirmingCount int
}

type pendingRead struct {
	caller  Caller
	request *protocol.Request
	done    func(*protocol.Response, error)
}

func newReadBatcher(service *Service, options protocol.ReadOptions) *readBatcher {
	return &readBatcher{service: service, options: options, confirmed: make(chan struct{}, 1)}
}

// accepts reports whether request, which is not a write, reads one key with the batcher's options.
func (b *readBatcher) accepts(request *protocol.Request) bool {
	return request.Kind == protocol.KindTxn && request.Read == b.options && isPointRead(request.Txn)
}

// submit queues a read. Its caller cannot cancel it; catchUpTimeout bounds the wait.
func (b *readBatcher) submit(read pendingRead) {
	if !b.service.readSlots.TryAcquire(1) {
		read.done(nil, errTooManyWaiting)
		return
	}
	b.mutex.Lock()
	b.pending = append(b.pending, read)
	isFirst, isBusy := len(b.pending) == 1, b.confirmingCount > 0
	b.mutex.Unlock()
	if !isFirst {
		return
	}
	ctx, finish, err := b.service.registerBlocking(context.Background())
	if err != nil {
		b.answer(b.service.ctx, b.take(), err)
		return
	}
	go func() {
		defer finish()
		if isBusy {
			select {
			case <-b.confirmed:
			case <-time.After(readBatchInterval):
			}
		}
		b.runBatch(ctx)
	}()
}

// take closes the batch. Its confirmation starts afterwards, so it covers every read in it.
func (b *readBatcher) take() []pendingRead {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	reads := b.pending
	b.pending = make([]pendingRead, 0, len(reads))
	b.confirmingCount++
	return reads
}

func (b *readBatcher) finishConfirmation() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.confirmingCount--; len(b.pending) > 0 {
		syncutil.Notify(b.confirmed)
	}
}

func (b *readBatcher) runBatch(ctx context.Context) {
	reads := b.take()
	err := b.service.waitUntilCurrent(ctx, b.options)
	b.finishConfirmation()
	var readers sync.WaitGroup
	ownCount := min(len(reads), readsPerGoroutine)
	for chunk := range slices.Chunk(reads[ownCount:], readsPerGoroutine) {
		readers.Go(func() { b.answer(ctx, chunk, err) })
	}
	b.answer(ctx, reads[:ownCount], err)
	readers.Wait()
}

func (b *readBatcher) answer(ctx context.Context, reads []pendingRead, confirmErr error) {
	defer b.service.readSlots.Release(int64(len(reads)))
	for _, read := range reads {
		var response *protocol.Response
		err := confirmErr
		if err == nil {
			response, err = b.service.readAuthorized(ctx, read.caller, read.request)
		}
		if err != nil {
			response, err = nil, convertError(ctx, err)
		}
		read.done(response, err)
	}
}
