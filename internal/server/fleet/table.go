package fleet

import (
	"maps"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// table holds the latest report of each member that is or was below this node in the feed tree,
// and the last failure of each voter.
type table struct {
	mutex    sync.Mutex
	entries  map[identity.Key]entry
	members  *membership.List // the list that entries was last pruned with
	sequence uint64           // counts the calls of add
	// startTime is that of the process, or of the last removal of a voter.
	startTime time.Time
}

type entry struct {
	Report
	creationTime time.Time // on the local clock
	sequence     uint64
}

// add stores the reports that are about a member's node and newer than the stored ones.
// The first is the sender's own.
func (t *table) add(members *membership.List, reports []Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.updateMembersLocked(members)
	t.sequence++
	now := time.Now()
	for index, report := range reports {
		creationTime := now.Add(-report.age)
		member := members.FindByKey(report.Key)
		isAccepted := isReporting(member) || index == 0 && isFailedVoter(member, &report)
		if isAccepted && !creationTime.Before(t.entries[report.Key].creationTime) {
			t.entries[report.Key] = entry{report, creationTime, t.sequence}
		}
	}
}

// renew calls update with the report of key, if it is the one that upstream has received itself, and resets its age.
func (t *table) renew(key, upstream identity.Key, update func(*Report)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stored, isFound := t.entries[key]
	if !isFound || stored.Upstream != upstream || stored.HasFailed {
		return
	}
	update(&stored.Report)
	t.sequence++
	t.entries[key] = entry{Report: stored.Report, creationTime: time.Now(), sequence: t.sequence}
}

func (t *table) updateMembersLocked(members *membership.List) {
	if members == t.members {
		return
	}
	for _, voter := range t.members.FilterByRole(membership.RoleVoter) {
		if members.FindByKey(voter.Key) == nil {
			t.startTime = time.Now()
		}
	}
	t.members = members
	maps.DeleteFunc(t.entries, func(key identity.Key, _ entry) bool { return members.FindByKey(key) == nil })
}

// getAge returns the time since reports may last have been lost, by a restart of this node or with a removed voter.
func (t *table) getAge(members *membership.List) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.updateMembersLocked(members)
	return time.Since(t.startTime)
}

func (t *table) getSequence() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sequence
}

// appendSince appends the reports that were stored after sequence, with their current ages.
func (t *table) appendSince(reports []Report, sequence uint64) []Report {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, stored := range t.entries {
		if stored.sequence > sequence {
			stored.age = now.Sub(stored.creationTime)
			reports = append(reports, stored.Report)
		}
	}
	return reports
}

func isFailedVoter(member *membership.Member, report *Report) bool {
	return member != nil && member.Role == membership.RoleVoter && report.HasFailed
}

// isReporting reports whether member sends reports up the feed tree. Voters are queried instead.
func isReporting(member *membership.Member) bool {
	return member != nil && member.Role != membership.RoleVoter && member.Role != membership.RoleClient
}
