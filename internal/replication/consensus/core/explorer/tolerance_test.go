package explorer

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// tolerance tracks a sufficient condition for the promise of safety: one undetected old
// disk at a time, and none with a forced recovery or once a list has had under 3 voters.
type tolerance struct {
	// old holds the voters whose undetected old disk may still count in some quorum.
	old voterSet
	// damaged holds the voters whose disk was replaced since they were last verified.
	damaged voterSet
	// oldAfter is, by voter ID, the commit index at which that voter last got an old disk.
	oldAfter [maxVoterID + 1]int
	isForced bool
	// isExceeded stays set, because the consequences can appear at any later time.
	isExceeded bool
}

func hasData(image coretest.Image) bool {
	return image.Record != core.TrustLost && image.Initial.Members != nil
}

// start starts a process, and checks that an intact disk is not taken for a lost one.
func (w *world) start(v *coretest.Voter, isForced bool) {
	wasIntact := !w.tolerance.damaged.has(v.ID) && hasData(v.Image)
	v.Start(isForced)
	w.mayExit &^= newVoterSet(v.ID)
	w.tolerance.isForced = w.tolerance.isForced || isForced
	if wasIntact && v.Record == core.TrustLost {
		w.fail("false loss: voter %d recorded its intact disk as lost", v.ID)
	}
}

func (w *world) installOldDisk(v *coretest.Voter, image coretest.Image, marker *wal.Marker) {
	t := &w.tolerance
	hasCurrentMarker := marker != nil && marker == v.Marker && !t.old.has(v.ID) && !t.damaged.has(v.ID)
	v.Image, v.Marker = image, marker
	t.damaged |= newVoterSet(v.ID)
	w.start(v, false)
	isProven := hasCurrentMarker && v.Process != nil && v.Status.IsVerified
	if hasData(v.Image) && !isProven {
		t.old |= newVoterSet(v.ID)
		t.oldAfter[v.ID] = len(w.GetCommitted())
	}
}

// detectsMoves reports whether a voter has applied cluster version 2, below which R5 has no start IDs.
func (w *world) detectsMoves() bool {
	return slices.ContainsFunc(w.Voters, func(v *coretest.Voter) bool {
		return v.GetApplied().ClusterVersion >= version.V2
	})
}

// canTolerateOldDisk reports whether the promise still holds if the voters of set get old disks.
func (w *world) canTolerateOldDisk(set voterSet) bool {
	if (w.tolerance.old|set).count() > 1 || w.tolerance.isForced {
		return false
	}
	isSmall := func(list *membership.List) bool { return len(listVoting(list)) < 3 }
	return !slices.ContainsFunc(w.listCommittedLists(), isSmall)
}

func (w *world) updateTolerance() {
	t := &w.tolerance
	if t.old != 0 && !t.isExceeded {
		t.isExceeded = !w.canTolerateOldDisk(t.old)
	}
	for _, v := range w.Voters {
		if v.Process == nil || !v.Status.IsVerified {
			continue
		}
		t.damaged &^= newVoterSet(v.ID)
		if t.old.has(v.ID) && w.isOldDiskRetired(v) {
			t.old &^= newVoterSet(v.ID)
		}
	}
}

// isOldDiskRetired reports whether R4 has verified v since it got an old
// disk, and no candidate or leader can still count a response from before that.
func (w *world) isOldDiskRetired(v *coretest.Voter) bool {
	member := v.GetApplied().Members.FindByKey(v.Key)
	if member == nil || v.Marker == nil || len(w.delayed) > 0 {
		return false
	}
	earlier := coretest.Disk{Image: w.Permit}
	earlier.Recover()
	earlier.Apply(w.GetCommitted()[:w.tolerance.oldAfter[v.ID]])
	if v.Marker.StartID <= earlier.GetApplied().Starts[member.RaftID] {
		return false
	}
	return !slices.ContainsFunc(w.Voters, func(other *coretest.Voter) bool {
		isCounting := other.Process != nil && other.Status.State != core.StateCatchingUp
		return isCounting && other.GetApplied().Starts[member.RaftID] != v.Marker.StartID
	})
}

func (w *world) getCommittedList() *membership.List {
	lists := w.listCommittedLists()
	return lists[len(lists)-1]
}

// listCommittedLists decodes each entry once, because the oracles run on every tick.
func (w *world) listCommittedLists() []*membership.List {
	committed := w.GetCommitted()
	w.committedLists = append(w.committedLists, coretest.ListMemberLists(committed[w.decodedCount:])...)
	w.decodedCount = len(committed)
	return w.committedLists
}
