package devcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

const eventTimeout = time.Minute

func readManifest(path string) (devcluster.Manifest, error) {
	var manifest devcluster.Manifest
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &manifest)
	}
	return manifest, err
}

func TestResumesOnTheSamePortsWithOrWithoutDelay(t *testing.T) {
	options := devcluster.Options{Directory: t.TempDir(), Voters: 3, Followers: 1, Leaves: 2, Relays: 1}
	cluster := clustertest.Start(t, options)
	require.Nil(t, cluster.Network)
	require.True(t, cluster.FindByName("leaf-2").IsRelayOnly)
	require.Equal(t, membership.Prefixes{"truck/2/"}, cluster.FindByName("leaf-2").Read)
	first, err := readManifest(cluster.GetManifestPath())
	require.NoError(t, err)
	require.Len(t, first.Nodes, 7)
	require.FileExists(t, first.ClientConfig)

	_, err = devcluster.Start(t.Context(), options)
	require.ErrorContains(t, err, "already running")
	require.FileExists(t, cluster.GetManifestPath())
	require.NoError(t, cluster.Stop())

	options.Voters, options.SiteRTT = 5, devcluster.SiteRTT{time.Millisecond, time.Millisecond, time.Millisecond}
	cluster = clustertest.Start(t, options)
	require.True(t, cluster.IsResumed)
	require.Positive(t, cluster.FindByName("leaf-2").Host.ReceivedBytes())
	second, err := readManifest(cluster.GetManifestPath())
	require.NoError(t, err)
	for index := range second.Nodes {
		require.NotEqual(t, first.Nodes[index].PID, second.Nodes[index].PID)
		second.Nodes[index].PID = first.Nodes[index].PID
	}
	require.Equal(t, first, second)
}

func TestReplacesAKilledLeader(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{Voters: 3, UseProxy: true})
	ctx, cancel := context.WithTimeout(t.Context(), eventTimeout)
	defer cancel()
	first, err := cluster.WaitForLeader(ctx)
	require.NoError(t, err)
	first.Kill()
	require.NoError(t, first.CheckNotCrashed())
	second, err := cluster.WaitForLeader(ctx)
	require.NoError(t, err)
	require.NotSame(t, first, second)

	first.Host.Roam()
	require.NoError(t, first.AnnounceAddress())
	require.NoError(t, first.Start())
	require.NoError(t, devcluster.WaitUntilReady(ctx, first))
}

func TestStartReportsANodeThatExits(t *testing.T) {
	_, err := devcluster.Start(t.Context(), devcluster.Options{
		Directory: t.TempDir(), Voters: 1, Executable: clustertest.BuildExecutable(t),
		BeforeStart: func(cluster *devcluster.Cluster) error {
			return os.Remove(filepath.Join(cluster.Directory, "voter-1", node.KeyFileName))
		},
	})
	require.ErrorContains(t, err, "voter-1 exited")
	require.ErrorContains(t, err, node.KeyFileName)
}

func TestStartRejectsBadOptions(t *testing.T) {
	for expected, options := range map[string]devcluster.Options{
		"directory is missing":      {Voters: 1},
		"voters is 0":               {Directory: t.TempDir()},
		"are 0, -1 and 0":           {Directory: t.TempDir(), Voters: 1, Leaves: -1},
		"at most 4000 nodes":        {Directory: t.TempDir(), Voters: 1, Leaves: 4000},
		"round-trip times are [-1s": {Directory: t.TempDir(), Voters: 1, SiteRTT: devcluster.SiteRTT{-time.Second}},
	} {
		_, err := devcluster.Start(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}

func TestNodesEndWithTheDevCommand(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	for _, signal := range []os.Signal{os.Interrupt, os.Kill} {
		directory := t.TempDir()
		command := exec.CommandContext(t.Context(), clustertest.BuildExecutable(t), "dev", "--dir", directory, "--voters", "1", "--relays", "0")
		command.Stderr = t.Output()
		require.NoError(t, command.Start())
		var manifest devcluster.Manifest
		require.Eventually(t, func() bool {
			var err error
			manifest, err = readManifest(filepath.Join(directory, "cluster.json"))
			return err == nil
		}, eventTimeout, 10*time.Millisecond)
		address := manifest.Nodes[0].HTTPAddress
		response, err := http.Get(fmt.Sprintf("http://%s/readyz", address))
		require.NoError(t, err)
		body, _ := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)

		require.NoError(t, command.Process.Signal(signal))
		if err := command.Wait(); signal == os.Interrupt {
			require.NoError(t, err)
		}
		require.Eventually(t, func() bool {
			socket, err := net.Dial("tcp", address)
			if err == nil {
				_ = socket.Close()
			}
			return err != nil
		}, eventTimeout, 10*time.Millisecond)
	}
}
