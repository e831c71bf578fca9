package kv

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
)

func TestLeasesOfOtherMembersPassAMassExpiry(t *testing.T) {
	const leaseCount = 8000
	for _, clusterVersion := range []version.Protocol{version.Current, version.V3} {
		f := newFixtureAtVersion(t, clusterVersion)
		f.grantMany(adminKey, 100, leaseCount, time.Minute)
		f.grantMany(truckKey, 1, 1, time.Minute+time.Second)
		f.grantMany(truck2Key, 2, 1, time.Hour)
		f.evaluator.SetClusterTime(2 * time.Minute)
		for range 4 {
			hasMore, err := f.evaluator.Expire(2 * time.Minute)
			require.NoError(t, err)
			require.True(t, hasMore)
			f.commit()
		}
		if clusterVersion == version.Current { // without the index, each lease that the second cursor skips costs a read
			require.Zero(t, f.getHeld(tagLease, truckKey))
		}
		remaining := slices.DeleteFunc(f.listLeases(), func(id int64) bool { return id < 100 })
		require.EqualValues(t, 100+leaseCount-len(remaining), remaining[0], "the leases of one owner end in order")

		f.advanceClock(2 * time.Minute)
		require.Equal(t, []int64{2}, f.listLeases())
	}
}
