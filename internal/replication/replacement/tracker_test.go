package replacement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

// period is a time in which every member is up, or none is.
type period struct {
	duration       time.Duration
	isUp, isLeader bool
}

func trackHealth(list *membership.List, name string, periods ...period) Health {
	t := tracker{delay: DefaultDelay}
	for _, p := range periods {
		isUp := func(*membership.Member) bool { return p.isUp }
		for range p.duration / time.Second {
			t.addSample(sample{members: list, duration: time.Second, isLeader: p.isLeader, isUp: isUp})
		}
	}
	return t.listHealth()[list.FindByName(name).Key]
}

func TestHealthOverTime(t *testing.T) {
	up := func(duration time.Duration) period { return period{duration: duration, isUp: true, isLeader: true} }
	down := func(duration time.Duration) period { return period{duration: duration, isLeader: true} }
	downBeforeElection := period{duration: time.Hour}
	const minute, second = time.Minute, time.Second
	list, err := newList(t, "ABC", "AB").ApplyRoleChange(membership.RoleChange{Kind: membership.AddLearner, Name: "b1"})
	require.NoError(t, err)
	for index, test := range []struct {
		name     string
		periods  []period
		expected Health
	}{
		{"A1", []period{down(DefaultDelay - second)}, HealthDown},
		{"A1", []period{down(DefaultDelay)}, HealthDead},
		{"A1", []period{down(time.Hour), up(second)}, HealthUp},
		{"A1", []period{down(6 * minute), up(second), down(5 * minute)}, HealthDead},
		{"A1", []period{down(6 * minute), up(6 * minute), down(6 * minute)}, HealthDown},
		{"A1", []period{down(time.Hour), up(second), down(2 * second)}, HealthDown},
		{"A1", []period{downBeforeElection, down(second)}, HealthDown},
		{"A1", []period{downBeforeElection, down(maxConfirmation)}, HealthDead},
		{"a1", []period{up(minute - second)}, HealthDown},
		{"a1", []period{down(time.Hour), up(minute)}, HealthUp},
		{"a1", []period{up(minute), down(time.Hour)}, HealthDown},
		{"a1", []period{up(minute), down(second), up(second)}, HealthUp},
		{"b1", []period{down(learnerTimeout - second), up(second)}, HealthUp},
		{"b1", []period{down(learnerTimeout)}, HealthDead},
	} {
		require.Equal(t, test.expected, trackHealth(list, test.name, test.periods...), "case %d", index)
	}
}

func TestFailedLearnerWaitsForTheWholeDelay(t *testing.T) {
	tracked := tracker{delay: DefaultDelay}
	list := newList(t, "ABC", "B").List
	key := list.FindByName("b1").Key
	addSample := func(duration time.Duration, isUp bool) Health {
		tracked.addSample(sample{
			members: list, duration: duration, isLeader: true, isUp: func(*membership.Member) bool { return isUp },
		})
		return tracked.listHealth()[key]
	}
	applyChange := func(kind membership.RoleChangeKind) {
		var err error
		list, err = list.ApplyRoleChange(membership.RoleChange{Kind: kind, Name: "b1"})
		require.NoError(t, err)
	}
	applyChange(membership.AddLearner)
	require.Equal(t, HealthDead, addSample(learnerTimeout, false))
	applyChange(membership.Demote)
	require.Equal(t, HealthDown, addSample(time.Second, false))
	require.Equal(t, HealthDown, addSample(DefaultDelay-time.Second, true))
	require.Equal(t, HealthUp, addSample(time.Second, true))
}
