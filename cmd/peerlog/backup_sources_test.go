package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backfill"
	"github.com/delvane/peerlog/internal/replication/backup"
)

func makeVoterStatus(oldestIndex uint64, isComplete bool) node.Status {
	return node.Status{IsReady: true, OldestLogIndex: oldestIndex, Backfill: &backfill.Status{IsComplete: isComplete}}
}

func TestOnlyTheLongestLogSendsEventsBeforeTheClusterHasAFloor(t *testing.T) {
	first, second, follower := identity.Key{1}, identity.Key{2}, identity.Key{3}
	voters := []*membership.Member{{Name: "first", Key: first}, {Name: "second", Key: second}}
	salvaging := makeVoterStatus(900, true)
	salvaging.IsSalvagePending = true
	for name, test := range map[string]struct {
		first, second node.Status // the zero status is that of a silent voter
		expected      []identity.Key
	}{
		"equal logs":               {makeVoterStatus(50, true), makeVoterStatus(50, true), []identity.Key{first, second}},
		"a longer log":             {makeVoterStatus(50, true), makeVoterStatus(49, true), []identity.Key{second}},
		"a longer log with a gap":  {makeVoterStatus(50, true), makeVoterStatus(49, false), nil},
		"a shorter log with a gap": {makeVoterStatus(50, true), makeVoterStatus(90, false), []identity.Key{first}},
		"a damaged log":            {makeVoterStatus(50, true), salvaging, nil},
		"a silent voter":           {makeVoterStatus(50, true), node.Status{}, nil},
		"the whole log":            {makeVoterStatus(2, true), node.Status{}, []identity.Key{first}},
	} {
		t.Run(name, func(t *testing.T) {
			request := backup.Request{Node: follower, EventSources: []identity.Key{follower, first, second}}
			err := selectLongestLogs(&request, voters, map[identity.Key]node.Status{first: test.first, second: test.second})
			if test.expected == nil {
				require.ErrorIs(t, err, backup.ErrNoEventSource)
				require.ErrorContains(t, err, "second")
				return
			}
			require.NoError(t, err)
			require.Equal(t, append([]identity.Key{follower}, test.expected...), request.EventSources)
		})
	}
}
