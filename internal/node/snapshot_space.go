package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/replication/retention"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// snapshotSpaceInterval lets retention, or the end of another program's burst, make room first.
const snapshotSpaceInterval = 15 * time.Second

var errSnapshotFitsInPlace = fmt.Errorf(
	"a snapshot fits only in place of this node's outdated state, and a majority of the voters has all of its data: %w",
	syscall.ENOSPC)

// snapshotSpaceMonitor ends the wait of a standby that has no room for a snapshot beside its own state.
// No delete reaches such a node, so only a repair can free it. See journal/bug-dropped-appends-need-snapshot.md.
type snapshotSpaceMonitor struct {
	*repairSpaceMonitor
	log *wal.Log

	stalledIndex  uint64 // the applied Raft index while the disk is full
	nextCheckTime time.Time
}

// checkSnapshotSpace returns errSnapshotFitsInPlace if the node should begin a repair.
func (m *snapshotSpaceMonitor) checkSnapshotSpace(ctx context.Context) error {
	appliedIndex := m.store.Position().RaftIndex
	if !m.obeysFloor || appliedIndex == 0 || m.getFeedStatus().State != feed.StateDiskFull {
		return nil
	}
	// A voter would count as an empty disk during the copy, and one more fault could then cost the quorum for good.
	if self := m.transport.Members().FindByKey(m.transport.Self()); self == nil || self.Role == membership.RoleVoter {
		return nil
	}
	if appliedIndex != m.stalledIndex {
		m.stalledIndex, m.nextCheckTime = appliedIndex, time.Now().Add(snapshotSpaceInterval)
	}
	if time.Now().Before(m.nextCheckTime) {
		return nil
	}
	m.nextCheckTime = time.Now().Add(snapshotSpaceInterval)
	voters := m.transport.Members().FilterByRole(membership.RoleVoter)
	// The second round counts only the voters that keep up, so two stalled ones never vouch for each other.
	_, newestIndex := m.listCompleteVoters(ctx, voters, 0)
	current, _ := m.listCompleteVoters(ctx, voters, newestIndex)
	if lastIndex, _ := m.log.Last(); newestIndex <= lastIndex || len(current) <= len(voters)/2 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, leaderQueryTimeout)
	defer cancel()
	size, err := fleet.QueryReplicaSize(ctx, m.transport, current[rand.IntN(len(current))].Key)
	if err != nil {
		m.logger.Debug("cannot query the size of a snapshot", "error", err)
		return nil
	}
	if !m.store.HasRoomInPlaceOfState(size.GetPaddedBytes()) {
		return nil
	}
	return errSnapshotFitsInPlace
}

// listCompleteVoters returns the other voters that hold every entry above a settled floor through minRaftIndex, and
// the highest index that one of them has applied. It adopts their floor.
func (m *snapshotSpaceMonitor) listCompleteVoters(
	ctx context.Context, voters []*membership.Member, minRaftIndex uint64,
) (complete []*membership.Member, newestIndex uint64) {
	ctx, cancel := context.WithTimeout(ctx, leaderQueryTimeout)
	defer cancel()
	reports := make([]retention.Report, len(voters))
	var queries sync.WaitGroup
	for index, voter := range voters {
		if voter.Key != m.transport.Self() && !voter.Learner {
			// After an error the report is zero, and so is not complete.
			queries.Go(func() { reports[index], _ = m.queryRetentionReport(ctx, voter.Key, minRaftIndex) })
		}
	}
	queries.Wait()
	for index, report := range reports {
		if report.IsCompleteAboveSettledFloor() && report.AppliedIndex >= minRaftIndex {
			complete, newestIndex = append(complete, voters[index]), max(newestIndex, report.AppliedIndex)
			m.store.AdoptFloor(report.AppliedFloor)
		}
	}
	return complete, newestIndex
}
