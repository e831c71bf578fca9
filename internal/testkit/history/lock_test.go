package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckLeases(t *testing.T) {
	for endSeen, expectedCount := range map[time.Duration]int{0: 0, 15: 1, 29: 1, 30: 0} {
		lease := &Lease{TTL: 10, Renewals: []Interval{{1, 2}, {20, 25}}, EndSeen: endSeen}
		require.Len(t, CheckLeases([]*Lease{lease}), expectedCount, "the end was seen at %v", endSeen)
	}
}

func TestCheckAcquisitions(t *testing.T) {
	second := &Acquisition{Token: 7, Call: 10, Return: 20, Writes: []GuardedWrite{{21, 9}}}
	for name, test := range map[string]struct {
		first         Acquisition
		expectedCount int
	}{
		"in turn":                        {Acquisition{Token: 5, Call: 1, Return: 2, Writes: []GuardedWrite{{3, 8}}}, 0},
		"late reply":                     {Acquisition{Token: 5, Call: 1, Return: 30}, 0},
		"equal token":                    {Acquisition{Token: 7, Call: 1, Return: 2}, 2},
		"decreasing token":               {Acquisition{Token: 8, Call: 1, Return: 2}, 2},
		"write after the next grant":     {Acquisition{Token: 5, Call: 1, Return: 2, Writes: []GuardedWrite{{21, 8}}}, 1},
		"write after the next one's too": {Acquisition{Token: 5, Call: 1, Return: 2, Writes: []GuardedWrite{{3, 10}}}, 1},
	} {
		require.Len(t, CheckAcquisitions([]*Acquisition{second, &test.first}), test.expectedCount, name)
	}
}
