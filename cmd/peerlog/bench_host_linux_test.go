package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/stage"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
	"github.com/delvane/peerlog/internal/tools/sitebench"
)

const (
	twoHostInventory = `
first_port = 6400
relay_only_percent = 50
hosts = [
  { name = "a", address = "%[1]s.1", site = "A", voters = 1, relays = 1, clients = 1 },
  { name = "b", address = "%[1]s.2", site = "B", followers = 1, leaves = 2, clients = 1, trucks = 4 },
]`
	twoHostPlan = `
keys = 2000
preload = true
warm_up = "0s"
throughput_test = "100ms"
dispatch_interval = "500ms"
leaf_link = { mbit_per_second = 10, round_trip = "10ms" }
[[phases]]
name = "short"
rate = 200
duration = "2s"
churn = true
faults = [{ kind = "redial" }, { kind = "erase", target = "follower-1" }, { kind = "change-member" }]`
)

func TestBenchOnTwoHostsMergesAndVerifies(t *testing.T) {
	executable, directory := clustertest.BuildExecutable(t), t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	runExecutable := func(arguments ...string) []byte {
		command := exec.CommandContext(ctx, executable, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		if !assert.NoError(t, err, "%v: %s", arguments, output) {
			cancel()
		}
		return output
	}
	subnet := fmt.Sprintf("127.32.%d", rand.IntN(256))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "inventory.toml"), fmt.Appendf(nil, twoHostInventory, subnet), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "plan.toml"), []byte(twoHostPlan), 0o600))
	runExecutable("init", "--inventory", "inventory.toml", "--dir", "cluster")
	runHost := func(name string) string {
		return string(runExecutable("bench", "host", "--inventory", "inventory.toml", "--plan", "plan.toml", "--dir", "cluster", "--host", name, "--seed", "1", "--output", "records"))
	}
	var hosts sync.WaitGroup
	hosts.Go(func() { assert.Contains(t, runHost("a"), "\nmatch at log index") })
	hosts.Go(func() { assert.Contains(t, runHost("b"), "keys=1000 violations=0") })
	hosts.Wait()

	var report sitebench.Report
	require.NoError(t, json.Unmarshal(runExecutable("bench", "report", "records", "--json", "--plots", "plots"), &report))
	require.Equal(t, "voter-1", report.Leader)
	require.Len(t, report.Nodes, 5)
	require.Len(t, report.Trucks.Trucks, 4)
	require.Len(t, report.Sites, 2)
	require.Positive(t, report.Throughputs["b"].MbitPerSecond)
	for _, site := range report.Sites {
		require.EqualValues(t, 200, site.Writes.Count)
		require.Positive(t, site.WriteEcho.Count)
		require.Len(t, site.Stages, len(bench.StageNames))
	}
	require.Len(t, report.Nodes[0].Stages, len(stage.Names)-1, "the leader has every stage except append_leg")
	require.Regexp(t, `\nvoter-1 +\d+% +[\d.]+/[\d.]+ `, string(runExecutable("bench", "report", "records")))
	require.FileExists(t, filepath.Join(directory, "plots", "1.short.svg"))
}
