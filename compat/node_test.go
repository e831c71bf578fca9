package compat

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

// TestNodeExample runs the example of docs/etcd.md. It needs Node.js and the npm registry.
func TestNodeExample(t *testing.T) {
	ctx, directory := newContext(t), t.TempDir()
	for _, name := range []string{"package.json", "package-lock.json", "dispatch.js"} {
		content, err := os.ReadFile(filepath.Join("examples", "node", name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	run := func(name string, arguments ...string) string {
		command := exec.CommandContext(ctx, name, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", command, output)
		return string(output)
	}
	run("npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund")
	require.Equal(t, `watched truck/7/route = north
claim 1: succeeded=true revision=3
claim 2: succeeded=true revision=3
presence: online
presence: null
`, run("node", "dispatch.js", startPeerlog(t, cluster.PeerlogOptions{}).GetEndpoints()[0]))
}
