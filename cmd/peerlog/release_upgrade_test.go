package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func (f releaseFixture) getConfigPath(name string) string {
	return filepath.Join(f.directory, "cluster", name, "node.toml")
}

// startPeerOfVersion1 accepts connections as the node called name, with the handshake of the first release.
func (f releaseFixture) startPeerOfVersion1(name string) {
	config, err := node.LoadConfig(f.getConfigPath(name))
	require.NoError(f.t, err)
	privateKey, err := identity.LoadPrivateKey(config.KeyFile)
	require.NoError(f.t, err)
	peer, err := transport.New(transport.Config{
		PrivateKey:    privateKey,
		ClusterID:     config.ClusterID,
		BootID:        identity.NewBootID(),
		Role:          config.Role,
		ListenAddress: config.ListenAddress,
		Seeds:         config.Seeds,
		MaxVersion:    version.V1,
	})
	require.NoError(f.t, err)
	require.NoError(f.t, peer.Start())
	f.t.Cleanup(func() { _ = peer.Close() })
}

func TestRestoreFailsWhileANodeOfVersion1Runs(t *testing.T) {
	t.Parallel()
	f := unpackRelease(t, "96579a4")
	f.startPeerOfVersion1("voter-2")
	for _, source := range []string{
		"--from-node=" + f.getConfigPath("voter-3"),
		"--from=" + filepath.Join(f.directory, "default.backup"),
	} {
		arguments := []string{"restore", source, "--keep-backup-members", "--dir", filepath.Join(t.TempDir(), "restored")}
		f.requireFailure(exitFailure, "cannot compare the log of voter-2", arguments...)
		f.run(0, append(arguments, "--ignore-other-survivors")...)
	}
}

func TestHeldVoterOfVersion1StaysUnchanged(t *testing.T) {
	t.Parallel()
	f := unpackRelease(t, "96579a4")
	ownerPath := filepath.Join(f.directory, "cluster", "voter-1", "data", "owner.json")
	expectedOwner, err := os.ReadFile(ownerPath)
	require.NoError(t, err)
	f.requireFailure(exitFailure, "cannot be rolled back", "node", "--config", f.getConfigPath("voter-1"),
		"--hold-cluster-version", "--http-address=off", "--marker-file", filepath.Join(f.directory, "marker"))
	actualOwner, err := os.ReadFile(ownerPath)
	require.NoError(t, err)
	require.Equal(t, expectedOwner, actualOwner)
}

func (f releaseFixture) waitForClusterVersion(name string, expected version.Protocol) {
	f.t.Helper()
	f.waitForOutput(fmt.Sprintf(`"cluster_version": ?%d`, expected), "status", "--json", "--node="+name)
}

func TestDifferentFoundingFilesBlockTheRiseUntilAMemberChange(t *testing.T) {
	t.Parallel()
	f := unpackRelease(t, "96579a4-different-founders")
	f.startNodes("cluster", "voter-1", "voter-2", "voter-3")
	f.run(0, "wait")
	f.run(0, "member", "move-leader", "voter-1")
	f.waitForOutput("the cluster version stays at 2: voter-3 was founded from another member file", "status")
	f.run(0, "put", "key", "value")
	f.waitForClusterVersion("voter-1", version.V2)
	members, _ := f.run(0, "member", "list", "--node=voter-3")
	require.Contains(t, members, "extra")

	f.run(0, "member", "add", "temporary", "--role=client", "--dir", t.TempDir())
	f.run(0, "member", "remove", "temporary")
	f.waitForClusterVersion("voter-3", version.Current)
	members, _ = f.run(0, "member", "list", "--node=voter-3")
	require.NotContains(t, members, "extra")
}

func TestNewBackupsHaveAFormatThatEarlierReleasesRefuse(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	for _, flag := range []string{"--no-events=false", "--no-events=true"} {
		path := filepath.Join(t.TempDir(), "file.backup")
		c.run(0, "backup", flag, path)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, []byte{1, 2, 3}, content[len("peerlog backup\n")]&0x3f, flag)
	}
}

// copyPart replaces a directory in the replica of the node called name by that of source.
func (f releaseFixture) copyPart(source releaseFixture, name, part string) {
	path := filepath.Join("cluster", name, "data", "replica", part)
	require.NoError(f.t, os.RemoveAll(filepath.Join(f.directory, path)))
	require.NoError(f.t, os.CopyFS(filepath.Join(f.directory, path), os.DirFS(filepath.Join(source.directory, path))))
}

func TestRecoveryAtAnUpgradeOmitsForeignFiles(t *testing.T) {
	// With a foreign member list, voter-3 knows no admin, and so takes part as a voter with an empty disk does.
	for part, expectedOutput := range map[string]string{
		"log":    "removed for good: voter-3",
		"state":  "continues the log of voter-[12]",
		"log/..": "Its voters are voter-1, voter-2, voter-3",
	} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			f := unpackRelease(t, "96579a4")
			f.copyPart(unpackRelease(t, "96579a4-different-founders"), "voter-3", part)
			f.startNodes("cluster", "voter-1", "voter-2")
			// It exits with status 7 if the successor lacks it, which startNodes would take for a failure.
			foreign := f.newCommand(t.Context(), "node", "--config", f.getConfigPath("voter-3"),
				"--http-address=off", "--marker-file", filepath.Join(f.directory, "marker"))
			require.NoError(t, foreign.Start())
			t.Cleanup(func() { _ = foreign.Wait() })
			f.waitForOutput(expectedOutput, "recover", "--dry-run")
			f.run(0, "recover", "--yes")
			f.requireKeys()
			f.run(0, "wait")
			f.requireKeys("--node=voter-1")
		})
	}
}

func TestSoleSurvivorOfAnEarlierReleaseRecovers(t *testing.T) {
	for _, commit := range []string{"96579a4", "5ff527e", "186963a6"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			f := unpackRelease(t, commit)
			f.startNodes("cluster", "voter-1")
			f.waitForOutput("continues the log of voter-1", "recover", "--dry-run", "--stopped=voter-2,voter-3")
			f.run(0, "recover", "--yes", "--stopped=voter-2,voter-3")
			f.requireKeys()
		})
	}
}

func TestUncomparedFilesAreCopiedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f := unpackRelease(t, "96579a4")
	// The fixture is too small for value files, whose loading writes this record.
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, "cluster/voter-1/data/replica/uncompared"), nil, 0o600))
	source := "--from-node=" + f.getConfigPath("voter-1")
	for _, arguments := range [][]string{
		{"backup", source, filepath.Join(f.directory, "uncompared.backup")},
		{"restore", source, "--keep-backup-members", "--ignore-other-survivors", "--dir", filepath.Join(f.directory, "new")},
	} {
		f.requireFailure(exitFailure, "no comparison has checked them", arguments...)
		f.run(0, append(arguments, "--accept-uncompared")...)
	}
}
