package kv

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

func (f *fixture) FindVoterLink(membersVersion uint64) (voterchain.Link, bool) {
	links := f.listVoterLinks()
	index := slices.IndexFunc(links, func(link voterchain.Link) bool { return link.Version == membersVersion })
	if index < 0 || f.isLinkIncomplete {
		return voterchain.Link{}, false
	}
	link := links[index]
	for _, privateKey := range f.signers {
		link = link.Sign(identity.ClusterID{}, privateKey)
	}
	return link, true
}

func (f *fixture) listVoterLinks() []voterchain.Link {
	links, err := ListVoterLinks(f.replica.Store)
	require.NoError(f.t, err)
	return links
}

// addVoter adds a learner and tries to promote it.
func (f *fixture) addVoter(name string) {
	privateKey := identity.GeneratePrivateKey()
	f.signers = append(f.signers, privateKey)
	added := membership.Member{Name: name, Key: privateKey.Public(), Role: membership.RoleVoter}
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Add: []membership.Member{added}}))
	f.commit()
	f.evaluator.PromoteLearner()
	f.commit()
}

func TestVoterChangeWaitsForThePreviousLinkAndLogsIt(t *testing.T) {
	f := newFixture(t)
	founders := voterchain.NewVoterList(f.replica.Members())
	f.isLinkIncomplete = true
	f.addVoter("voter4")
	grown := voterchain.NewVoterList(f.replica.Members())
	require.Equal(t, []voterchain.Link{voterchain.NewLink(founders.Keys, grown)}, f.listVoterLinks())

	removal := makeMemberChange(protocol.MemberChange{Remove: []string{"voter1"}})
	f.requireRefusal(protocol.CodeOverloaded, removal)
	f.addVoter("voter5")
	require.True(t, f.replica.Members().FindByName("voter5").Learner)
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Remove: []string{"truck"}}))
	f.commit()
	require.Len(t, f.listVoterLinks(), 1)

	f.isLinkIncomplete = false
	f.evaluator.PromoteLearner()
	f.commit()
	signed, _ := f.FindVoterLink(voterchain.NewVoterList(f.replica.Members()).Version)
	require.NotEqual(t, signed, f.listVoterLinks()[1], "a change is signed only after it is applied")
	f.mustEvaluate(removal)
	f.commit()
	require.Len(t, f.listVoterLinks(), 3)
	require.Equal(t, signed, f.listVoterLinks()[1])
}

func TestLogKeepsTheNewestLinksAndARestoreNone(t *testing.T) {
	f := newFixture(t)
	for number := range voterchain.MaxLinks/2 + 1 {
		name := fmt.Sprint("added", number)
		f.addVoter(name)
		f.mustEvaluate(makeMemberChange(protocol.MemberChange{Remove: []string{name}}))
		f.commit()
		f.signers = nil
	}
	links := f.listVoterLinks()
	require.Len(t, links, voterchain.MaxLinks)
	require.Equal(t, f.replica.Members().Version(), links[len(links)-1].Version)
	changes, err := ListRestoreChanges(f.replica.Store, f.replica.Members(), 1000)
	require.NoError(t, err)
	deletions := slices.DeleteFunc(changes, func(change record.Change) bool {
		return change.Kind != record.KindSystemDelete || change.Key[0] != tagVoterLink
	})
	require.Len(t, deletions, len(links))
}
