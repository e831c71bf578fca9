package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObserverReportsOnlyReadsThatGoBackwards(t *testing.T) {
	for name, test := range map[string]struct {
		observe       func(*Observer)
		finish        func(PendingRead)
		finishInOrder func(PendingRead)
	}{
		"keys": {
			observe:       func(o *Observer) { o.ObserveLogIndex("event", 5) },
			finish:        func(r PendingRead) { r.FinishKeys(4) },
			finishInOrder: func(r PendingRead) { r.FinishKeys(5) },
		},
		"members": {
			observe:       func(o *Observer) { o.BeginRead("read").FinishMembers(5) },
			finish:        func(r PendingRead) { r.FinishMembers(4) },
			finishInOrder: func(r PendingRead) { r.FinishMembers(5) },
		},
		"leases": {
			observe: func(o *Observer) {
				o.ObserveLease(1, true)
				o.BeginRead("read").FinishLeases([]int64{2})
			},
			finish:        func(r PendingRead) { r.FinishLeases([]int64{1, 2}) },
			finishInOrder: func(r PendingRead) { r.FinishLeases([]int64{2}) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			var violations []Violation
			observer := NewObserver("client", func(violation Violation) { violations = append(violations, violation) })
			concurrent := observer.BeginRead("local read")
			test.observe(observer)
			test.finish(concurrent)
			test.finishInOrder(observer.BeginRead("local read"))
			require.Empty(t, violations)
			test.finish(observer.BeginRead("local read"))
			require.Len(t, violations, 1)
			require.Equal(t, CheckClientOrder, violations[0].Check)
		})
	}
}

func TestOrderedWritesMayHaveGapsButNoInversion(t *testing.T) {
	outcomes := []Outcome{Acknowledged, Unknown, NotApplied, Acknowledged}
	require.Empty(t, CheckOrderedWrites(outcomes, []int{0, 3}))
	require.Empty(t, CheckOrderedWrites(outcomes, []int{0, 1, 3}))
	for expected, applied := range map[string][]int{
		CheckWriteOrder: {0, 3, 1}, CheckDurable: {0, 1}, CheckNotApplied: {0, 2, 3},
	} {
		violations := CheckOrderedWrites(outcomes, applied)
		require.Len(t, violations, 1)
		require.Equal(t, expected, violations[0].Check)
	}
}
