package service

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// manualReplica passes each confirmation to the test, which completes it with an error or nil.
type manualReplica chan chan error

func (manualReplica) CheckReadable() error { return nil }

func (r manualReplica) ReadIndex(ctx context.Context) (uint64, error) {
	result := make(chan error)
	r <- result
	select {
	case err := <-result:
		return 0, err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func TestReadSharesOnlyLaterConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 3*readsPerGoroutine + 1
		config, confirmations, results := newVoterConfig(t), make(manualReplica, 1), make(chan error, readCount)
		config.Replica = confirmations
		s := New(config)
		submitReads := func(count int, options protocol.ReadOptions) {
			txn := &protocol.Txn{Then: []protocol.Operation{{Kind: protocol.OperationRange, KeyRange: protocol.KeyRange{Key: []byte("key")}}}}
			for range count {
				s.Submit(t.Context(), Caller{Key: voterKey}, &protocol.Request{Kind: protocol.KindTxn, Txn: txn, Read: options}, func(_ *protocol.Response, err error) { results <- err })
			}
		}
		requireResults := func(count int, expected protocol.Code) {
			t.Helper()
			synctest.Wait()
			require.Len(t, results, count)
			for range count {
				require.Equal(t, expected, protocol.GetCode(<-results))
			}
		}

		start := time.Now()
		submitReads(1, protocol.ReadOptions{})
		first := <-confirmations
		require.Zero(t, time.Since(start), "an idle node adds no delay")
		submitReads(readCount, protocol.ReadOptions{})
		second := <-confirmations
		require.Equal(t, readBatchInterval, time.Since(start), "a slow confirmation does not hold up the next")
		submitReads(2, protocol.ReadOptions{Local: true})
		requireResults(2, 0)
		first <- nil
		requireResults(1, 0)
		second <- context.DeadlineExceeded
		requireResults(readCount, protocol.CodeUnavailable)

		submitReads(1, protocol.ReadOptions{})
		<-confirmations
		s.Close()
		submitReads(1, protocol.ReadOptions{})
		requireResults(2, protocol.CodeUnavailable)
		require.Zero(t, s.limits.waitingReads.GetUsage().Used, "every slot was released")
	})
}
