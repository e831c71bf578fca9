// Package browsertest drives the status page of a real cluster in Chromium or Chrome.
// It is a module of its own, so that the product does not depend on the browser driver.
package browsertest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type clusterNode struct {
	Name        string `json:"name"`
	PID         int    `json:"pid"`
	HTTPAddress string `json:"http_address"`
	EtcdAddress string `json:"etcd_address"`
}

// startCluster builds peerlog, runs `peerlog dev` with flags, and returns the nodes by name.
func startCluster(t *testing.T, flags ...string) map[string]clusterNode {
	executable, directory := filepath.Join(t.TempDir(), "peerlog"), t.TempDir()
	build := exec.Command("go", "build", "-C", "../../../..", "-buildvcs=false", "-o", executable, "./cmd/peerlog")
	output, err := build.CombinedOutput()
	require.NoError(t, err, string(output))
	command := exec.Command(executable, append([]string{"dev", "--dir", directory}, flags...)...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		_ = command.Wait() // it reports the nodes that the test has killed
	})
	var manifest struct{ Nodes []clusterNode }
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		document, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		require.NoError(attempt, err)
		require.NoError(attempt, json.Unmarshal(document, &manifest))
	}, 2*time.Minute, 100*time.Millisecond)
	nodes := map[string]clusterNode{}
	for _, node := range manifest.Nodes {
		nodes[node.Name] = node
	}
	return nodes
}

func killNode(t *testing.T, node clusterNode) {
	process, err := os.FindProcess(node.PID)
	require.NoError(t, err)
	require.NoError(t, process.Kill())
}

func startBrowser(t *testing.T) context.Context {
	// The defaults turn off background networking, and the sandbox only for root.
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.DisableGPU, chromedp.WSURLReadTimeout(2*time.Minute),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	tab, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	return tab
}

func waitForValue(t *testing.T, tab context.Context, expression, pattern string) {
	t.Helper()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		value, err := chromedp.Run(tab, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(attempt, err)
		require.Regexp(attempt, pattern, value)
	}, time.Minute, 100*time.Millisecond)
}

func TestStatusPageFollowsTheCluster(t *testing.T) {
	nodes := startCluster(t, "--voters", "1", "--followers", "1", "--leaves", "2", "--relays", "1") // leaf-2 is relay-only
	tab := startBrowser(t)
	waitForText := func(selector, pattern string) {
		t.Helper()
		waitForValue(t, tab, fmt.Sprintf("document.querySelector(%q).innerText", selector), pattern)
	}

	require.NoError(t, chromedp.Do(tab, chromedp.Navigate("http://"+nodes["leaf-1"].HTTPAddress)))
	waitForText("main", `(?s)may see only itself.*1 of 1 nodes`)

	require.NoError(t, chromedp.Do(tab, chromedp.EmulateViewport(390, 800),
		chromedp.Navigate("http://"+nodes["follower-1"].HTTPAddress)))
	waitForText("#leader", "voter-1")
	waitForText("#problems", "Every node is healthy")
	waitForValue(t, tab, `document.querySelector("#tree .mark.relayed").title`, "^leaf-2: live, lag 0, path relay-1")
	waitForValue(t, tab, `getComputedStyle(document.querySelector(".tiles")).display`, "grid")
	waitForValue(t, tab, "document.documentElement.scrollWidth <= innerWidth", "true")

	require.NoError(t, chromedp.Do(tab, chromedp.SendKeys(chromedp.CSS("#filter"), "leaf relayed")))
	waitForText("#matches", `(?s)leaf-2.*relay-1.*1 of 5 nodes`)
	require.NoError(t, chromedp.Do(tab, chromedp.SendKeys(chromedp.CSS("#filter"), `"><img src=x>`), chromedp.Reload()))
	waitForValue(t, tab, `document.querySelector("#filter").value + document.images.length`,
		`^leaf relayed"><img src=x>0$`)

	waitForValue(t, tab, `(getSelection().selectAllChildren(document.querySelector("#leader")),
		document.querySelector("#disconnected:not([hidden])")?.innerText)`, "Updates are paused")
	waitForValue(t, tab, `(getSelection().removeAllRanges(), document.querySelector("#disconnected").hidden)`, "true")

	killNode(t, nodes["leaf-2"])
	waitForText("#problems", `leaf-2\s+leaf\s+B\s+offline`)
	waitForValue(t, tab, `[...new Set(performance.getEntriesByType("resource").map(entry => new URL(entry.name).host))]`,
		"^"+nodes["follower-1"].HTTPAddress+"$")
	killNode(t, nodes["follower-1"])
	waitForText("#disconnected:not([hidden])", "^This node does not answer, so")
	waitForValue(t, tab, `document.querySelector("#filter").readOnly`, "true")
	waitForValue(t, tab, `document.querySelector("nav a").dispatchEvent(
		new MouseEvent("click", {bubbles: true, cancelable: true}))`, "false")
}
