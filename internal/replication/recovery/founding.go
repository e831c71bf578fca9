package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	copyRetryDelay = 200 * time.Millisecond
	// copyDialTimeout keeps a voter whose machine is gone from delaying the copy from the others.
	copyDialTimeout = 3 * time.Second
)

var (
	// ErrDiverged means that the replica has applied entries that the successor lacks.
	ErrDiverged = errors.New("the replica's history is not the successor's")
	// errFounded tells a voter with no data that the successor has started, so that it joins like any other.
	errFounded = errors.New("the successor has already started")
)

// IsPrefix reports whether the replica may continue in the successors that record has adopted.
func IsPrefix(replica *backup.Replica, record *Record) bool {
	position := replica.Store.Position()
	applied := succession.EntryID{Term: position.Term, RaftIndex: position.RaftIndex}
	var last succession.EntryID
	last.RaftIndex, last.Term = replica.Log.Last()
	return !slices.ContainsFunc(record.UncheckedBases, func(base succession.EntryID) bool {
		return !succession.IsPrefix(applied, last, base)
	})
}

// IsSource reports whether the node writes the first entries of the adopted successor.
// A source that has lost its record or its log since it retired copies them like any other voter.
func (n *Node) IsSource() bool {
	last := n.Record.Adopted.GetLast()
	source, base := last.FindSource()
	if source != n.PrivateKey.Public() || !last.HasMembers(n.Record.Members) {
		return false
	}
	return !last.BackupHolder.IsZero() || n.getLogEnd() == base || n.Replica.Store.Position().Term == last.Term
}

// Found writes the first entries of the adopted successor.
func (n *Node) Found(ctx context.Context) error {
	last := n.Record.Adopted.GetLast()
	founding := &backup.Founding{
		Plan:          &last.Plan,
		Members:       n.Record.Members,
		FS:            n.Directory.FS,
		WorkDirectory: n.Directory.join(workName),
	}
	_, founding.Base = last.FindSource()
	if !last.BackupHolder.IsZero() {
		founding.BackupPath = n.Directory.join(backupName)
	}
	return n.Replica.Found(ctx, founding)
}

// CopyFounding gives a voter a state of the adopted successor, because with its own it would count the parent's voters.
// It leaves an empty replica empty if the successor has started. It retries until ctx ends, and passes each failure
// to report. Its own error is ctx's, ErrDiverged, or a failure of the storage.
func (n *Node) CopyFounding(ctx context.Context, report func(error)) error {
	last, local := n.Record.Adopted.GetLast(), n.Replica
	source, base := last.FindSource()
	if local.Store.Position().Term < last.Term {
		if err := local.CommitPrefix(ctx, base); err != nil {
			return err
		}
		if err := n.repeatCopy(ctx, source, n.copyState, report); errors.Is(err, errFounded) {
			return nil
		} else if err != nil {
			return err
		}
	}
	if err := local.RaiseHardState(); err != nil {
		return err
	}
	if last.HasVoter(source) {
		return nil // the backfill copies the log
	}
	// The first floor counts only what voters hold, and the follower's retention may drop the rest.
	if err := n.repeatCopy(ctx, source, n.copyHistory, report); err != nil {
		return err
	}
	return n.CopyOlderHistory(ctx, report)
}

// repeatCopy calls copyFrom with source, and then with each voter, until one call succeeds.
func (n *Node) repeatCopy(
	ctx context.Context, source identity.Key, copyFrom func(context.Context, identity.Key) error, report func(error),
) error {
	for {
		var failures error
		for index, peer := range slices.Concat([]identity.Key{source}, n.Transport.GetVoterList().Keys) {
			if peer == n.Transport.Self() || index > 0 && peer == source {
				continue
			}
			err := copyFrom(ctx, peer)
			if storageErr := errors.Join(n.Replica.Log.Err(), n.Replica.Store.Err()); storageErr != nil {
				return storageErr
			}
			if err == nil || errors.Is(err, errFounded) || errors.Is(err, ErrDiverged) {
				return err
			}
			failures = errors.Join(failures, fmt.Errorf("%s: %w", peer.ShortString(), err))
		}
		report(failures)
		if err := syncutil.Sleep(ctx, copyRetryDelay); err != nil {
			return err
		}
	}
}

// openCopy sends a request that may take long to answer.
func (n *Node) openCopy(ctx context.Context, peer identity.Key, messageType uint8, request []byte) (*exchange, error) {
	ctx, cancel := context.WithCancel(ctx)
	dialTimer := time.AfterFunc(copyDialTimeout, cancel)
	defer dialTimer.Stop()
	e, err := sendRequest(ctx, n.Transport, peer, messageType, request)
	if err != nil {
		cancel()
		return nil, err
	}
	e.close = cancel // which closes the stream
	return e, nil
}

func (n *Node) copyState(ctx context.Context, peer identity.Key) error {
	staged, err := n.Replica.Store.OpenImport(snapshot.Everything)
	if err != nil {
		return err
	}
	defer staged.Close()
	request := wire.AppendBytes(appendPosition(nil, n.Replica.Store.Position()), staged.Cursor())
	e, err := n.openCopy(ctx, peer, messageCopy, request)
	if err != nil {
		return err
	}
	defer e.close()
	for {
		switch messageType, payload, err := e.readReply(frameTimeout); {
		case err != nil:
			return err
		case messageType == messageFounded:
			return errFounded
		case messageType == messageDiverged:
			return ErrDiverged
		case messageType == messageResult:
			_, err := staged.Install()
			return err
		case messageType != messageData:
			return newUnexpectedMessageError(messageType)
		default:
			if err := staged.Add(payload); errors.Is(err, store.ErrHeldValuesDiffer) {
				return fmt.Errorf("%w: %w", ErrDiverged, err)
			} else if err != nil {
				return err
			}
		}
	}
}

