package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestJobThatKeepsFailingBecomesADeadLetter(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	claim := []string{"claim", "q/", "running/", "--ttl", "1s", "--wait", "--max-attempts", "2", "--dead-letter", "dead/"}
	c.run(0, "put", "q/1", "poison")
	var claimed jsonform.Claim
	for _, expectedAttempt := range []uint64{1, 2} {
		c.runJSON(0, &claimed, claim...) // the second waits for the expiry of the first
		require.Equal(t, expectedAttempt, claimed.Attempt)
	}
	c.waitForOutput("q/1", "get", "--prefix", "q/")
	c.run(0, "put", "q/2", "good")
	c.runJSON(0, &claimed, append(claim, "--ttl", "1h")...)
	require.Equal(t, "good", *claimed.Value)
	c.requireOutput("poison\n", "get", "dead/1")
	c.requireFailure(exitNoMatch, "has no job", append(claim, "--wait=50ms")...)

	c.requireOutput("reverted 2, skipped 0\n", "undo", "--prefix", "", "--index", fmt.Sprint(claimed.CreateIndex-1))
	c.requireOutput("poison\n", "get", "q/1")
	c.run(exitNoMatch, "get", "dead/1")

	c.requireFailure(exitUsage, "dead-letter", "claim", "q/", "running/", "--max-attempts", "2")
	c.requireFailure(exitNotApplied, "overlap", append(claim, "--dead-letter", "q/dead/")...)
}

func TestDelayedJobsAndUndo(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	var written writeJSON
	c.runJSON(0, &written, "schedule", "q/1", "later", "--delay", "1h")
	c.requireFailure(exitNoMatch, "delayed already", "schedule", "q/1", "again", "--delay", "1s")
	c.requireFailure(exitNotApplied, "may be a lock or a claim", "undo", "--prefix", "", "--from-index", "1")

	// A put replaces the delayed job, and its undo puts that job into the queue.
	c.runJSON(0, &written, "put", "q/1", "mistake")
	c.waitForOutput(`^q/1\n$`, "get", "--prefix", "", "--keys-only")
	c.run(0, "undo", "q/1", "--index", fmt.Sprint(written.LogIndex))
	var claimed jsonform.Claim
	c.runJSON(0, &claimed, "claim", "q/", "running/")
	require.Equal(t, "later", *claimed.Value)

	for attempt, delay := range []string{"0s", "1s"} {
		guard := *claimed.Guard
		c.run(0, "retry", guard, "--delay", delay)
		c.runJSON(0, &claimed, "claim", "q/", "running/", "--wait")
		require.EqualValues(t, attempt+2, claimed.Attempt)
		c.requireFailure(exitNoMatch, "the claim has ended", "retry", guard)
	}
}

func TestDelayNeedsBothGrantsAndOutlastsItsMember(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	directory := t.TempDir()
	c.run(0, "member", "add", "app", "--role", "client", "--dir", directory,
		"--read", "", "--write", "q/", "--write", "other/", "--write", "peerlog-delayed/q/", "--write", "peerlog-delayed/x/")
	app := c
	app.configPath = filepath.Join(directory, "app", "client.toml")
	app.requireFailure(exitNotApplied, `may not write key "x/1"`, "schedule", "x/1", "", "--delay", "1h")
	app.requireFailure(exitNotApplied, `"peerlog-delayed/other/1"`, "schedule", "other/1", "", "--delay", "1h")
	app.requireFailure(exitNotApplied, "dead/", "claim", "q/", "other/", "--max-attempts", "1", "--dead-letter", "dead/")
	app.run(0, "schedule", "q/1", "", "--delay", "1h")
	app.run(0, "put", "q/2", "")
	app.run(0, "claim", "q/", "other/", "--ttl", "1h")

	c.run(0, "member", "remove", "app")
	c.waitForOutput(`^peerlog-delayed/q/1\nq/2\n$`, "get", "--prefix", "", "--keys-only")
}
