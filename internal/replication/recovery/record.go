package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// The names within a data directory.
const (
	recordName = "succession"
	// backupName is the backup that this node holds for Record.RetiredFor, or for the succession that it founds.
	backupName = "succession.backup"
	workName   = "succession.work"
)

const recordVersion = 1

// Record is what a node stores about successions. It is zero in a cluster that has never had one.
//
//	version (1) | chain | has plan (1) | plan | members | count | unchecked base... | is founding (1) | CRC32C
type Record struct {
	Adopted succession.Chain
	// RetiredFor is the plan for which the node has retired the adopted cluster, or nil.
	RetiredFor *succession.Plan
	// Members is the first list of RetiredFor, or else of the successor that the node founds as a participant.
	Members *membership.List
	// UncheckedBases are the entries at which adopted successors have left the history of the replica.
	// The replica must be a prefix of each. A zero base admits only an empty replica.
	UncheckedBases []succession.EntryID
	// IsFounding is set until the node has the state with which the adopted successor begins.
	IsFounding bool
}

// IsSettled reports whether the node may replicate.
func (r *Record) IsSettled() bool {
	return r.RetiredFor == nil && len(r.UncheckedBases) == 0 && !r.IsFounding
}

// Adopt returns the record of the node self, whose configuration names configuredID, after it has adopted chain.
func (r *Record) Adopt(chain succession.Chain, configuredID identity.ClusterID, self identity.Key) Record {
	currentID, last := r.Adopted.GetClusterID(configuredID), chain.GetLast()
	source, _ := last.FindSource()
	adopted := Record{Adopted: chain, UncheckedBases: slices.Clone(r.UncheckedBases)}
	adopted.IsFounding = last.HasVoter(self) || source == self
	if r.RetiredFor != nil && r.RetiredFor.ID() == last.ID() {
		adopted.Members = r.Members
	}
	steps := chain.ListAfter(currentID)
	if steps[0].Parent != currentID || adopted.Members != nil && last.BackupHolder == self {
		// The replica belongs to a superseded successor, or must make room for the backup.
		adopted.UncheckedBases = append(adopted.UncheckedBases, succession.EntryID{})
	}
	for _, next := range steps {
		_, base := next.FindSource()
		adopted.UncheckedBases = append(adopted.UncheckedBases, base)
	}
	return adopted
}

func (r *Record) encode() []byte {
	encoded := r.Adopted.Append([]byte{recordVersion})
	if encoded = wire.AppendBool(encoded, r.RetiredFor != nil); r.RetiredFor != nil {
		encoded = r.RetiredFor.Append(encoded)
	}
	encoded = membership.AppendOptionalList(encoded, r.Members)
	encoded = wire.AppendUint(encoded, uint64(len(r.UncheckedBases)))
	for _, base := range r.UncheckedBases {
		encoded = base.Append(encoded)
	}
	return wire.AppendChecksum(wire.AppendBool(encoded, r.IsFounding), 0)
}

func readRecord(decoder *wire.Decoder) (record Record) {
	if version := decoder.ReadUint8(); version != recordVersion {
		decoder.Failf("version is %d, expected %d", version, recordVersion)
	}
	record.Adopted = succession.ReadChain(decoder)
	if decoder.ReadBool() {
		record.RetiredFor = succession.ReadPlan(decoder)
	}
	record.Members = membership.ReadOptionalList(decoder)
	for range decoder.ReadCount(2) {
		record.UncheckedBases = append(record.UncheckedBases, succession.ReadEntryID(decoder))
	}
	record.IsFounding = decoder.ReadBool()
	return record
}

// Directory is the data directory of a node.
type Directory struct {
	FS   vfs.FS
	Path string
	// BeforeSave makes the releases that would ignore the record refuse the directory.
	BeforeSave func() error
}

func (d Directory) join(name string) string { return d.FS.PathJoin(d.Path, name) }

// LoadRecord fails for a damaged record. Without it, a retired voter could vote again.
func (d Directory) LoadRecord() (Record, error) {
	data, err := disk.ReadFile(d.FS, d.join(recordName))
	if errors.Is(err, fs.ErrNotExist) {
		return Record{}, nil
	}
	if err != nil {
		return Record{}, err
	}
	content, isIntact := wire.StripChecksum(data)
	record, err := wire.Decode(content, readRecord)
	if !isIntact || err != nil {
		return Record{}, fmt.Errorf("%s is damaged; move data_dir aside to copy the data from the cluster",
			d.join(recordName))
	}
	return record, nil
}

// SaveRecord replaces the record durably, and then deletes the files that only the earlier one needed.
func (d Directory) SaveRecord(record Record) error {
	if err := d.BeforeSave(); err != nil {
		return err
	}
	if err := disk.ReplaceFile(d.FS, d.join(recordName), record.encode()); err != nil {
		return err
	}
	if record.RetiredFor == nil {
		_ = d.FS.Remove(d.join(endorsedName)) // it names its plan, so no later retirement would use it
	}
	if record.IsFounding && record.RetiredFor == nil && record.Members != nil {
		return nil
	}
	return d.removeFoundingFiles()
}

func (d Directory) removeFoundingFiles() error {
	if err := errors.Join(d.FS.RemoveAll(d.join(backupName)), d.FS.RemoveAll(d.join(workName))); err != nil {
		return err
	}
	return disk.SyncDirectory(d.FS, d.Path)
}
