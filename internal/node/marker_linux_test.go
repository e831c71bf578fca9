package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestOnlyAnotherUsersMarkerDirectoryIsSkipped(t *testing.T) {
	path := filepath.Join(t.TempDir(), "markers")
	require.NoError(t, createPrivateDirectory(path, os.Geteuid()))
	require.ErrorIs(t, createPrivateDirectory(path, os.Geteuid()+1), errForeignMarkerDirectory)

	// The node's own directory may hold a marker, which a run without one would leave outdated.
	require.NoError(t, os.Chmod(path, 0o755))
	err := createPrivateDirectory(path, os.Geteuid())
	require.ErrorContains(t, err, "mode 0700")
	require.NotErrorIs(t, err, errForeignMarkerDirectory)
}

func TestTwoNodesCannotShareAMarkerFile(t *testing.T) {
	config := Config{MarkerFile: filepath.Join(t.TempDir(), "marker")}
	first := &process{config: config, privateKey: identity.GeneratePrivateKey()}
	second := &process{config: config, privateKey: identity.GeneratePrivateKey()}
	unlock, err := first.lockMarker()
	require.NoError(t, err)
	_, err = second.lockMarker()
	require.ErrorIs(t, err, errMarkerInUse)
	unlock()
	unlock, err = second.lockMarker()
	require.NoError(t, err)
	unlock()
}
