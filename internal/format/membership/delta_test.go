package membership

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
)

func newTruck(number int) Member {
	key := identity.Key{0xff, byte(number), byte(number >> 8), byte(number >> 16)}
	prefixes := Prefixes{fmt.Sprintf("truck/%d/", number)}
	return Member{Name: fmt.Sprint("truck-", number), Key: key, Role: RoleLeaf, Read: prefixes}
}

func newFleet(t testing.TB, truckCount int) *List {
	members := []Member{testMembers[0]}
	for number := range truckCount {
		members = append(members, newTruck(number))
	}
	list, err := NewList(members)
	require.NoError(t, err)
	return list
}

// The model is a plain slice of members, from which Replace builds each expected list.
func TestEditsAndTheirDeltasMatchARebuiltList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	list, nextNumber := newFleet(t, 600), 600
	for step := range 60 {
		model, before := slices.Clone(list.Members()), list.Append(nil)
		var removed []string
		var updated, added []Member
		for _, index := range random.Perm(len(model) - 1)[:random.IntN(6)] {
			switch member := &model[1+index]; random.IntN(3) {
			case 0:
				removed = append(removed, member.Name)
			case 1:
				removed, added = append(removed, member.Name), append(added, *member)
			default:
				member.Key, member.Site = newTruck(nextNumber).Key, fmt.Sprint("site-", step)
				updated = append(updated, *member)
				nextNumber++
			}
		}
		addedCount := random.IntN(3)
		if step == 55 {
			addedCount = 13_000 // more than the tables hold
		}
		for range addedCount {
			added = append(added, newTruck(nextNumber))
			nextNumber++
		}
		model = slices.DeleteFunc(model, func(member Member) bool { return slices.Contains(removed, member.Name) })
		expected, err := list.Replace(append(model, added...))
		require.NoError(t, err)
		edited, err := list.Edit(removed, updated, added)
		require.NoError(t, err)
		delta, err := wire.Decode(NewDelta(list, expected).Append(nil), ReadDelta)
		require.NoError(t, err)
		applied, err := list.Apply(delta)
		require.NoError(t, err)

		for _, actual := range []*List{edited, applied} {
			require.Equal(t, expected.Append(nil), actual.Append(nil))
			require.Equal(t, expected.GetIdentity(), actual.GetIdentity())
			require.Len(t, actual.Append(nil), actual.getEncodedBytes())
			require.Equal(t, expected.CountByRole(RoleLeaf), actual.CountByRole(RoleLeaf))
			for member := range actual.All() {
				require.True(t, actual.FindByKey(member.Key) == member && actual.FindByName(member.Name) == member)
			}
			for member := range list.All() {
				require.Equal(t, expected.FindByKey(member.Key) == nil, actual.FindByKey(member.Key) == nil)
				require.True(t, list.FindByKey(member.Key) == member, "the previous version has changed")
			}
		}
		require.Equal(t, before, list.Append(nil))
		list = edited
	}
}

func TestEditNamesTheProblem(t *testing.T) {
	list, sameKey := newFleet(t, 2), newTruck(0)
	sameKey.Name = "other"
	for expected, change := range map[string]Delta{
		`no member has the name "truck-5"`: {updated: []Member{newTruck(5)}},
		"one name twice":                   {removed: []string{"truck-0"}, updated: []Member{newTruck(0)}},
		"have the same key":                {added: []Member{sameKey}},
		"two members have the name":        {added: []Member{{Name: "truck-0", Key: identity.Key{9}, Role: RoleLeaf}}},
		"role is missing":                  {added: []Member{{Name: "other", Key: identity.Key{9}}}},
		"has no voter":                     {removed: []string{"voter-1"}},
	} {
		_, err := list.Edit(change.removed, change.updated, change.added)
		require.ErrorContains(t, err, expected)
	}
}

func TestDeltaAppliesOnlyToItsBase(t *testing.T) {
	list := newFleet(t, 2)
	next, err := list.Edit([]string{"truck-0"}, nil, nil)
	require.NoError(t, err)
	for _, other := range []*List{nil, next, newFleet(t, 3), list.WithVersion(7)} {
		_, err := other.Apply(NewDelta(list, next))
		require.ErrorContains(t, err, "the delta applies to member list version 1")
	}
}

func TestListOfMaximumSize(t *testing.T) {
	list := newFleet(t, MaxMembers-1)
	_, err := list.Edit(nil, nil, []Member{newTruck(MaxMembers)})
	require.ErrorContains(t, err, "100001 members, above the limit of 100000")
	next, err := list.Edit([]string{"truck-5"}, nil, []Member{newTruck(MaxMembers)})
	require.NoError(t, err)
	require.Less(t, len(NewDelta(list, next).Append(nil)), 128)

	require.False(t, list.FitsVersion2())
	receiver := newTruck(MaxMembers - 2).Key
	reduced := list.ReduceToVersion2(receiver)
	require.True(t, reduced.FitsVersion2())
	require.Equal(t, MaxVersion2Members, reduced.Len())
	require.NotNil(t, reduced.FindByKey(receiver))
}

func BenchmarkEdit(b *testing.B) {
	list := newFleet(b, 60_000)
	for b.Loop() {
		if _, err := list.Edit([]string{"truck-5"}, nil, nil); err != nil {
			b.Fatal(err)
		}
	}
}
