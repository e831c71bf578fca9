// Package clustertest starts real multi-process clusters from tests.
package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// buildOnce writes the binary beside the test binary, in the directory that go test removes.
var buildOnce = sync.OnceValues(func() (string, error) {
	testExecutable, err := os.Executable()
	if err != nil {
		return "", err
	}
	path := filepath.Join(filepath.Dir(testExecutable), "peerlog-under-test"+filepath.Ext(testExecutable))
	// The test may belong to another module, whose go.sum lacks the executable's dependencies.
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/delvane/peerlog").Output()
	if err != nil {
		return "", fmt.Errorf("locate the peerlog module: %w", err)
	}
	command := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/peerlog")
	command.Dir = strings.TrimSpace(string(root))
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build peerlog: %w\n%s", err, output)
	}
	return path, nil
})

// BuildExecutable returns the path of the peerlog binary, built once per test process.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start starts a cluster that stops when the test ends. Directory and Executable
// are optional. A failed test prints the end of each node's log.
func Start(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.Executable == "" {
		options.Executable = BuildExecutable(t)
	}
	cluster, err := devcluster.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			for _, node := range cluster.Nodes {
				t.Logf("log of %s:\n%s", node.Name, node.ReadLogTail())
			}
		}
	})
	return cluster
}
