package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/storage/store"
)

// Chunk is one chunk of a snapshot, and the last raft index that the snapshot covers with it.
type Chunk struct {
	Data      []byte
	RaftIndex uint64
}

// SendChunks passes each chunk of export to send. It reads ahead, because a
// paced stream buffers little and its link would idle during each read. Each
// read takes one unit of readers, unless that is nil.
func SendChunks(ctx context.Context, export *store.Export, readers *semaphore.Weighted, send func(Chunk) error) error {
	if err := export.WaitForReceiverPosition(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	chunks := make(chan Chunk, 1)
	readChunk := func() ([]byte, error) {
		if readers != nil {
			if err := readers.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			defer readers.Release(1)
		}
		return export.Next(ctx)
	}
	group.Go(func() error {
		defer close(chunks)
		for {
			data, err := readChunk()
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return fmt.Errorf("read snapshot: %w", err)
			}
			select {
			case chunks <- Chunk{data, export.RaftIndex()}:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	group.Go(func() error {
		for chunk := range chunks {
			if err := send(chunk); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
