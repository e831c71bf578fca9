package service

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/consensus"
)

const (
	// readBatchInterval is how long a batch without a read round collects reads while
	// an earlier one awaits its confirmation. On an idle node a read starts at once.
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
	open            *readBatch // nil if there is none
	confirmingCount int
}

// readBatch is the reads that share one confirmation.
type readBatch struct {
	reads []pendingRead
	// round is the read round that every read has joined after joinTime. It is nil for local reads
	// and on a node that is not a voter, and the confirmation then starts when the batch is closed.
	round    *consensus.ReadRound
	joinTime time.Time
}

type pendingRead struct {
	caller  Caller
	request *protocol.Request
	done    func(*protocol.Response, error)
}

func newReadBatcher(service *Service, options protocol.ReadOptions) *readBatcher {
	return &readBatcher{service: service, options: options, confirmed: make(chan struct{}, 1)}
}

// accepts reports whether request, which is not a write, reads one key and needs only the batcher's options.
func (b *readBatcher) accepts(request *protocol.Request) bool {
	if request.Kind != protocol.KindTxn || !isPointRead(request.Txn) {
		return false
	}
	if b.options.Local {
		return request.Read.Local && b.service.isCurrent(request.Read) && !b.service.isAheadOfStore(request.Txn)
	}
	return request.Read == b.options
}

// submit queues a read. Its caller cannot cancel it; catchUpTimeout bounds the wait.
func (b *readBatcher) submit(read pendingRead) {
	if err := acquireUnit(b.service.limits.waitingReads, read.caller.Key, protocol.CodeOverloaded); err != nil {
		read.done(nil, err)
		return
	}
	var round *consensus.ReadRound
	var joinTime time.Time
	if node := b.service.config.Consensus; node != nil && !b.options.Local {
		joinTime = time.Now()
		round = node.JoinReadRound()
	}
	b.mutex.Lock()
	isFirst := b.open == nil || b.open.round != round
	if isFirst {
		b.open = &readBatch{round: round, joinTime: joinTime}
	}
	batch, isBusy := b.open, b.confirmingCount > 0
	batch.reads = append(batch.reads, read)
	b.mutex.Unlock()
	if !isFirst {
		return
	}
	ctx, finish, err := b.service.registerBlocking(context.Background())
	if err != nil {
		b.answer(b.service.ctx, b.closeBatch(batch), err)
		return
	}
	go func() {
		defer finish()
		if batch.round != nil {
			err := b.waitForRound(ctx, batch)
			b.answerInParallel(ctx, b.closeBatch(batch), err)
		} else {
			b.confirmAndAnswer(ctx, batch, isBusy)
		}
	}()
}

// closeBatch returns the reads of batch, which no further read joins.
func (b *readBatcher) closeBatch(batch *readBatch) []pendingRead {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == batch {
		b.open = nil
	}
	return batch.reads
}

func (b *readBatcher) waitForRound(ctx context.Context, batch *readBatch) error {
	s := b.service
	if err := s.checkReadable(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, getReadTimeout(b.options))
	defer cancel()
	if err := waitForReadIndex(ctx, s.config.Store, batch.round.Wait); err != nil {
		return err
	}
	s.freshness.advance(batch.joinTime)
	return nil
}

// confirmAndAnswer starts the confirmation after it has closed batch, so that it covers every read in it.
func (b *readBatcher) confirmAndAnswer(ctx context.Context, batch *readBatch, isBusy bool) {
	if isBusy {
		select {
		case <-b.confirmed:
		case <-time.After(readBatchInterval):
		}
	}
	b.addConfirmations(1)
	reads := b.closeBatch(batch)
	err := b.service.waitUntilCurrent(ctx, b.options)
	b.addConfirmations(-1)
	b.answerInParallel(ctx, reads, err)
}

func (b *readBatcher) addConfirmations(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.confirmingCount += count
	if count < 0 && b.open != nil {
		syncutil.Notify(b.confirmed)
	}
}

func (b *readBatcher) answerInParallel(ctx context.Context, reads []pendingRead, err error) {
	var readers sync.WaitGroup
	ownCount := min(len(reads), readsPerGoroutine)
	for chunk := range slices.Chunk(reads[ownCount:], readsPerGoroutine) {
		readers.Go(func() { b.answer(ctx, chunk, err) })
	}
	b.answer(ctx, reads[:ownCount], err)
	readers.Wait()
}

func (b *readBatcher) answer(ctx context.Context, reads []pendingRead, confirmErr error) {
	var memory readMemory
	for _, read := range reads {
		memory = b.service.newReadMemory(read.caller)
		var response *protocol.Response
		err := confirmErr
		if err == nil {
			response, err = b.service.readAuthorized(ctx, read.caller, read.request, &memory)
		}
		b.service.limits.waitingReads.Release(read.caller.Key, 1)
		if errors.Is(err, errMemoryShort) { // the wait must not delay the batch
			b.service.startRead(context.Background(), read, true)
			continue
		}
		if err != nil {
			response, err = nil, convertError(ctx, err)
		}
		read.done(response, err)
		memory.release()
	}
}
