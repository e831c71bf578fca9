package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestRecoverRetiresNothingIfANewVoterLacksSpace(t *testing.T) {
	const diskBytes, valueBytes = 24 << 20, 1 << 20
	c, directory := startCommandLine(t, devcluster.Options{Voters: 1}), t.TempDir()
	addresses, release, err := devcluster.ReserveAddresses(2)
	require.NoError(t, err)
	t.Cleanup(release)
	names, content := []string{"large", "small"}, ""
	for position, name := range names {
		content += fmt.Sprintf("[[members]]\nname = %q\nrole = 'voter'\naddresses = [%q]\n", name, addresses[position])
	}
	path := filepath.Join(directory, "voters.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	c.run(0, "wait")
	config, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	writer, err := client.New(config)
	require.NoError(t, err)
	defer writer.Close()
	for number := range diskBytes / valueBytes {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value) // never fails
		_, err := writer.Put(t.Context(), fmt.Sprint("key/", number), value)
		require.NoError(t, err)
	}

	arguments := []string{"recover", "--add-voters", path, "--dir", directory}
	c.requireFailure(1, "is not running", arguments...)
	for position, name := range names {
		config, err := node.LoadConfig(filepath.Join(directory, name, node.NodeConfigName))
		require.NoError(t, err)
		config.HTTPAddress = ""
		disk := storetest.NewLimitedDisk(vfs.NewMem(), []int64{8 * diskBytes, diskBytes}[position], syscall.ENOSPC)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		options := node.Options{FS: disk, MarkerFS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}
		go func() { result <- node.Run(ctx, config, options) }()
		t.Cleanup(func() {
			cancel()
			require.NoError(t, <-result)
		})
	}
	c.waitForOutput("small needs about .* of free space", arguments...)
}
