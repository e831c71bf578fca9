// Package coretest runs core.Machines on fake disks and a fake network, in one goroutine.
// Equal seeds and calls give equal executions.
package coretest

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// UpgradeKey is the key whose put raises the cluster version.
const UpgradeKey = "upgrade"

// Image is the content of a data directory. Every write is durable at once.
type Image struct {
	Entries []wal.Entry // from index 1
	// BaseIndex is that of the last snapshot. The entries up to it stand for the store, and are not in the log.
	BaseIndex uint64
	// CheckpointIndex is what the store has durably applied. It can exceed State.Commit.
	CheckpointIndex uint64
	State           wal.HardState
	Record          core.DiskStatus
	// Initial is the state at index 0. It has members if the image came from a permit or a copy.
	Initial core.Applied
	// IsFollower and RoleVersion are the role record of package node.
	IsFollower  bool
	RoleVersion uint64
}

// NewEmptyImage returns a new data directory.
func NewEmptyImage() Image {
	return Image{Record: core.DiskUnverified, Initial: core.Applied{LogIndex: record.InitialLogIndex}}
}

// Disk implements core.Disk. Assigning it makes an independent copy.
type Disk struct {
	Image
	Marker *wal.Marker // nil if there is none
	// BeforeWrite, if set, runs before each change, which its error prevents.
	BeforeWrite func(operation string) error

	applied core.Applied
	// wasListed says, by voter ID, whether any applied list has had that voter.
	wasListed [10]bool
}

// Recover does what opening the store does: it applies the committed log.
func (d *Disk) Recover() {
	d.applied, d.wasListed = d.Initial, [10]bool{}
	d.setMembers(d.Initial.Members)
	d.Apply(d.Entries[:max(d.State.Commit, d.CheckpointIndex)])
}

// Apply applies committed entries, and skips those that are already applied.
func (d *Disk) Apply(entries []wal.Entry) {
	for _, entry := range entries {
		if entry.Index <= d.applied.Index {
			continue
		}
		d.applied.EntryID = core.EntryID{Term: entry.Term, Index: entry.Index}
		if len(entry.Data) > 0 {
			d.applyBatch(decodeBatch(entry))
		}
	}
}

func decodeBatch(entry wal.Entry) *record.Batch {
	batch, err := record.Decode(entry.Data)
	if err != nil {
		panic(err)
	}
	return batch
}

func (d *Disk) applyBatch(batch *record.Batch) {
	if batch.BaseLogIndex != d.applied.LogIndex {
		panic(fmt.Sprintf("a batch starts at log index %d, but the store is at %d", batch.BaseLogIndex, d.applied.LogIndex))
	}
	d.applied.LogIndex = batch.LastLogIndex
	d.setMembers(batch.Members)
	for _, change := range batch.Changes {
		if string(change.Key) == UpgradeKey {
			d.applied.ClusterVersion = version.Current
		}
		start, err := core.DecodeStart(change.KeyValue)
		if err == nil {
			starts := map[uint64]uint64{}
			maps.Copy(starts, d.applied.Starts)
			starts[start.RaftID] = start.StartID
			d.applied.Starts = starts
		}
	}
}

func (d *Disk) setMembers(members *membership.List) {
	if members == nil {
		return
	}
	d.applied.Members = members
	for _, member := range members.Members() {
		d.wasListed[member.Key[0]] = true
	}
}

// GetApplied returns the state of the store. The caller must not modify its Starts.
func (d *Disk) GetApplied() core.Applied { return d.applied }

// ListKeys returns the keys of the applied puts, in log order.
func (d *Disk) ListKeys() []string { return ListKeys(d.Entries[:d.applied.Index]) }

// ListKeys returns the keys that entries put, in log order.
func ListKeys(entries []wal.Entry) (keys []string) {
	for _, entry := range entries {
		if len(entry.Data) == 0 {
			continue
		}
		for _, change := range decodeBatch(entry).Changes {
			if change.Kind == record.KindPut {
				keys = append(keys, string(change.Key))
			}
		}
	}
	return keys
}

// ListMemberLists returns the member lists that entries set, in log order.
func ListMemberLists(entries []wal.Entry) (lists []*membership.List) {
	for _, entry := range entries {
		if bytes.Equal(entry.Control, core.VoterChangeControl) {
			lists = append(lists, decodeBatch(entry).Members)
		}
	}
	return lists
}

func (d *Disk) write(operation string, change func()) error {
	if d.BeforeWrite != nil {
		if err := d.BeforeWrite(operation); err != nil {
			return err
		}
	}
	change()
	return nil
}

// The methods below implement core.Disk.

func (d *Disk) HardState() wal.HardState                 { return d.State }
func (d *Disk) Sync() error                              { return d.write("sync", func() {}) }
func (d *Disk) ReadDiskStatus() (core.DiskStatus, error) { return d.Record, nil }
func (d *Disk) RemoveMarker() error                      { return d.write("remove marker", func() { d.Marker = nil }) }

func (d *Disk) Base() (index, term uint64) {
	term, _ = d.Term(d.BaseIndex)
	return d.BaseIndex, term
}

func (d *Disk) Last() (index, term uint64) {
	index = uint64(len(d.Entries))
	term, _ = d.Term(index)
	return index, term
}

func (d *Disk) Term(index uint64) (uint64, error) {
	switch {
	case index < d.BaseIndex:
		return 0, wal.ErrCompacted
	case index == 0:
		return 0, nil
	case index > uint64(len(d.Entries)):
		return 0, fmt.Errorf("the log has no index %d", index)
	default:
		return d.Entries[index-1].Term, nil
	}
}

func (d *Disk) Read(first, last uint64, _ int) ([]wal.Entry, error) {
	if first <= d.BaseIndex {
		return nil, wal.ErrCompacted
	}
	return d.Entries[first-1 : last], nil
}

func (d *Disk) Append(entries []wal.Entry, state wal.HardState) error {
	if len(entries) > 0 && entries[0].Index <= d.State.Commit {
		return fmt.Errorf("index %d would replace a committed entry", entries[0].Index)
	}
	return d.write("append", func() {
		if len(entries) > 0 {
			d.Entries = slices.Concat(d.Entries[:entries[0].Index-1], entries)
		}
		d.State = state
	})
}

func (d *Disk) ReadApplied() (core.Applied, error) {
	applied := d.applied
	applied.Starts = maps.Clone(applied.Starts)
	return applied, nil
}

func (d *Disk) WriteDiskStatus(diskStatus core.DiskStatus) error {
	return d.write("record "+diskStatus.String(), func() { d.Record = diskStatus })
}

func (d *Disk) ReadMarker() (wal.Marker, bool) {
	if d.Marker == nil {
		return wal.Marker{}, false
	}
	return *d.Marker, true
}

func (d *Disk) WriteMarker(marker wal.Marker) error {
	return d.write("write marker", func() { d.Marker = &marker })
}
