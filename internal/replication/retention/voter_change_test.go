package retention

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// makeVoters returns one voter for each letter of names.
func makeVoters(names string) (voters []*membership.Member) {
	for _, name := range []byte(names) {
		voters = append(voters, &membership.Member{
			Name: string(name), Key: identity.Key{name}, Role: membership.RoleVoter, Addresses: []string{string(name) + ":1"},
		})
	}
	return voters
}

func TestVoterChangeNeedsACompleteMajorityBeforeOrAfterIt(t *testing.T) {
	for name, test := range map[string]struct {
		current, next, complete string
		isAccepted              bool
	}{
		"a dead voter":                   {current: "abc", next: "ab", complete: "ab", isAccepted: true},
		"one of two holders":             {current: "abc", next: "bc", complete: "ab", isAccepted: true},
		"the last holder":                {current: "abc", next: "bc", complete: "a"},
		"a first addition":               {current: "abc", next: "abcd", complete: "ab", isAccepted: true},
		"a second addition":              {current: "abcd", next: "abcde", complete: "ab"},
		"a holder after an addition":     {current: "abcd", next: "bcd", complete: "ab"},
		"the reversal of that addition":  {current: "abcd", next: "abc", complete: "ab", isAccepted: true},
		"a dead voter after an addition": {current: "abcd", next: "abd", complete: "ab", isAccepted: true},
	} {
		t.Run(name, func(t *testing.T) {
			reports := map[identity.Key]Report{}
			for _, voter := range makeVoters(test.complete) {
				reports[voter.Key] = Report{IsComplete: true, OldestIndex: 50}
			}
			err := checkVoterChange(makeVoters(test.current), makeVoters(test.next), reports, true)
			require.Equal(t, test.isAccepted, err == nil, "%v", err)
		})
	}
}

func TestRemovalBeforeTheFloorNeedsACopyOfTheOldestEntries(t *testing.T) {
	check := func(oldestIndexes ...uint64) error {
		reports := map[identity.Key]Report{}
		for position, voter := range makeVoters("abc")[:len(oldestIndexes)] {
			reports[voter.Key] = Report{IsComplete: true, OldestIndex: oldestIndexes[position]}
		}
		return checkVoterChange(makeVoters("abc"), makeVoters("ab"), reports, false)
	}
	require.NoError(t, check(50, 20, 20))
	require.ErrorContains(t, check(50, 21, 20), "c may hold the only copy")
	require.NoError(t, check(50, 0), "c is silent, and b has the whole log")
	require.ErrorContains(t, check(50, 1), "c may hold the only copy")
}

func TestReportFromBeforeTheLastVoterChangeDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		makeList := func(names string) *membership.List {
			var members []membership.Member
			for _, voter := range makeVoters(names) {
				members = append(members, *voter)
			}
			list, err := membership.NewList(members)
			require.NoError(t, err)
			return list
		}
		replica := storetest.NewReplica(t, store.Options{FS: vfs.NewMem()})
		commitList := func(names string) {
			batch := record.Batch{BaseLogIndex: 1, LastLogIndex: 1, Members: makeList(names)}
			entry := wal.Entry{Index: replica.Position().RaftIndex + 1, Term: 1, Data: batch.Encode()}
			require.NoError(t, replica.Commit([]wal.Entry{entry}))
		}
		var peerIndex atomic.Uint64
		queryReport := func(_ context.Context, voter identity.Key, _ uint64) (Report, error) {
			if voter == (identity.Key{'d'}) {
				return Report{}, errors.New("no answer")
			}
			return Report{AppliedIndex: peerIndex.Load(), IsComplete: true}, nil
		}
		monitor := StartMonitor(Config{
			Self: identity.Key{'a'}, Store: replica.Store, QueryReport: queryReport, Logger: slog.New(slog.DiscardHandler),
			IsLeader: func() bool { return false }, IsServing: func() bool { return true },
		})
		defer monitor.Close()
		commitList("abc")
		peerIndex.Store(1)
		monitor.SurveyVoters(t.Context(), makeVoters("abcde"))
		require.NoError(t, monitor.CheckVoterChange(replica.Members(), makeList("abcd")))

		commitList("abcd")
		require.Error(t, monitor.CheckVoterChange(replica.Members(), makeList("abcde")), "no survey has followed")
		monitor.SurveyVoters(t.Context(), makeVoters("abcde"))
		require.Error(t, monitor.CheckVoterChange(replica.Members(), makeList("abcde")), "b and c lag")
		peerIndex.Store(2)
		monitor.SurveyVoters(t.Context(), makeVoters("abcde"))
		require.NoError(t, monitor.CheckVoterChange(replica.Members(), makeList("abcde")))
	})
}
