package projection

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

func getKey(name string) identity.Key { return sha256.Sum256([]byte(name)) }

func newMember(name string, role membership.Role, read ...string) membership.Member {
	return membership.Member{Name: name, Key: getKey(name), Role: role, Read: read}
}

var commonNames = []string{"voter", "depot", "relay", "admin", "recoverer"}

// newFleet returns trucks and their applications, which all share the prefix maps/, and then others.
func newFleet(t testing.TB, truckCount int, others ...membership.Member) *membership.List {
	members := []membership.Member{
		newMember("voter", membership.RoleVoter), newMember("depot", membership.RoleFollower),
		newMember("relay", membership.RoleRelay),
		newMember("admin", membership.RoleClient), newMember("recoverer", membership.RoleClient),
	}
	members[3].Admin, members[4].Recover = true, true
	for number := range truckCount {
		prefix := fmt.Sprintf("truck/%d/", number)
		leaf := newMember(fmt.Sprint("truck-", number), membership.RoleLeaf, "maps/", prefix)
		application := newMember(fmt.Sprint("app-", number), membership.RoleClient, "maps/", prefix)
		leaf.Write, application.Write = membership.Prefixes{"telemetry/"}, membership.Prefixes{"telemetry/"}
		members = append(members, leaf, application)
	}
	list, err := membership.NewList(append(members, others...))
	require.NoError(t, err)
	return list
}

func listNames(list *membership.List) (names []string) {
	for member := range list.All() {
		names = append(names, member.Name)
	}
	return names
}

func TestProjectionHasOnlyRelatedMembers(t *testing.T) {
	sensor := newMember("sensor", membership.RoleClient)
	sensor.Write = membership.Prefixes{"telemetry/gps/"}
	list := newFleet(t, 3, sensor,
		newMember("kiosk", membership.RoleLeaf, "maps/"),
		newMember("dispatch", membership.RoleClient, "truck/"),
		newMember("route-1", membership.RoleClient, "truck/1/route"),
		newMember("billing", membership.RoleClient, "billing/"),
		newMember("truck-2-camera", membership.RoleClient),
		newMember("auditor", membership.RoleClient, ""),
	)
	for name, expected := range map[string][]string{
		"truck-0":        {"truck-0", "app-0", "sensor", "dispatch", "auditor"},
		"truck-1":        {"truck-1", "app-1", "sensor", "dispatch", "route-1", "auditor"},
		"truck-2":        {"truck-2", "app-2", "sensor", "dispatch", "truck-2-camera", "auditor"},
		"kiosk":          {"app-0", "app-1", "app-2", "kiosk", "auditor"},
		"app-1":          {"truck-1", "app-1", "kiosk"},
		"sensor":         {"sensor"},
		"dispatch":       {"truck-0", "truck-1", "truck-2", "dispatch"},
		"billing":        {"billing"},
		"truck-2-camera": {"truck-2", "truck-2-camera"},
		"stranger":       nil,
	} {
		require.Equal(t, slices.Concat(commonNames, expected), listNames(Project(list, getKey(name))), name)
	}
	for _, name := range append(slices.Clone(commonNames), "auditor") {
		require.Same(t, list, Project(list, getKey(name)), name)
	}
}

func TestOnlyAffectedMembersSeeAChange(t *testing.T) {
	list := newFleet(t, 3)
	var tracker Tracker
	require.Nil(t, tracker.Project(getKey("truck-0")))
	require.Zero(t, tracker.PeekChangeVersion(getKey("truck-0")))
	tracker.Add(list)
	edit := func(removed []string, added ...membership.Member) {
		var err error
		list, err = list.Edit(removed, nil, added)
		require.NoError(t, err)
		tracker.Add(list)
	}
	checkVersions := func(expected map[string]uint64) {
		t.Helper()
		for name, version := range expected {
			require.Equal(t, version, tracker.GetChangeVersion(getKey(name)), name)
		}
	}
	checkVersions(map[string]uint64{"truck-0": 1})

	edit([]string{"app-1"})
	edit(nil, newMember("truck-9", membership.RoleLeaf, "maps/", "truck/9/"))
	checkVersions(map[string]uint64{"truck-0": 1, "app-0": 1, "truck-1": 2, "truck-9": 3, "admin": 3})

	edit(nil, newMember("visitor", membership.RoleClient, "truck/0/"))
	edit([]string{"visitor"})
	checkVersions(map[string]uint64{"truck-0": 5, "truck-2": 1})

	edit([]string{"depot"})
	checkVersions(map[string]uint64{"truck-2": 6, "app-2": 6})

	tracker.Add(list.WithVersion(9)) // as after a snapshot
	checkVersions(map[string]uint64{"truck-2": 9})
}

