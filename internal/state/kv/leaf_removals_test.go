package kv

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func (f *fixture) findLeafRemoval(key identity.Key) uint64 {
	membersVersion, err := FindLeafRemoval(f.replica.Store, key)
	require.NoError(f.t, err)
	return membersVersion
}

func TestOnlyARemovalByNameIsLoggedForALeaf(t *testing.T) {
	removeLeaf := func(f *fixture) { f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck2"}}) }
	restoreWithoutLeaf := func(f *fixture) {
		members := slices.DeleteFunc(slices.Clone(f.replica.Members().Members()), func(member membership.Member) bool {
			return member.Key == truck2Key
		})
		next, err := f.replica.Members().Replace(members)
		require.NoError(f.t, err)
		f.restore(ListRestoreChanges, next)
	}
	for name, change := range map[string]func(f *fixture, leaf membership.Member){
		"a rotation": func(f *fixture, _ membership.Member) { f.rotateKey("truck2", secondKey) },
		"a rotation that ends the leases": func(f *fixture, _ membership.Member) {
			rotation := f.makeRotation("truck2", secondKey)
			rotation.IncludeKeys = true
			f.mustEvaluate(rotation)
			f.commit()
		},
		"a new name": func(f *fixture, leaf membership.Member) {
			leaf.Name = "renamed"
			f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck2"}, Add: []membership.Member{leaf}})
		},
		"a restore without the leaf": func(f *fixture, _ membership.Member) { restoreWithoutLeaf(f) },
		"a rotation after a second addition": func(f *fixture, leaf membership.Member) {
			removeLeaf(f)
			f.commitMemberChange(protocol.MemberChange{Add: []membership.Member{leaf}})
			f.rotateKey("truck2", secondKey)
		},
		"a rotation after a restore with the leaf": func(f *fixture, _ membership.Member) {
			withLeaf := f.replica.Members()
			removeLeaf(f)
			f.restore(ListRestoreChanges, withLeaf.WithVersion(f.replica.Members().Version()+1))
			f.rotateKey("truck2", secondKey)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			change(f, *f.replica.Members().FindByKey(truck2Key))
			require.Zero(t, f.findLeafRemoval(truck2Key))
		})
	}

	f := newFixture(t)
	f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck", "truck2"}})
	require.Equal(t, f.replica.Members().Version(), f.findLeafRemoval(truck2Key))
	require.Zero(t, f.findLeafRemoval(truckKey), "a client has no replica")

	f = newFixtureAtVersion(t, version.V2)
	removeLeaf(f)
	require.Zero(t, f.findLeafRemoval(truck2Key), "a leader of version 2 would not delete the record")
}
