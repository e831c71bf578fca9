package backfill

import (
	"context"
	"errors"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// EntrySearch is the result of SearchEntry.
type EntrySearch struct {
	// IsFound means that a source has sent the entry. Position is then the result of store.DecodeTimedPosition.
	IsFound  bool
	Position store.Position
	// DenialCount is the number of sources that have nothing left to copy, and lack the entry.
	DenialCount int
}

// SearchEntry asks sources for the entry at raftIndex, with its puts and deletes. filter is the caller's grant.
// The error is that of a source which has the entry, if none has sent it.
func SearchEntry(
	ctx context.Context, t *transport.Transport, sources []identity.Key, raftIndex uint64, filter store.Filter,
) (search EntrySearch, err error) {
	requested := piece{span: span{afterIndex: raftIndex - 1, throughIndex: raftIndex}}
	for reply := range queryAllSourceRanges(ctx, t, sources, rangeQuery{span: requested.span}) {
		switch {
		case reply.err != nil:
		case len(reply.pieces) == 1 && reply.pieces[0] == requested:
			var entry wal.Entry
			if entry, err = fetchEntry(ctx, t, reply.source, fetch{piece: requested, filter: filter}); err == nil {
				return EntrySearch{IsFound: true, Position: store.DecodeTimedPosition(entry)}, nil
			}
		case reply.isComplete:
			search.DenialCount++
		}
	}
	return search, errors.Join(err, ctx.Err())
}

func fetchEntry(ctx context.Context, t *transport.Transport, source identity.Key, requested fetch) (wal.Entry, error) {
	started, err := startCall(ctx, t, source, messageFetch, requested.encode())
	if err != nil {
		return wal.Entry{}, err
	}
	defer started.close()
	if _, err := readReply(started, messageStart, (*wire.Decoder).ReadUint); err != nil {
		return wal.Entry{}, err
	}
	entries, err := readReply(started, messageEntries, wal.ReadEntries)
	if err != nil {
		return wal.Entry{}, err
	}
	if len(entries) != 1 || entries[0].Index != requested.throughIndex {
		return wal.Entry{}, newUnexpectedMessageError(messageEntries)
	}
	return entries[0], nil
}
