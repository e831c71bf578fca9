package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backfill"
	"github.com/delvane/peerlog/internal/replication/backup"
)

func TestEventSourcesAreSortedByOldestIndex(t *testing.T) {
	follower, silent, first, second := identity.Key{1}, identity.Key{2}, identity.Key{3}, identity.Key{4}
	sources := []identity.Key{follower, silent, first, second}
	sortByOldestIndex(sources, map[identity.Key]uint64{follower: 70, first: 2, second: 2})
	require.Equal(t, []identity.Key{first, second, follower, silent}, sources)
}

func makeVoterStatus(oldestIndex uint64, limitBytes int64, isReady bool) node.Status {
	return node.Status{
		Role: membership.RoleVoter, IsReady: isReady, OldestLogIndex: oldestIndex,
		Backfill: &backfill.Status{IsComplete: true, RetentionLimitBytes: limitBytes},
	}
}

func TestShorterLogIsNoEventSourceWhileAVoterRetainsMore(t *testing.T) {
	shorter, longer, silent := identity.Key{1}, identity.Key{2}, identity.Key{3}
	salvaging := makeVoterStatus(900, 2000, false)
	salvaging.IsSalvagePending = true
	for name, test := range map[string]struct {
		status   node.Status
		expected []identity.Key
	}{
		"ready":                    {makeVoterStatus(2, 2000, true), []identity.Key{longer}},
		"not ready":                {makeVoterStatus(2, 2000, false), []identity.Key{longer}},
		"lagging, equal retention": {makeVoterStatus(2, 1000, false), []identity.Key{shorter, longer}},
		"new, longer retention":    {makeVoterStatus(900, 2000, false), []identity.Key{shorter}},
		"salvaging":                {salvaging, nil},
	} {
		t.Run(name, func(t *testing.T) {
			statuses := map[identity.Key]node.Status{shorter: makeVoterStatus(500, 1000, true), longer: test.status}
			sources, err := excludeShorterLogs([]identity.Key{shorter, longer, silent}, statuses)
			require.Equal(t, test.expected, sources)
			if test.expected == nil {
				require.ErrorIs(t, err, backup.ErrNoEventSource)
			}
		})
	}
}

func TestBackupWaitsUpToFiveSecondsForAGapInTheLongestLog(t *testing.T) {
	for _, gapDuration := range []time.Duration{0, 2 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			_, err := waitForSalvages(t.Context(), func() map[identity.Key]node.Status {
				longer := makeVoterStatus(2, 2000, true)
				longer.Backfill.IsComplete = time.Since(startTime) >= gapDuration
				return map[identity.Key]node.Status{{1}: makeVoterStatus(500, 1000, true), {2}: longer}
			})
			require.NoError(t, err)
			require.WithinDuration(t, startTime.Add(min(gapDuration, 5*time.Second)), time.Now(), 200*time.Millisecond)
		})
	}
}

func TestVoterWithAWithheldGapDoesNotSetTheVotersOldestIndex(t *testing.T) {
	voter := makeVoterStatus(52, 1000, true)
	for isWithheld, expected := range map[bool]uint64{false: 52, true: 0} {
		voter.Backfill.IsWithheld = isWithheld
		_, votersOldestIndex := getOldestIndexes(map[identity.Key]node.Status{{1}: voter})
		require.Equal(t, expected, votersOldestIndex)
	}
}

func TestNodeWithLessRetentionThanAReleasedVoterIsNoEventSource(t *testing.T) {
	upgraded := makeVoterStatus(500, 1000, true)
	for logBytes, expected := range map[int64]error{1100: nil, 2000: backup.ErrNoEventSource} {
		released := node.Status{Name: "voter-1", Role: membership.RoleVoter, LogBytes: logBytes}
		_, err := excludeShorterLogs([]identity.Key{{1}}, map[identity.Key]node.Status{{1}: upgraded, {2}: released})
		require.ErrorIs(t, err, expected)
	}
}

