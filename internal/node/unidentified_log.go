package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/backfill"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/parts"
)

// unidentifiedLogName is a file in the replica's directory during the repair of a log that named no owner.
// Such a log may be another cluster's.
const unidentifiedLogName = "unidentified-log"

// recordUnidentifiedLog precedes a repair, which gives the log an owner.
func (d *DataDirectory) recordUnidentifiedLog() error {
	if d.exists(d.fs.PathJoin(replicaName, logName, parts.OwnerFileName)) {
		return nil
	}
	return disk.ReplaceFile(d.fs, d.join(replicaName, unidentifiedLogName), nil)
}

// checkFormerLog precedes the install of a repair. The upstream compares the end of the former log only if it has
// every later entry, so this node compares the end of an unidentified one itself, and keeps it only if that matches.
func (i *instance) checkFormerLog(ctx context.Context, former feed.FormerLog) error {
	name := i.directory.fs.PathJoin(replicaName, unidentifiedLogName)
	if !i.directory.exists(name) {
		i.formerLogProblem.Store(nil)
		return nil
	}
	var isUnconfirmed bool
	var err error
	if former.End.RaftIndex == 0 {
		err = i.store.DropSuffixes() // no entry shows whose they are
	} else {
		isUnconfirmed, err = i.isFormerLogUnconfirmed(ctx, former)
	}
	if isUnconfirmed {
		i.logger.Warn("dropping the damaged log, because it names no owner, and no voter's log has its last entry",
			"raft_index", former.End.RaftIndex)
		err = i.store.DropFormerLog()
	}
	if err != nil {
		i.formerLogProblem.Store(&err)
		return err
	}
	i.formerLogProblem.Store(nil)
	return i.directory.fs.Remove(i.directory.join(name))
}

// isFormerLogUnconfirmed reports whether former is foreign, or else is not needed as a copy of retained events.
// It fails while that is undecided.
func (i *instance) isFormerLogUnconfirmed(ctx context.Context, former feed.FormerLog) (bool, error) {
	voters := i.listOtherVoters()
	var search backfill.EntrySearch
	var err error
	for _, sources := range [][]identity.Key{{former.Upstream}, voters} {
		search, err = backfill.SearchEntry(ctx, i.transport, sources, former.End.RaftIndex, former.Filter)
		if err != nil {
			return false, err
		}
		if search.IsFound {
			return search.Position != former.End, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, leaderQueryTimeout)
	defer cancel()
	switch {
	case i.role == membership.RoleLeaf:
		return true, nil // no node copies from a leaf
	case search.DenialCount > 0 && (search.DenialCount == len(voters) || i.role != membership.RoleVoter):
		return true, nil // the floor has passed it, or else the first floor will, because a gap follows it
	case i.role == membership.RoleVoter && i.newRepairSpaceMonitor().queryIsLogReplicated(ctx):
		return true, nil
	default:
		return false, fmt.Errorf("the damaged log in %s names no owner, and no voter that answers has its last entry, "+
			"so it is either another cluster's or the last copy of some events; start or remove the absent voters, or, "+
			"only if it is this node's log, delete %s",
			i.directory.GetLogPath(), i.directory.join(replicaName, unidentifiedLogName))
	}
}

// listOtherVoters also works while the store is empty.
func (i *instance) listOtherVoters() []identity.Key {
	voters := slices.Clone(i.transport.GetVoterList().Keys)
	if len(voters) == 0 {
		voters = i.newRecoveryNode().SeedVoters
	}
	return slices.DeleteFunc(voters, func(key identity.Key) bool { return key == i.transport.Self() })
}

// checkMemberOfState returns parts.ErrLost if the replica of a follower or leaf names no owner, and its member list
// lacks this node. Its upstream may be unable to compare it, and an install would then keep its log.
func (i *instance) checkMemberOfState() error {
	members := i.store.Members()
	isListed := func(key identity.Key) bool { return members.FindByKey(key) != nil }
	isReadOnlyReplica := i.config.Role == membership.RoleFollower || i.config.Role == membership.RoleLeaf
	if !isReadOnlyReplica || members == nil || isListed(i.privateKey.Public()) ||
		slices.ContainsFunc(i.privateKey.GetFormerKeys(), isListed) {
		return nil
	}
	if isAdopted, err := i.directory.getParts().IsAdopted(); isAdopted || err != nil {
		return err
	}
	return fmt.Errorf("%w: %s names no owner, and its member list lacks the key %s",
		parts.ErrLost, i.directory.GetStatePath(), i.privateKey.Public().ShortString())
}
