package main

import (
	"path/filepath"
	"testing"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestGeneratedClientReadsItsOfflineLeaf(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	directory := t.TempDir()
	c.run(0, "put", "truck/7/route", "Lyon")
	c.run(0, "member", "add", "truck-7", "--role", "leaf", "--read", "truck/7/", "--dir", directory)
	c.run(0, "member", "add", "truck-7-app", "--role", "client", "--read", "truck/7/", "--dir", directory)
	leaf, _ := c.start("node", "--config", filepath.Join(directory, "truck-7", node.NodeConfigName),
		"--http-address", "off", "--marker-file", filepath.Join(directory, "marker"))
	t.Cleanup(func() { _ = leaf.Wait() })
	c.configPath = filepath.Join(directory, "truck-7-app", node.ClientConfigName)
	localRead := []string{"get", "truck/7/route", "--node", "truck-7", "--local", "--retry-timeout", "30s"}
	c.run(0, localRead...) // waits until the leaf has caught up

	stopNodes(t, c.cluster)
	c.run(0, localRead...)
}
