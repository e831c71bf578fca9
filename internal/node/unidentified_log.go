package node

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/backfill"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/parts"
	"github.com/delvane/peerlog/internal/storage/store"
)

// unidentifiedLogName is a file in the replica's directory during the repair of a log that named no owner.
// Such a log may be another cluster's. Only a voter acts on it, because another node may keep more than any voter.
const unidentifiedLogName = "unidentified-log"

// recordUnidentifiedLog precedes a repair, which gives the log an owner.
func (d *DataDirectory) recordUnidentifiedLog() error {
	if d.exists(d.fs.PathJoin(replicaName, logName, parts.OwnerFileName)) {
		return nil
	}
	return disk.ReplaceFile(d.fs, d.join(replicaName, unidentifiedLogName), nil)
}

// checkFormerLog precedes the install of a voter's repair. The upstream compares the end of the former log only if
// it has every later entry, so this asks all voters about the end of an unidentified one. position is zero if no
// former log remains.
func (i *instance) checkFormerLog(ctx context.Context, position store.Position) error {
	name := i.directory.fs.PathJoin(replicaName, unidentifiedLogName)
	if !i.directory.exists(name) {
		return nil
	}
	if position.RaftIndex != 0 {
		isUnconfirmed, err := i.isFormerLogUnconfirmed(ctx, position)
		if err != nil {
			return err
		}
		if isUnconfirmed {
			i.logger.Warn("dropping the damaged log, because it names no owner, and no voter's log has its last entry",
				"raft_index", position.RaftIndex)
			if err := i.store.DropFormerLog(); err != nil {
				return err
			}
		}
	}
	return i.directory.fs.Remove(i.directory.join(name))
}

// isFormerLogUnconfirmed reports whether the log that ends at position is foreign, or else has only expired entries.
func (i *instance) isFormerLogUnconfirmed(ctx context.Context, position store.Position) (bool, error) {
	var voters []identity.Key
	for _, voter := range i.transport.Members().FilterByRole(membership.RoleVoter) {
		if voter.Key != i.transport.Self() && !voter.Learner {
			voters = append(voters, voter.Key)
		}
	}
	search, err := backfill.SearchEntry(ctx, i.transport, voters, position.RaftIndex)
	switch {
	case err != nil:
		return false, err
	case search.IsFound:
		return search.Position != position, nil
	case search.IsDeniedByAll:
		return true, nil // a gap that no voter can fill follows it, so the first floor would pass it
	default:
		// Unless a voter holds all that is retained, the log may be the last copy of retained events.
		ctx, cancel := context.WithTimeout(ctx, leaderQueryTimeout)
		defer cancel()
		return i.newRepairSpaceMonitor().queryIsLogReplicated(ctx), nil
	}
}