// sendCopy sends the snapshot for copyState, without the values that the requester holds.
func (n *Node) sendCopy(ctx context.Context, conn *fragment.Conn, peer identity.Key, payload []byte) error {
	decoder := wire.NewDecoder(payload)
	position, cursor := readPosition(decoder), decoder.ReadBytes()
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode the copy request: %w", err)
	}
	if err := n.checkCopy(peer, false); err != nil {
		return err
	}
	last, source := n.Record.Adopted.GetLast(), n.Replica.Store
	if position.RaftIndex == 0 && source.Position().RaftIndex > source.FoundingIndex() {
		return errFounded
	}
	if hasDiverged, err := feed.HasDiverged(source, position); err != nil {
		return err
	} else if hasDiverged {
		return ErrDiverged
	}
	if staged, err := store.DecodeStagedPosition(cursor); err != nil {
		return err
	} else if staged.RaftIndex > 0 && staged.Term < last.Term {
		cursor = nil // its chunks are of the parent cluster
	}
	export, err := source.OpenExport(cursor, snapshot.Everything)
	if err != nil {
		return err
	}
	defer export.Close()
	export.HashOmittedValues()
	return snapshot.SendChunks(ctx, export, func(chunk snapshot.Chunk) error {
		return conn.WriteMessage(messageData, chunk.Data)
	})
}

// checkCopy fails unless peer may copy from this node, and the node has all that a founding voter needs.
func (n *Node) checkCopy(peer identity.Key, isHistory bool) error {
	switch last := n.Record.Adopted.GetLast(); {
	case last == nil || !last.HasVoter(peer) || !n.Role.IsFullReplica():
		return fmt.Errorf("key %s is not a founding voter", peer.ShortString())
	case isHistory && last.HistoryHolders.Contains(n.PrivateKey.Public()):
		return nil // it gets the first entries only from a voter that has started, and so has copied its history
	case n.Record.IsFounding || n.Replica.Store.Position().Term < last.Term:
		return errors.New("it does not have the successor's first entries yet")
	default:
		return nil
	}
}

// copyHistory adds the entries of peer between the replica's own and the state that it has installed, and then those
// in the replica's older gaps.
func (n *Node) copyHistory(ctx context.Context, peer identity.Key) error {
	missing := IndexRange{AfterIndex: n.Replica.FindHistoryEnd(), ThroughIndex: n.Replica.Store.Position().RaftIndex}
	if err := n.copyRange(ctx, peer, missing); err != nil {
		return err
	}
	return n.fillGaps(ctx, peer)
}

// copyRange adds the entries of missing that peer holds. The request has no end, because an events-only entry after
// missing.ThroughIndex may hold events of that range.
func (n *Node) copyRange(ctx context.Context, peer identity.Key, missing IndexRange) error {
	request := wire.AppendUint(wire.AppendUint(nil, missing.AfterIndex), math.MaxUint64)
	e, err := n.openCopy(ctx, peer, messageHistory, request)
	if err != nil {
		return err
	}
	defer e.close()
	for {
		messageType, payload, err := e.readReply(frameTimeout)
		if err != nil || messageType == messageResult {
			return err
		}
		decoder := wire.NewDecoder(payload)
		part := backup.HistoryPart{
			AfterIndex:   decoder.ReadUint(),
			IsEventsOnly: decoder.ReadBool(),
			Entries:      wal.ReadEntries(decoder),
		}
		if err := decoder.Finish(); err != nil || messageType != messageData {
			return errors.Join(newUnexpectedMessageError(messageType), err)
		}
		if part.AfterIndex >= missing.ThroughIndex {
			return nil
		}
		isLast := part.Truncate(missing.ThroughIndex)
		if err := n.Replica.AddHistory(ctx, part); err != nil || isLast {
			return err
		}
	}
}

func (n *Node) sendHistory(ctx context.Context, conn *fragment.Conn, peer identity.Key, payload []byte) error {
	decoder := wire.NewDecoder(payload)
	afterIndex, throughIndex := decoder.ReadUint(), decoder.ReadUint()
	if err := cmp.Or(decoder.Finish(), n.checkCopy(peer, true)); err != nil {
		return err
	}
	return n.Replica.ExportHistory(ctx, afterIndex, throughIndex, func(part backup.HistoryPart) error {
		header := wire.AppendBool(wire.AppendUint(nil, part.AfterIndex), part.IsEventsOnly)
		return conn.WriteMessage(messageData, append([][]byte{header}, wal.EncodeEntries(part.Entries)...)...)
	})
}

// appendPosition appends: Raft index | term | log index | cluster time.
func appendPosition(buffer []byte, position store.Position) []byte {
	buffer = wire.AppendUint(buffer, position.RaftIndex)
	buffer = wire.AppendUint(buffer, position.Term)
	buffer = wire.AppendUint(buffer, position.LogIndex)
	return wire.AppendInt(buffer, int64(position.ClusterTime))
}

func readPosition(decoder *wire.Decoder) store.Position {
	return store.Position{
		RaftIndex:   decoder.ReadUint(),
		Term:        decoder.ReadUint(),
		LogIndex:    decoder.ReadUint(),
		ClusterTime: time.Duration(decoder.ReadInt()),
	}
}
