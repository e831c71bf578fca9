package undo

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/delvane/peerlog/client"
)

// readLog is Client.Watch, except that it passes a succession which has lost no write. Only a watch with appended
// events does that, and those can be most of the log, so it asks for them only after a gap.
func readLog(
	ctx context.Context, c *client.Client, keys client.Range, options ...client.WatchOption,
) iter.Seq2[client.Event, error] {
	return func(yield func(client.Event, error) bool) {
		var nextIndex uint64 // 0 keeps the start in options
		runWatch := func(extra ...client.WatchOption) error {
			for batch, err := range c.WatchBatches(ctx, keys, slices.Concat(options, extra)...) {
				if err != nil {
					return err
				}
				for _, event := range batch.Events {
					if event.Type != client.EventAppend && !yield(event, nil) {
						return nil
					}
				}
				if len(batch.Events) > 0 {
					nextIndex = batch.LogIndex + 1
				}
			}
			return nil
		}
		err := runWatch()
		if errors.Is(err, client.ErrCompacted) {
			err = runWatch(client.FromIndex(nextIndex), client.WithAppended())
		}
		if err != nil {
			yield(client.Event{}, err)
		}
	}
}

// isHeldByNode reports false if the watches of c go to a leaf without keys. The later reads report any other error.
func isHeldByNode(ctx context.Context, c *client.Client, keys client.Range, currentIndex uint64) bool {
	for _, err := range c.WatchBatches(ctx, keys, client.FromIndex(currentIndex+1)) {
		return !errors.Is(err, client.ErrNotHeld)
	}
	return true
}
