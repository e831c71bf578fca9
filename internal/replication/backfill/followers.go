package backfill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// maxFollowerQueries bounds the concurrent dials of a node that asks the whole fleet.
	maxFollowerQueries = 64
	maxNamedFollowers  = 8
)

// queryFollowerRanges asks the followers about a gap above the floor that no voter offers, until one offers it.
func (f *Filler) queryFollowerRanges(ctx context.Context, planned *plan) {
	for keys := range slices.Chunk(planned.listUnaskedFollowers(), maxFollowerQueries) {
		for reply := range queryAllSourceRanges(ctx, f.config.Transport, keys, planned.getRangeQuery()) {
			planned.addAnswer(reply)
			if planned.best.isIdeal() {
				return
			}
		}
		if planned.best != nil || ctx.Err() != nil {
			return
		}
	}
}

// listUnaskedFollowers begins with the standbys, which obey the floor and so are the likeliest holders.
func (p *plan) listUnaskedFollowers() (keys []identity.Key) {
	var others []identity.Key
	for _, follower := range p.members.FilterByRole(membership.RoleFollower) {
		switch _, isAsked := p.answers[follower.Key]; {
		case isAsked || follower.Key == p.self.Key:
		case follower.ObeysFloor():
			keys = append(keys, follower.Key)
		default:
			others = append(others, follower.Key)
		}
	}
	return append(keys, others...)
}

// describeLoss advises an admin on a gap above the floor that every voter has denied.
func (p *plan) describeLoss() error {
	var silentNames []string
	for _, follower := range p.members.FilterByRole(membership.RoleFollower) {
		if p.answers[follower.Key].err != nil {
			silentNames = append(silentNames, follower.Name)
		}
	}
	if excessCount := len(silentNames) - maxNamedFollowers; excessCount > 0 {
		silentNames = append(silentNames[:maxNamedFollowers], fmt.Sprintf("%d more", excessCount))
	}
	return fmt.Errorf("no voter has the log before index %d, nor does a follower that answered (silent followers: %s); "+
		"if no disk with it will return, accept the loss with `peerlog retention expire %d`",
		p.gap.Through.LogIndex+1, cmp.Or(strings.Join(silentNames, ", "), "none"), p.gap.Through.LogIndex)
}
