package archive

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/objectstore"
)

const (
	backupDirectory = "backups"
	backupSuffix    = ".backup"
	catalogSuffix   = ".json"
)

// catalogEntry is the position of one backup, which the file itself shows only at its end.
type catalogEntry struct {
	ClusterID     identity.ClusterID `json:"cluster_id"`
	FoundingIndex uint64             `json:"founding_index"`
	RaftIndex     uint64             `json:"raft_index"`
	Term          uint64             `json:"term"`
	LogIndex      uint64             `json:"log_index"`
	Checksum      string             `json:"checksum"`

	backupName string
}

func newCatalogEntryAt(end *header) *catalogEntry {
	return &catalogEntry{
		ClusterID: end.clusterID, FoundingIndex: end.foundingIndex,
		RaftIndex: end.through.raftIndex, Term: end.through.term,
	}
}

// isOfOtherHistory reports whether a restore or a succession separates the two positions. Two successors of one base
// have the same founding index, and differ in their first term, which comes from the clock.
func (e *catalogEntry) isOfOtherHistory(other *catalogEntry) bool {
	isAfterFounding := e.FoundingIndex > 0 && min(e.RaftIndex, other.RaftIndex) >= e.FoundingIndex
	return e.FoundingIndex != other.FoundingIndex ||
		isAfterFounding && membership.IsRecoveryBetween(min(e.Term, other.Term), max(e.Term, other.Term))
}

// AddBackup stores the backup of clusterID that save passes to upload, which it may call again after a failure.
// It reads the object back, and returns its name.
func (a *Archive) AddBackup(
	ctx context.Context, clusterID identity.ClusterID, save func(upload func(write func(io.Writer) error) error) error,
) (name string, summary backup.Summary, err error) {
	if err := a.checkHistory(ctx, clusterID, nil); err != nil {
		return "", summary, err
	}
	const randomLength = 8
	id := fmt.Sprintf("%s/%s-%s", backupDirectory, time.Now().UTC().Format("20060102T150405Z"), rand.Text()[:randomLength])
	name = id + backupSuffix
	if err := save(func(write func(io.Writer) error) error { return a.store.Upload(ctx, name, write) }); err != nil {
		return "", summary, err
	}
	if summary, err = a.readBackup(ctx, name, backup.Verify); err != nil {
		return "", summary, err
	}
	added := catalogEntry{
		ClusterID: clusterID, FoundingIndex: summary.GetFoundingIndex(), RaftIndex: summary.GetEnd().RaftIndex,
		Term: summary.GetEnd().Term, LogIndex: summary.LogIndex, Checksum: summary.Checksum,
	}
	if err := a.checkHistory(ctx, clusterID, &added); err != nil {
		return "", summary, fmt.Errorf("%w. The archive ignores the new object %s, which restore --from can read", err, name)
	}
	encoded, _ := json.Marshal(added) // no field can fail
	return name, summary, a.store.Create(ctx, id+catalogSuffix, encoded)
}

// checkHistory fails if the archive has the log or a backup of another cluster, or of another history than added
// unless that is nil. A succession keeps the cluster ID.
func (a *Archive) checkHistory(ctx context.Context, clusterID identity.ClusterID, added *catalogEntry) error {
	head, err := a.readHead(ctx)
	if err != nil {
		return err
	}
	entries, err := a.listBackups(ctx)
	if head != nil {
		entries = append(entries, *newCatalogEntryAt(head))
	}
	for _, entry := range entries {
		if entry.ClusterID != clusterID {
			return newOtherClusterError(entry.ClusterID, clusterID)
		}
		if added != nil && entry.isOfOtherHistory(added) {
			return fmt.Errorf("a recovery separates the archive's history from the cluster's; %w", errOtherOrigin)
		}
	}
	return err
}

func newOtherClusterError(stored, own identity.ClusterID) error {
	return fmt.Errorf("the archive is of cluster %s, not of %s; %w", stored, own, errOtherOrigin)
}

func (a *Archive) readBackup(
	ctx context.Context, name string, read func(io.Reader) (backup.Summary, error),
) (backup.Summary, error) {
	object, err := a.store.Open(ctx, name)
	if err != nil {
		return backup.Summary{}, err
	}
	defer object.Close()
	summary, err := read(object)
	if err != nil {
		err = fmt.Errorf("%s: %w", name, err)
	}
	return summary, err
}

func (a *Archive) listBackups(ctx context.Context) (entries []catalogEntry, err error) {
	names, err := a.store.List(ctx, backupDirectory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		id, isCatalogEntry := strings.CutSuffix(backupDirectory+"/"+name, catalogSuffix)
		if !isCatalogEntry {
			continue
		}
		encoded, err := objectstore.Read(ctx, a.store, id+catalogSuffix)
		if err != nil {
			return nil, err
		}
		entry := catalogEntry{backupName: id + backupSuffix}
		if err := json.Unmarshal(encoded, &entry); err != nil {
			return nil, fmt.Errorf("the object %s%s %w; delete it to ignore its backup: %w", id, catalogSuffix, errDamaged, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
