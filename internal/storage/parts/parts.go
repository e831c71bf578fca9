// Package parts decides whether the log and the state in a data directory are this node's, and its latest.
//
// Each part has an owner file that names the node and the log's ID. The data directory has a record of that ID and of
// the log's synced commit index. The files of a part thus prove its identity and its age, wherever they are mounted
// or copied. The first match below decides:
//
//	a recorded volume is absent, or a part has foreign or unidentified files   ErrUnavailable: wait, and write nothing
//	a part is empty, the parts differ in their log ID, or the log is behind    ErrLost: copy the data from the cluster
//	otherwise                                                                  open the replica, and call Adopt
//
// The files of an earlier release name no owner. Package confirmation decides on those, before Adopt.
//
// A copy of the whole data directory includes the record. It is an old disk, which only the other voters can detect.
package parts

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// The directories of a replica. LogName and StateName are within ReplicaName, and each of the three may be a volume.
const (
	ReplicaName = "replica"
	LogName     = "log"
	StateName   = "state"
)

var (
	// ErrUnavailable means that a path does not lead to this node's files. They may return, so nothing is repaired.
	ErrUnavailable = errors.New("does not hold this node's volume; mount its volume")
	// ErrLost means that the files are this node's, but lack some of what it has stored.
	ErrLost = fmt.Errorf("%w: the replica is incomplete", store.ErrCorrupt)
)

// Set is the parts of one node's data directory. The caller holds the lock of that directory.
type Set struct {
	FS            vfs.FS
	DataDirectory string
	ClusterID     identity.ClusterID
	Key           identity.Key
	// IsReplicaEntry reports whether an entry of a part's directory can belong to the replica.
	IsReplicaEntry func(name string) bool
}

// part is what the directory of the log or of the state holds.
type part struct {
	name    string
	path    string
	isEmpty bool
	// hasOwnerFile is also set for a damaged file, which leaves owner nil.
	hasOwnerFile bool
	owner        *owner
}

// inspection is everything that a start knows before it opens a part.
type inspection struct {
	log, state part
	// logID is read from the log's own files. It is 0 if the log is empty, or too damaged to show one.
	logID  uint64
	record record
}

func (s *Set) getPath(name string) string {
	if name == ReplicaName {
		return s.FS.PathJoin(s.DataDirectory, ReplicaName)
	}
	return s.FS.PathJoin(s.DataDirectory, ReplicaName, name)
}

func (s *Set) readPart(name string) (part, error) {
	result := part{name: name, path: s.getPath(name), isEmpty: true}
	entries, err := s.FS.List(result.path)
	if errors.Is(err, fs.ErrNotExist) {
		return result, nil
	} else if err != nil {
		return result, err
	}
	for _, entry := range entries {
		result.hasOwnerFile = result.hasOwnerFile || entry == OwnerFileName
		result.isEmpty = result.isEmpty && !s.IsReplicaEntry(entry)
	}
	result.owner, err = readCheckedFile[owner](s.FS, s.FS.PathJoin(result.path, OwnerFileName))
	return result, err
}

func (s *Set) inspect() (found inspection, err error) {
	if found.log, err = s.readPart(LogName); err != nil {
		return found, err
	}
	if found.state, err = s.readPart(StateName); err != nil {
		return found, err
	}
	if !found.log.isEmpty {
		found.logID = wal.ReadLogID(s.FS, found.log.path)
	}
	found.record, err = s.readRecord()
	return found, err
}

