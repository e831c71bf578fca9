package backfill

import (
	"context"
	"errors"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// EntrySearch is the result of SearchEntry.
type EntrySearch struct {
	// IsFound means that a voter has sent the entry. Position is then the result of store.DecodeTimedPosition.
	IsFound  bool
	Position store.Position
	// IsDeniedByAll means that every voter has answered, has nothing left to copy, and lacks the entry.
	IsDeniedByAll bool
}

// SearchEntry asks voters for the entry at raftIndex, with its puts and deletes. The caller must be a full replica.
// The error is that of a voter which has the entry, if none has sent it.
func SearchEntry(
	ctx context.Context, t *transport.Transport, voters []identity.Key, raftIndex uint64,
) (search EntrySearch, err error) {
	requested := piece{span: span{afterIndex: raftIndex - 1, throughIndex: raftIndex}}
	denialCount := 0
	for reply := range queryAllSourceRanges(ctx, t, voters, rangeQuery{span: requested.span}) {
		switch {
		case reply.err != nil:
		case len(reply.pieces) == 1 && reply.pieces[0] == requested:
			var entry wal.Entry
			if entry, err = fetchEntry(ctx, t, reply.source, requested); err == nil {
				return EntrySearch{IsFound: true, Position: store.DecodeTimedPosition(entry)}, nil
			}
		case reply.isComplete:
			denialCount++
		}
	}
	return EntrySearch{IsDeniedByAll: denialCount > 0 && denialCount == len(voters)}, errors.Join(err, ctx.Err())
}

func fetchEntry(ctx context.Context, t *transport.Transport, source identity.Key, requested piece) (wal.Entry, error) {
	started, err := startCall(ctx, t, source, messageFetch, fetch{piece: requested, filter: snapshot.Everything}.encode())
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
