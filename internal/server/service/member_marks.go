package service

import (
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// keepMarks returns the member change of a caller of version 2 with the present marks of each updated member. That
// version takes the marks for write prefixes, and so drops them when it replaces those.
func keepMarks(members *membership.List, request *protocol.Request) *protocol.Request {
	change := *request.MemberChange
	change.Update = slices.Clone(change.Update)
	var previous []membership.Member
	hasMarks := false
	for index := range change.Update {
		updated := &change.Update[index]
		current := members.FindByName(updated.Name)
		if current == nil {
			return request // the evaluation refuses it
		}
		updated.Recover = updated.Recover || current.Recover
		updated.FeedServer = updated.FeedServer || current.FeedServer
		updated.StandbyVoter = updated.StandbyVoter || current.StandbyVoter
		hasMarks = hasMarks || current.Recover || current.FeedServer || current.StandbyVoter
		previous = append(previous, *current)
	}
	if !hasMarks {
		return request
	}
	kept := *request
	kept.MemberChange = &change
	kept.Index = cmp.Or(request.Index, membership.HashMembers(previous)) // a concurrent change may remove a mark
	return &kept
}
