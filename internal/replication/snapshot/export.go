package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"
)

// Chunk is one chunk of a snapshot, and the last raft index that the snapshot covers with it.
type Chunk struct {
	Data      []byte
	RaftIndex uint64
	// IsPreparing means that the sender reads slowly while it prepares to read fast.
	IsPreparing bool
}

// Source produces the chunks of one snapshot. *store.Export implements it, and describes the methods.
type Source interface {
	WaitForReceiverPosition(ctx context.Context) error
	Next(ctx context.Context) ([]byte, error)
	RaftIndex() uint64
	Close()
}

// SendChunks passes each chunk of export to send. It reads ahead, because a
// paced stream buffers little and its link would idle during each read.
func SendChunks(ctx context.Context, export Source, send func(Chunk) error) error {
	if err := export.WaitForReceiverPosition(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	chunks := make(chan Chunk, 1)
	group.Go(func() error {
		defer close(chunks)
		for {
			data, err := export.Next(ctx)
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return fmt.Errorf("read snapshot: %w", err)
			}
			reader, isImage := export.(*imageReader)
			select {
			case chunks <- Chunk{Data: data, RaftIndex: export.RaftIndex(), IsPreparing: isImage && reader.isPreparing}:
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
