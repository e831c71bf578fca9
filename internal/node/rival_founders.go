package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// Version 1 let founders start with different voters. A rival is a voter whose list allows a majority that is disjoint
// from one of this voter's list, so that both could commit. A voter that has met a rival takes no part in Raft until
// that has another list. The record is a file, because a later partition must not let both continue.
// See journal/bug-founders-with-different-members.md.
//
//	rivalsName: member list version (varint) | keys
const rivalsName = "rival-founders"

func (d *DataDirectory) getRivalsPath() string { return d.join(replicaName, rivalsName) }

// readRivals returns the recorded rivals of members, which may be nil. A later list ends the dispute.
func (d *DataDirectory) readRivals(members *membership.List) (voterchain.Keys, error) {
	content, err := disk.ReadFile(d.fs, d.getRivalsPath())
	if errors.Is(err, fs.ErrNotExist) || members == nil {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(content)
	membersVersion, rivals := decoder.ReadUint(), voterchain.ReadKeys(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode %s: %w", d.getRivalsPath(), err)
	}
	if membersVersion != members.Version() {
		return nil, nil
	}
	return rivals, nil
}

func (d *DataDirectory) writeRivals(members *membership.List, rivals voterchain.Keys) error {
	return disk.ReplaceFile(d.fs, d.getRivalsPath(), rivals.Append(wire.AppendUint(nil, members.Version())))
}

// updateRivals adds the connected rivals to recorded, and removes each connected voter that is none.
func (i *instance) updateRivals(recorded voterchain.Keys) (rivals voterchain.Keys, err error) {
	members := i.store.Members()
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		limit := i.transport.GetVersionLimit(voter.Key)
		hasReportedList := limit.Build >= version.V3
		if limit.HasRivalQuorum || recorded.Contains(voter.Key) && !hasReportedList {
			rivals = append(rivals, voter.Key)
		}
	}
	slices.SortFunc(rivals, identity.Key.Compare)
	if slices.Equal(rivals, recorded) {
		return rivals, nil
	}
	return rivals, i.directory.writeRivals(members, rivals)
}

// checkRivalFounders ends the instance of a voter that has met a rival. The next one waits in confirmationStage.
func (i *instance) checkRivalFounders() error {
	if i.consensus == nil || i.clusterVersion >= version.V3 { // that rise needs equal lists
		return nil
	}
	switch rivals, err := i.updateRivals(nil); {
	case err != nil:
		return storageError{err}
	case len(rivals) > 0:
		return errNextStage
	default:
		return nil
	}
}