// Each receiver copies its projection only when the tracker reports a change, and must always have the current one.
func TestRandomChangesReachEveryAffectedMember(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	drawPrefixes := func() (prefixes membership.Prefixes) {
		candidates := []string{"a/", "a/1/", "a/2/", "a/2/x", "b/", "c/", "d/", "e/", ""}
		for range random.IntN(4) {
			prefixes = append(prefixes, candidates[random.IntN(len(candidates))])
		}
		return prefixes
	}
	list := newFleet(t, 0)
	var tracker Tracker
	held := map[identity.Key]*membership.List{}
	skipCount := 0
	for range 400 {
		for range 1 + random.IntN(2)*random.IntN(2*recentListCount) {
			name := fmt.Sprint("m-", random.IntN(10), []string{"", "-app"}[random.IntN(2)])
			role := []membership.Role{membership.RoleLeaf, membership.RoleClient}[random.IntN(2)]
			member := newMember(name, role, drawPrefixes()...)
			member.Write, member.Admin = drawPrefixes(), random.IntN(40) == 0
			var err error
			if list.FindByName(name) == nil {
				list, err = list.Edit(nil, nil, []membership.Member{member})
			} else {
				list, err = list.Edit([]string{name}, nil, nil)
			}
			require.NoError(t, err)
			tracker.Add(list)
		}
		for member := range list.All() {
			if tracker.GetChangeVersion(member.Key) > held[member.Key].GetIdentity().Version {
				held[member.Key] = tracker.Project(member.Key)
			} else {
				skipCount++
			}
			expected := Project(list, member.Key)
			require.Equal(t, expected.Members(), held[member.Key].Members(), member.Name)
			if member.Role == membership.RoleLeaf {
				require.Same(t, expected, Project(expected, member.Key), "a leaf narrows every list that it gets")
			}
		}
	}
	require.Greater(t, skipCount, 500)
}

func TestDeltaNeedsARecentWholeList(t *testing.T) {
	first := newFleet(t, 3)
	second, err := first.Edit([]string{"truck-1"}, nil, nil)
	require.NoError(t, err)
	var tracker Tracker
	tracker.Add(first)
	tracker.Add(second)
	applied, err := first.Apply(tracker.FindDelta(getKey("admin"), first.GetIdentity()))
	require.NoError(t, err)
	require.Equal(t, second.GetIdentity(), applied.GetIdentity())
	require.Nil(t, tracker.FindDelta(getKey("app-0"), first.GetIdentity()), "the delta names other trucks")
	require.Nil(t, tracker.FindDelta(getKey("admin"), Project(first, getKey("truck-0")).GetIdentity()))
}

func BenchmarkNewIndex(b *testing.B) {
	list := newFleet(b, 30_000)
	previous := newIndex(list)
	list = list.WithVersion(2)
	for b.Loop() {
		newIndex(list).setChangeVersions(previous)
	}
}

func TestApplicationOfATruckLearnsOfNoOtherTruck(t *testing.T) {
	for name, test := range map[string]struct {
		sharedOf7, sharedOfOthers string
		hasDisplay                bool
	}{
		"narrower shared prefix": {sharedOf7: "maps/north/", sharedOfOthers: "maps/"},
		"wider shared prefix":    {sharedOf7: "maps/", sharedOfOthers: "maps/north/"},
		"earlier second holder":  {sharedOf7: "maps/", sharedOfOthers: "maps/", hasDisplay: true},
	} {
		// With two trucks and a display no prefix is rarer than another. Twenty are too many to examine one by one.
		truckCounts := map[string]int{"truck-%d-app": 2, "scanner-%d": 2, "app-%d": 5, "tablet-%d": 20}
		for applicationFormat, truckCount := range truckCounts {
			var members []membership.Member
			if test.hasDisplay {
				members = append(members, newMember("display", membership.RoleLeaf, "truck/7/"))
			}
			for number := 7; number < 7+truckCount; number++ {
				read := []string{fmt.Sprintf("truck/%d/", number), test.sharedOfOthers}
				if number == 7 {
					read[1] = test.sharedOf7
				}
				members = append(members, newMember(fmt.Sprint("truck-", number), membership.RoleLeaf, read...),
					newMember(fmt.Sprintf(applicationFormat, number), membership.RoleClient, read...))
			}
			list := newFleet(t, 0, members...)
			for own := 7; own < 7+truckCount; own++ {
				application := getKey(fmt.Sprintf(applicationFormat, own))
				for number := 7; number < 7+truckCount; number++ {
					truck, isOwn := getKey(fmt.Sprint("truck-", number)), number == own
					label := fmt.Sprintf("%s: "+applicationFormat+" and truck-%d", name, own, number)
					require.Equal(t, isOwn, Project(list, application).FindByKey(truck) != nil, label)
					require.Equal(t, isOwn, Project(list, truck).MayLocate(application, truck), label)
					require.Equal(t, isOwn, list.MayLocate(application, truck), label)
				}
			}
		}
	}
}

func TestDepotsThatHoldEveryTruckMakeNoSharedPrefixRare(t *testing.T) {
	list := newFleet(t, 3,
		newMember("depot-1", membership.RoleLeaf, "truck/"), newMember("depot-2", membership.RoleLeaf, "truck/"))
	expected := slices.Concat(commonNames, []string{"truck-1", "app-1", "depot-1", "depot-2"})
	require.Equal(t, expected, listNames(Project(list, getKey("app-1"))))
}

func TestApplicationOfARemovedTruckLearnsOfNoOtherTruck(t *testing.T) {
	for _, truckCount := range []int{2, 20} {
		list := newFleet(t, truckCount,
			newMember("stolen-app", membership.RoleClient, "maps/", "truck/stolen/"),
			newMember("dispatch-app", membership.RoleClient, "truck/", "jobs/"),
			newMember("viewer-app", membership.RoleClient, "maps/"))
		truck := getKey("truck-1")
		for name, expected := range map[string]bool{"stolen-app": false, "dispatch-app": true, "viewer-app": true} {
			require.Equal(t, expected, Project(list, getKey(name)).FindByKey(truck) != nil, name)
			require.Equal(t, expected, Project(list, truck).FindByName(name) != nil, name)
			require.Equal(t, expected, list.MayLocate(getKey(name), truck), name)
		}
	}
}
