package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
)

func TestRepairKeepsTheFilesOfAnUnlabeledVolume(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.voters)
		c.mustExecute(leader, makeCreate("key", ""))
		v := c.listOthers(leader)[0]
		require.NoError(t, v.stop())
		path := v.getPartPath(logName)
		require.NoError(t, v.dataFS.RemoveAll(path))
		require.NoError(t, v.dataFS.MkdirAll(path+"/invoices", 0o700))
		names := []string{"/manifest.txt", "/invoices/may"}
		for _, name := range append([]string{"/manifest"}, names...) {
			require.NoError(t, disk.ReplaceFile(v.dataFS, path+name, []byte(name)))
		}
		mounted := newMountedFS(t, path)
		mounted.FS, v.dataFS = v.dataFS, &mounted
		directory := &DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}
		repairVoter := func() {
			c.start(v)
			c.waitForStatus([]*testVoter{v}, func(status Status) bool { return status.IsReady && !directory.isRepairing() })
			require.Contains(t, v.readLog(), "data is damaged")
			require.NoError(t, v.stop())
		}
		repairVoter()
		v.damageLog(t, "PLOGMANI") // the volume has a label now, so the second repair keeps nothing more
		repairVoter()

		keptPath := path + "/" + unrecognizedName
		require.Len(t, listReplicaFiles(t, v.dataFS, keptPath), len(names))
		for _, name := range names {
			content, err := disk.ReadFile(v.dataFS, keptPath+name)
			require.NoError(t, err)
			require.Equal(t, name, string(content))
		}
	})
}

func TestRepairLinksNoReplicaFileOfAnUnlabeledVolume(t *testing.T) {
	d, logger := &DataDirectory{fs: newMountedFS(t, "data/replica"), path: "data"}, slog.New(slog.DiscardHandler)
	createEmptyFiles(t, d.fs, testLogPath+"/000000000000000a.segment", testLogPath+"/0000000000000009.history",
		testLogPath+"/manifest", "data/replica/state/0000000001.data", "data/replica/state/CHECKPOINT.tmp")
	keptPath := "data/replica/" + unrecognizedName
	require.NoError(t, d.preserveUnlabeledVolumes(logger))
	require.False(t, d.exists(replicaName+"/"+unrecognizedName))

	createEmptyFiles(t, d.fs, "data/replica/invoice.data")
	require.NoError(t, d.preserveUnlabeledVolumes(logger))
	require.Equal(t, []string{keptPath + "/invoice.data"}, listReplicaFiles(t, d.fs, keptPath))
}
