package node

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/backfill"
	"github.com/delvane/peerlog/internal/server/fleet"
)

func TestWarningOfAReadyNodeIsAProblem(t *testing.T) {
	for name, test := range map[string]struct {
		status       Status
		problemCount int
	}{
		"full disk":        {status: Status{LimitWarnings: []string{"disk_bytes is 100% used"}}, problemCount: 1},
		"blocked rise":     {status: Status{BlockedRise: "voter-2 runs version 3"}, problemCount: 1},
		"stalled backfill": {status: Status{Backfill: &backfill.Status{GapCount: 1, Error: "no source"}}, problemCount: 1},
		"backfill":         {status: Status{Backfill: &backfill.Status{GapCount: 1}}},
		"handover":         {status: Status{HandoverCause: "shutdown", Predecessor: "voter-2"}},
	} {
		test.status.IsReady = true
		view := fleet.View{Nodes: []*fleet.Node{{Health: fleet.HealthOK, Note: test.status.formatFleetNote()}}}
		require.NotEmpty(t, view.Nodes[0].Note, name)
		require.Len(t, view.ListProblems(), test.problemCount, name)
		require.Equal(t, test.problemCount, view.CountWarnings(), name)
	}
}

func TestStandbyBelowTheClusterVersionCausesAWarning(t *testing.T) {
	members, err := membership.NewList([]membership.Member{
		{Name: "voter", Key: identity.Key{1}, Role: membership.RoleVoter},
		{Name: "depot", Key: identity.Key{2}, Role: membership.RoleFollower},
		{Name: "standby", Key: identity.Key{3}, Role: membership.RoleFollower, FeedServer: true, StandbyVoter: true},
	})
	require.NoError(t, err)
	getVersion := func(identity.Key) version.Protocol { return version.V3 }
	require.Empty(t, listOutdatedCandidates(members, version.V3, getVersion))
	require.Equal(t, []string{"standby runs version 3, and gets no vote until it is upgraded"},
		listOutdatedCandidates(members, version.V4, getVersion))
}

// fullVolumeFS has a small and nearly full file system at volumePath, and a large, empty one elsewhere.
type fullVolumeFS struct {
	vfs.FS
	volumePath string
}

func (f fullVolumeFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if path == f.volumePath {
		return vfs.DiskUsage{AvailBytes: 1, TotalBytes: 100}, nil
	}
	return vfs.DiskUsage{AvailBytes: 900, TotalBytes: 1000}, nil
}

func TestDiskMetricsDescribeTheFullestVolume(t *testing.T) {
	for _, volume := range []string{".", "replica", "replica/log", "replica/state"} {
		p := &process{}
		p.config.DataDirectory = "data"
		p.options.FS = fullVolumeFS{volumePath: filepath.Join("data", volume)}
		freeBytes, sizeBytes := p.getDiskSpace()
		require.Equal(t, []float64{1, 100}, []float64{freeBytes, sizeBytes}, volume)
	}
}
