package coretest

import (
	"slices"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// This file restates what package node does for a standby or a demoted voter. A follower has no Process.

// StepRole lets v copy as a follower, and reports whether the newest reachable list has given it another role.
// The caller then starts it.
func (v *Voter) StepRole() (isChanged bool) {
	if v.Process == nil && !v.IsFollower {
		return false
	}
	newest := v
	for _, other := range v.listRoleSources() {
		if getVersion(other) > getVersion(newest) {
			newest = other
		}
	}
	list := newest.GetApplied().Members
	self := list.FindByKey(v.Key)
	switch {
	case self == nil || list.Version() < v.RoleVersion:
		return false
	case v.IsFollower && self.Role == membership.RoleFollower:
		v.follow(newest)
		return false
	case !v.IsFollower && (self.Role == membership.RoleVoter || !v.isDemotionComplete(list)):
		return false
	}
	if !v.IsFollower || v.Marker != nil && v.Marker.StartID == 0 {
		v.Marker = nil
	}
	v.IsFollower, v.RoleVersion = !v.IsFollower, list.Version()
	return true
}

func getVersion(v *Voter) uint64 { return v.GetApplied().Members.GetIdentity().Version }

func (v *Voter) listRoleSources() []*Voter {
	return slices.DeleteFunc(slices.Clone(v.cluster.Voters), func(other *Voter) bool {
		return other == v || other.Process == nil || v.cluster.isCut(v, other)
	})
}

func (v *Voter) isDemotionComplete(list *membership.List) bool {
	appliedCount := 0
	for _, other := range v.listRoleSources() {
		voter, self := list.FindByKey(other.Key), other.GetApplied().Members.FindByKey(v.Key)
		if voter != nil && voter.IsVoting() && self != nil && self.Role == membership.RoleFollower {
			appliedCount++
		}
	}
	return 2*appliedCount > list.CountVoters()
}

// follow copies what source has applied. It keeps the term and the vote, and writes the marker of a follower.
func (v *Voter) follow(source *Voter) {
	last := source.GetApplied().EntryID
	if last.Index <= v.GetApplied().Index {
		return
	}
	if term, err := v.Term(last.Index); err != nil || term != last.Term {
		v.Entries = slices.Clone(source.Entries[:last.Index])
	}
	v.Initial, v.State.Commit = source.Initial, last.Index
	v.Marker = &wal.Marker{Key: v.Key, LastIndex: last.Index, LastTerm: last.Term}
	v.Recover()
}
