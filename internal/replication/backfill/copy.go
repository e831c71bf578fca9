package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/background"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Readers wait for a commit, and each commit makes a segment. So the interval doubles during a long fetch.
const (
	firstCommitInterval = 500 * time.Millisecond
	maxCommitInterval   = 3 * time.Second // below the time after which a waiting reader gives up
)

// errOlderHistoryDiffers means that the entries before a gap are not those that the source has there.
var errOlderHistoryDiffers = errors.New("the history before the gap differs from the source's")

// transfer is the requester's end of one fetch.
type transfer struct {
	filler *Filler
	offer  *offer
	// lowerBound is the end of the history that the piece continues, or zero if there is none.
	lowerBound store.HistoryBound

	lastIndex     uint64
	receivedBytes int64
	hasBatch      bool
}

// run keeps what it has received, even if it fails.
func (t *transfer) run(ctx context.Context) error {
	config := &t.filler.config
	request := fetch{piece: t.offer.piece, filter: config.Store.Filter()}
	started, err := startCall(ctx, config.Transport, t.offer.source, messageFetch, request.encode())
	if err != nil {
		return err
	}
	defer started.close()
	afterTerm, err := readReply(started, messageStart, (*wire.Decoder).ReadUint)
	if err != nil {
		return err
	}
	if isConflict(afterTerm, t.lowerBound.Term) {
		return fmt.Errorf("%w: Raft index %d has term %d here and term %d there",
			errOlderHistoryDiffers, request.afterIndex, t.lowerBound.Term, afterTerm)
	}
	writer, err := config.Store.NewHistoryWriter(request.afterIndex, afterTerm, request.isEventsOnly)
	if err != nil {
		return err
	}
	defer writer.Close()
	// The writer fails if the prefixes change from now on, and this covers the time before.
	if !config.Store.Filter().Equal(request.filter) {
		return errors.New("the node's prefixes changed during the fetch")
	}
	t.lastIndex = request.afterIndex
	return t.receiveEntries(ctx, started, writer)
}

func (t *transfer) receiveEntries(ctx context.Context, started *call, writer *store.HistoryWriter) error {
	commitInterval, commitTime := firstCommitInterval, time.Now()
	for {
		entries, err := readReply(started, messageEntries, wal.ReadEntries)
		switch {
		case errors.Is(err, errEnd) && t.lastIndex > t.offer.afterIndex:
			return writer.Commit()
		case err != nil:
			return errors.Join(err, writer.Commit())
		case len(entries) == 0 || !t.isWithinSpan(entries):
			return fmt.Errorf("%w: the source sent no entry, or one outside the span %v", wire.ErrMalformed, t.offer.span)
		}
		if local := t.filler.config.Store; local.ObeysFloor() && local.GetHistoryBudget() == 0 {
			return errors.Join(errNoSpace, writer.Commit())
		}
		isCommitDue := time.Since(commitTime) >= commitInterval
		err = t.filler.config.Store.GetBudget().RunStep(ctx, background.PriorityNormal, func() error {
			if err := t.appendEntries(writer, entries); err != nil || !isCommitDue {
				return err
			}
			return writer.Commit()
		})
		if err != nil {
			return err
		}
		if isCommitDue {
			commitInterval, commitTime = min(2*commitInterval, maxCommitInterval), time.Now()
		}
	}
}

// isWithinSpan also admits one events-only entry that begins in the span and ends after it.
func (t *transfer) isWithinSpan(entries []wal.Entry) bool {
	isLastPart := t.offer.isEventsOnly && len(entries) == 1 && t.lastIndex < t.offer.throughIndex
	return isLastPart || entries[len(entries)-1].Index <= t.offer.throughIndex
}

func (t *transfer) appendEntries(writer *store.HistoryWriter, entries []wal.Entry) error {
	firstBatch := slices.IndexFunc(entries, func(entry wal.Entry) bool { return len(entry.Data) > 0 })
	err := writer.Append(entries)
	if errors.Is(err, store.ErrHistoryMismatch) && !t.hasBatch && firstBatch >= 0 && t.lowerBound.LogIndex != 0 {
		// After a forced recovery, two histories can have the same term at one Raft index.
		header, decodeErr := record.DecodeHeader(entries[firstBatch].Data)
		if decodeErr == nil && header.BaseLogIndex != t.lowerBound.LogIndex {
			return fmt.Errorf("%w: %w", errOlderHistoryDiffers, err)
		}
	}
	if err != nil {
		return err
	}
	t.lastIndex, t.hasBatch = entries[len(entries)-1].Index, t.hasBatch || firstBatch >= 0
	var byteCount int64
	for _, entry := range entries {
		byteCount += int64(len(entry.Data))
	}
	t.receivedBytes += byteCount
	t.filler.receivedBytes.Add(byteCount)
	return nil
}