// CheckOwnership returns ErrUnavailable unless the node may write to each part. It only reads.
func (s *Set) CheckOwnership() error {
	if err := s.checkMounts(); err != nil {
		return err
	}
	found, err := s.inspect()
	if err != nil {
		return err
	}
	for _, candidate := range []part{found.log, found.state} {
		if candidate.isEmpty { // a new disk, whatever it has held before
			continue
		}
		if err := s.checkPartOwner(candidate, &found); err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) checkPartOwner(candidate part, found *inspection) error {
	named := candidate.owner
	switch {
	case named != nil && (named.ClusterID != s.ClusterID || named.Key != s.Key || named.Part != candidate.name):
		return fmt.Errorf("%s %w; the current one is the %s of node %s in cluster %s",
			candidate.path, ErrUnavailable, named.Part, named.Key.ShortString(), named.ClusterID)
	case candidate.hasOwnerFile:
		// Nothing names another owner. CheckComplete compares the log IDs.
		return nil
	case found.record.LogID == 0:
		// An earlier release has written the replica, or this one has not adopted it yet.
		return s.checkReleasedLabel(candidate.path)
	case candidate.name == LogName && found.logID == found.record.LogID:
		// Only the owner file is missing: the ID seeds the checksum of every record.
		return nil
	default:
		return fmt.Errorf("%s %w; the current one has files and no %s, so, only if they are this node's latest, delete %s",
			candidate.path, ErrUnavailable, OwnerFileName, s.getRecordPath())
	}
}

// CheckComplete returns ErrLost unless the log and the state belong together. It must precede wal.Open, which would
// create a missing log.
func (s *Set) CheckComplete() error {
	found, err := s.inspect()
	if err != nil {
		return err
	}
	return found.checkComplete()
}

func (found *inspection) checkComplete() error {
	switch {
	case found.log.isEmpty && !found.state.isEmpty:
		return fmt.Errorf("%w: %s is missing or empty", ErrLost, found.log.path)
	case found.logID != 0 && !found.state.isEmpty && found.state.owner != nil && found.state.owner.LogID != found.logID:
		return fmt.Errorf("%w: %s and %s are from different copies of the data", ErrLost, found.log.path, found.state.path)
	default:
		// An empty state beside a used log fails in store.Open, which creates no file in that case.
		return nil
	}
}

// CheckLatest is CheckComplete for a voter, whose replica must also be the one that it has last used.
func (s *Set) CheckLatest() error {
	found, err := s.inspect()
	switch {
	case err != nil:
		return err
	case found.record.LogID == 0:
		return errors.Join(found.checkComplete(), s.checkReleasedGenerations())
	case found.log.isEmpty:
		return fmt.Errorf("%w: %s is missing or empty", ErrLost, found.log.path)
	case found.state.isEmpty:
		return fmt.Errorf("%w: %s is missing or empty", ErrLost, found.state.path)
	case found.logID != 0 && found.logID != found.record.LogID:
		return fmt.Errorf("%w: %s is an earlier copy, from before the data was last replaced", ErrLost, found.log.path)
	default:
		return found.checkComplete()
	}
}

// CheckCommitIndex returns ErrLost if the opened log is behind the record.
func (s *Set) CheckCommitIndex(log *wal.Log) error {
	recorded, err := s.readRecord()
	if commitIndex := log.HardState().Commit; recorded.LogID == log.ID() && commitIndex < recorded.CommitIndex {
		return fmt.Errorf("%w: %s is an earlier copy, with the commit index %d instead of %d",
			ErrLost, s.getPath(LogName), commitIndex, recorded.CommitIndex)
	}
	return err
}

// CheckRepairable returns ErrUnavailable if a replica that does not open may be another node's.
// Such files have no owner file, so only their place can show that they are this node's.
func (s *Set) CheckRepairable() error {
	if err := s.CheckOwnership(); err != nil {
		return err
	}
	found, err := s.inspect()
	if err != nil || found.record.LogID != 0 {
		return err
	}
	for _, candidate := range []part{found.log, found.state} {
		if candidate.isEmpty || candidate.hasOwnerFile {
			continue
		}
		if volume := s.findVolume(candidate.name); volume != "" && !s.isKnownVolume(volume) {
			return fmt.Errorf("%s %w; the files of the current one do not open and name no owner, "+
				"so, only if they are this node's, empty it to copy the data from the cluster",
				s.getPath(volume), ErrUnavailable)
		}
	}
	return nil
}

// IsAdopted reports whether Adopt has finished since the replica was created.
func (s *Set) IsAdopted() (bool, error) {
	recorded, err := s.readRecord()
	return recorded.LogID != 0, err
}

// Adopt names this node as the owner of the replica with log, which has opened, and records its volumes.
func (s *Set) Adopt(log *wal.Log) error {
	found, err := s.inspect()
	if err != nil {
		return err
	}
	// The record comes last, because it makes a part without an owner file count as unidentified.
	for _, adopted := range []part{found.state, found.log} {
		expected := owner{ClusterID: s.ClusterID, Key: s.Key, Part: adopted.name, LogID: log.ID()}
		if adopted.owner != nil && *adopted.owner == expected {
			continue
		}
		if err := writeCheckedFile(s.FS, s.FS.PathJoin(adopted.path, OwnerFileName), expected); err != nil {
			return err
		}
	}
	if err := s.recordMounts(); err != nil || found.record.LogID == log.ID() {
		return err
	}
	return writeCheckedFile(s.FS, s.getRecordPath(), record{LogID: log.ID()})
}

// RecordCommitIndex makes each copy of log from before its last sync count as lost. An index that is not synced
// would do the same to the log itself after a power loss.
func (s *Set) RecordCommitIndex(log *wal.Log) error {
	recorded, err := s.readRecord()
	latest := record{LogID: log.ID(), CommitIndex: log.GetSyncedCommit()}
	if err != nil || recorded.LogID != latest.LogID || recorded == latest {
		return err
	}
	return writeCheckedFile(s.FS, s.getRecordPath(), latest)
}

// Forget makes the next start accept any replica of this node, or none. Call it after the replica has been given up,
// and before another one is created or copied in.
func (s *Set) Forget() error {
	found, err := s.inspect()
	if err != nil {
		return err
	}
	// An emptied volume may still name its former owner and log, which would then pass for those of the new files.
	for name, isEmpty := range map[string]bool{
		LogName:     found.log.isEmpty,
		StateName:   found.state.isEmpty,
		ReplicaName: found.log.isEmpty && found.state.isEmpty,
	} {
		if isEmpty {
			err = errors.Join(err, s.removeFiles(s.getPath(name), append(s.listForeignLabels(name), OwnerFileName)...))
		}
	}
	if err != nil {
		return err
	}
	return s.removeFiles(s.DataDirectory, RecordFileName)
}

// ForgetIfEmpty is Forget before a node creates its replica.
func (s *Set) ForgetIfEmpty() error {
	found, err := s.inspect()
	if err != nil || !found.log.isEmpty || !found.state.isEmpty {
		return err
	}
	return s.Forget()
}
