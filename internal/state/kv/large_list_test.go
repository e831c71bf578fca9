package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

func makeLargeAddition() protocol.MemberChange {
	var change protocol.MemberChange
	for number := range membership.MaxVersion2Members {
		key := identity.Key{0xff, byte(number), byte(number >> 8)}
		added := membership.Member{Name: fmt.Sprint("c", number), Key: key, Role: membership.RoleClient}
		change.Add = append(change.Add, added)
	}
	return change
}

func TestChangeOfALargeListLogsLessThanOneKilobyte(t *testing.T) {
	f := newFixture(t)
	addition := makeLargeAddition()
	require.True(t, OutgrowsVersion2(f.replica.Members(), &addition))
	f.commitMemberChange(addition)

	removal := makeMemberChange(protocol.MemberChange{Remove: []string{"c7"}})
	removal.ID.Name = "remove-c7"
	first := f.mustEvaluate(removal)
	require.True(t, first.HasPartialMembers)
	f.finishBatch()
	require.Less(t, len(f.unapplied[0].Encode(record.CompressionNone)), 1<<10)
	f.commit()
	require.Nil(t, f.replica.Members().FindByName("c7"))

	f.changeLeader()
	f.commitMemberChange(protocol.MemberChange{Remove: []string{"c8"}})
	require.Nil(t, f.replica.Members().FindByName("c8"))
	replayed := f.mustEvaluate(removal)
	require.True(t, replayed.HasPartialMembers)
	require.Equal(t, first.Members.Append(nil), replayed.Members.Append(nil))
}
