package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestVoterRemovalNeedsABackfilledMajority(t *testing.T) {
	for name, test := range map[string]struct {
		backfilling []byte
		change      protocol.MemberChange
		expected    string
	}{
		"one of two copies": {
			backfilling: []byte{2}, change: protocol.MemberChange{Remove: []string{"voter3"}},
			expected: "only 1 of the remaining 2 voters have confirmed that they hold the whole log; run `peerlog wait voter2`",
		},
		"forced": {
			backfilling: []byte{2}, change: protocol.MemberChange{Remove: []string{"voter3"}, Force: true},
		},
		"the voter that copies": {
			backfilling: []byte{2}, change: protocol.MemberChange{Remove: []string{"voter2"}},
		},
		"a learner does not count": {
			backfilling: []byte{4}, change: protocol.MemberChange{Remove: []string{"voter3"}},
		},
		"a learner": {
			backfilling: []byte{1, 2, 3}, change: protocol.MemberChange{Remove: []string{"voter4"}},
		},
		"a client": {
			backfilling: []byte{1, 2, 3}, change: protocol.MemberChange{Remove: []string{"truck"}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			learner := membership.Member{Name: "voter4", Key: identity.Key{4}, Role: membership.RoleVoter}
			f.mustEvaluate(makeMemberChange(protocol.MemberChange{Add: []membership.Member{learner}}))
			f.commit()
			for _, number := range test.backfilling {
				f.backfilling = append(f.backfilling, identity.Key{number})
			}
			_, err := f.evaluateAs(adminKey, makeMemberChange(test.change))
			if test.expected == "" {
				require.NoError(t, err)
				return
			}
			require.Equal(t, protocol.CodeMembershipRefused, protocol.GetCode(err))
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestForceDoesNotGiveUpTheQuorum(t *testing.T) {
	f := newFixture(t)
	f.inactive[identity.Key{3}] = true
	_, err := f.evaluateAs(adminKey, makeMemberChange(protocol.MemberChange{Remove: []string{"voter2"}, Force: true}))
	require.ErrorContains(t, err, "would lose the quorum")
}

func TestRemovalOfTheVoterWithTheLongestLogNeedsForce(t *testing.T) {
	f := newFixture(t)
	f.longestLogVoter = identity.Key{3}
	_, err := f.evaluateAs(adminKey, makeMemberChange(protocol.MemberChange{Remove: []string{"voter3"}}))
	require.Equal(t, protocol.CodeMembershipRefused, protocol.GetCode(err))
	require.ErrorContains(t, err, "as much log as voter3")
	_, err = f.evaluateAs(adminKey, makeMemberChange(protocol.MemberChange{Remove: []string{"voter3"}, Force: true}))
	require.NoError(t, err)
}
