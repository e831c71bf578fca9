package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// startOnDisk starts a voter whose log holds entries, and returns it.
func startOnDisk(state wal.HardState, marker *wal.Marker, entries ...wal.Entry) *coretest.Voter {
	v := coretest.NewCluster(0, 3, 0, version.Current).Voters[0]
	v.State, v.Entries, v.Marker = state, entries, marker
	if marker != nil {
		marker.Key = v.Key
	}
	v.Start()
	return v
}

func TestCompareWithMarker(t *testing.T) {
	const verified, unverified, lost = core.DiskVerified, core.DiskUnverified, core.DiskLost
	for name, test := range map[string]struct {
		marker   wal.Marker
		expected core.DiskStatus
	}{
		"equal":              {wal.Marker{Term: 4, Vote: 1, LastIndex: 3, LastTerm: 3, Commit: 2}, verified},
		"before a sync":      {wal.Marker{Term: 3, Vote: 2, LastIndex: 1, LastTerm: 1}, verified},
		"before a replace":   {wal.Marker{Term: 4, LastIndex: 3, LastTerm: 3, NextIndex: 3, NextTerm: 4}, verified},
		"after a replace":    {wal.Marker{Term: 4, LastIndex: 5, LastTerm: 4, NextIndex: 3, NextTerm: 3}, verified},
		"after a snapshot":   {wal.Marker{Term: 4, LastIndex: 5, LastTerm: 4, NextIndex: 2}, verified},
		"older term applied": {wal.Marker{Term: 4, LastIndex: 5, LastTerm: 1}, verified},
		"lost a term":        {wal.Marker{Term: 5, LastIndex: 3, LastTerm: 3}, lost},
		"lost a vote":        {wal.Marker{Term: 4, Vote: 2, LastIndex: 3, LastTerm: 3}, lost},
		"lost an entry":      {wal.Marker{Term: 4, Vote: 1, LastIndex: 4, LastTerm: 3}, lost},
		"lost a replace":     {wal.Marker{Term: 4, Vote: 1, LastIndex: 5, LastTerm: 2}, lost},
		"lost a commit":      {wal.Marker{Term: 4, Vote: 1, LastIndex: 3, LastTerm: 3, Commit: 3}, lost},
		"lost both":          {wal.Marker{Term: 4, LastIndex: 5, LastTerm: 4, NextIndex: 4, NextTerm: 3}, lost},
		"another start":      {wal.Marker{Term: 4, Vote: 1, LastIndex: 3, LastTerm: 3, StartID: 7}, unverified},
		"replaced elsewhere": {wal.Marker{Term: 3, LastIndex: 5, LastTerm: 2}, unverified},
		"another cluster":    {wal.Marker{ClusterID: [16]byte{1}, Term: 9}, unverified},
	} {
		v := startOnDisk(wal.HardState{Term: 4, Vote: 1, Commit: 2}, &test.marker,
			wal.Entry{Index: 1, Term: 1}, wal.Entry{Index: 2, Term: 2}, wal.Entry{Index: 3, Term: 3})
		require.Equal(t, test.expected, v.Status.DiskStatus, name)
		require.Equal(t, test.expected == verified, v.Marker != nil, name)
		require.Equal(t, test.expected == lost, v.Record == lost, name)
	}
}

func TestLoadRepairsTermAndCommitIndex(t *testing.T) {
	v := startOnDisk(wal.HardState{Term: 1, Vote: 1}, nil,
		wal.Entry{Index: 1, Term: 1}, wal.Entry{Index: 2, Term: 1, Control: core.VoterChangeControl},
		wal.Entry{Index: 3, Term: 2}, wal.Entry{Index: 4, Term: 2, Control: core.VoterChangeControl})
	require.Equal(t, wal.HardState{Term: 2, Commit: 2}, v.State)
}

func TestPartialCopyOfVersion1IsLost(t *testing.T) {
	v := startOnDisk(wal.HardState{Commit: 1}, nil, wal.Entry{Index: 1, Term: 3})
	require.Equal(t, core.DiskLost, v.Status.DiskStatus)
	require.Equal(t, core.DiskLost, v.Record)
}
