package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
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