func TestFollowerNeedsTheWholeLogUntilAVoterIsUpgraded(t *testing.T) {
	for oldestIndex, expected := range map[uint64][]identity.Key{2: {{1}, {2}}, 500: {{2}}} {
		sources, err := excludeShorterLogs([]identity.Key{{1}, {2}}, map[identity.Key]node.Status{
			{1}: {Role: membership.RoleFollower, OldestLogIndex: oldestIndex}, {2}: {Role: membership.RoleVoter},
		})
		require.NoError(t, err)
		require.Equal(t, expected, sources)
	}
}

func TestShorterLogIsNoEventSourceWhileTheLongestIsOnASilentVoter(t *testing.T) {
	first, second, silent := identity.Key{1}, identity.Key{2}, identity.Key{3}
	shorter := makeVoterStatus(500, 1000, true)
	shorter.Backfill.LongerLogs = []identity.Key{silent}
	underfilled := makeVoterStatus(100, 2000, true)
	underfilled.Backfill.UncopiedLogs = []identity.Key{silent}
	_, err := excludeShorterLogs([]identity.Key{first}, map[identity.Key]node.Status{first: shorter})
	require.NoError(t, err, "the silent voter has been removed")
	for name, test := range map[string]struct {
		secondStatus node.Status
		expected     []identity.Key
	}{
		"both are shorter":       {secondStatus: shorter},
		"one has no record":      {secondStatus: makeVoterStatus(490, 1000, true)},
		"one retains as much":    {secondStatus: makeVoterStatus(100, 2000, true), expected: []identity.Key{second}},
		"one has only the limit": {secondStatus: underfilled},
		"a follower has the whole log": {
			secondStatus: node.Status{Role: membership.RoleFollower, OldestLogIndex: 2}, expected: []identity.Key{second},
		},
	} {
		t.Run(name, func(t *testing.T) {
			statuses := map[identity.Key]node.Status{first: shorter, second: test.secondStatus}
			sources, err := excludeShorterLogs([]identity.Key{first, second, silent}, statuses)
			require.Equal(t, test.expected, sources)
			if test.expected == nil {
				require.ErrorIs(t, err, backup.ErrNoEventSource)
			}
		})
	}
}

func TestUnderfilledVoterBlocksABackupOnlyIfNoOtherCoversTheSilentVoter(t *testing.T) {
	first, second, silent := identity.Key{1}, identity.Key{2}, identity.Key{3}
	underfilled := makeVoterStatus(500, 2000, true)
	underfilled.Backfill.UncopiedLogs = []identity.Key{silent}
	statuses := map[identity.Key]node.Status{first: underfilled, second: underfilled}
	_, err := excludeShorterLogs([]identity.Key{first, second, silent}, statuses)
	require.ErrorIs(t, err, backup.ErrNoEventSource)

	statuses[second] = makeVoterStatus(500, 1000, true)
	_, err = excludeShorterLogs([]identity.Key{first, second, silent}, statuses)
	require.NoError(t, err)
}

func TestShorterLogIsNoEventSourceWhileARepairLowersTheLimitOfTheLongest(t *testing.T) {
	shorter, repairing := identity.Key{1}, identity.Key{2}
	statuses := map[identity.Key]node.Status{shorter: makeVoterStatus(500, 1000, true)}
	status := makeVoterStatus(900, 600, false)
	status.IsSalvagePending = true
	statuses[repairing] = status
	sources, err := excludeShorterLogs([]identity.Key{shorter, repairing}, statuses)
	require.NoError(t, err, "no record shows a longer log")
	require.Equal(t, []identity.Key{shorter}, sources)

	statuses[shorter].Backfill.LongerLogs = []identity.Key{repairing}
	_, err = excludeShorterLogs([]identity.Key{shorter, repairing}, statuses)
	require.ErrorIs(t, err, backup.ErrNoEventSource)
}
