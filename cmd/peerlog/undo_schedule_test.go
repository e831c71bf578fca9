package main

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
)

func scheduleJob(t *testing.T, writer *client.Client, key string) (logIndex string) {
	result, err := writer.PutDelayed(t.Context(), key, []byte("original"), time.Hour)
	require.NoError(t, err)
	return fmt.Sprint(result.LogIndex)
}

// endDelay has the effect of the end of the delay of key, which owner has scheduled.
func endDelay(t *testing.T, owner *client.Client, key string) {
	holder, err := owner.Get(t.Context(), "peerlog-delayed/"+key)
	require.NoError(t, err)
	require.NoError(t, owner.RevokeLease(t.Context(), holder.Lease))
}

// addClient returns the configuration file of a new client that may read and write prefixes.
func (c commandLine) addClient(name string, prefixes ...string) (configPath string) {
	directory := c.t.TempDir()
	arguments := []string{"member", "add", name, "--role=client", "--dir", directory}
	for _, prefix := range prefixes {
		arguments = append(arguments, "--read", prefix, "--write", prefix)
	}
	c.run(0, arguments...)
	return filepath.Join(directory, name, node.ClientConfigName)
}

func TestUndoOfOneWriterRemovesItsScheduledJobs(t *testing.T) {
	c, opened := startWithShortHistory(t)
	planner, err := client.Open(c.addClient("planner", "job/", "peerlog-delayed/job/"))
	require.NoError(t, err)
	defer planner.Close()
	firstIndex := scheduleJob(t, planner, "job/due")
	scheduleJob(t, planner, "job/delayed")
	scheduleJob(t, opened, "job/other-due")
	scheduleJob(t, opened, "job/other-delayed")
	endDelay(t, planner, "job/due")
	endDelay(t, opened, "job/other-due")

	c.requireOutput("reverted 2, skipped 0\n", "undo", "--prefix", "job/", "--from-index", firstIndex, "--writer=planner")
	c.requireOutput("job/other-due\npeerlog-delayed/job/other-delayed\n", "get", "job/", "--end", "q", "--keys-only")
}

func TestUndoRevertsAScheduleDuringAndAfterItsDelay(t *testing.T) {
	c, opened := startWithShortHistory(t)
	undo := func(expectedCode int, key, logIndex string) { c.run(expectedCode, "undo", key, "--index", logIndex) }

	schedule := scheduleJob(t, opened, "job/due")
	endDelay(t, opened, "job/due")
	undo(0, "job/due", schedule)

	startTime := time.Now().Format(time.RFC3339Nano)
	scheduleJob(t, opened, "job/recent")
	c.requireOutput("reverted 1, skipped 0\n", "undo", "job/recent", "--since", startTime)

	schedule = scheduleJob(t, opened, "job/replaced")
	commitOperations(t, opened, client.OpPut("job/replaced", nil))
	c.waitForOutput("^$", "get", "--prefix", "peerlog-delayed/")
	c.run(0, "undo", "job/replaced", "--from-index", schedule)
	require.Empty(t, listValues(t, opened))

	schedule = scheduleJob(t, opened, "job/corrected")
	correction := commitOperations(t, opened, client.OpPut("peerlog-delayed/job/corrected", []byte("wrong")))
	undo(exitNotApplied, "job/corrected", schedule)
	undo(0, "job/corrected", correction)
	endDelay(t, opened, "job/corrected")
	require.Equal(t, map[string]string{"job/corrected": "original 0"}, listValues(t, opened))

	scheduleJob(t, opened, "job/cancelled")
	cancellation := commitOperations(t, opened, client.OpDelete("peerlog-delayed/job/cancelled"))
	c.requireFailure(exitNotApplied, "schedule it again", "undo", "job/cancelled", "--index", cancellation)

	commitOperations(t, opened, client.OpPut("job/0-moved", []byte("work")))
	deletion := commitOperations(t, opened, client.OpDelete("job/0-moved"))
	scheduleJob(t, opened, "job/0-moved")
	c.requireOutput("reverted 1, skipped 0\n", "undo", "job/0-moved", "--from-index", deletion)
	c.waitForOutput("^$", "get", "--prefix", "peerlog-delayed/")

	_, err := opened.Claim(t.Context(), "job/", "running/", time.Hour)
	require.NoError(t, err)
	schedule = scheduleJob(t, opened, "job/0-moved")
	c.requireFailure(exitNotApplied, "may have replaced a claimed job", "undo", "job/0-moved", "--index", schedule)
}

func TestUndoNamesTheDelaysThatItCannotRead(t *testing.T) {
	c, opened := startWithShortHistory(t)
	worker := c
	worker.configPath = c.addClient("worker", "job/", "running/")
	claim := claimJob(t, opened)
	firstIndex := scheduleJob(t, opened, "job/due")
	undo := []string{"undo", "--prefix", "job/", "--from-index", firstIndex}
	require.NoError(t, claim.GetLease().Revoke(t.Context()))
	stdout, stderr := worker.run(0, undo...)
	require.Equal(t, "reverted 0, skipped 0\n", stdout, "a job that has returned from a readable claim is no problem")
	require.Contains(t, stderr, "peerlog-delayed/")

	endDelay(t, opened, "job/due")
	worker.requireFailure(exitNotApplied, `"job/due" has entered its queue`, undo...)
}

func TestUndoLosesNoJobThatWasScheduledDuringAClaim(t *testing.T) {
	c, opened := startWithShortHistory(t)
	undo := []string{"undo", "--prefix", "job/", "--from-index"}
	claim := claimJob(t, opened)
	schedule := scheduleJob(t, opened, claim.JobKey)
	firstIndex := commitOperations(t, opened, client.OpPut("other", nil))
	require.NoError(t, claim.GetLease().Revoke(t.Context()))
	c.requireFailure(exitNotApplied, "may have replaced a claimed job", append(undo, schedule)...)

	endDelay(t, opened, claim.JobKey)
	c.requireOutput("reverted 0, skipped 0\n", append(undo, firstIndex)...)
	c.requireOutput("original\n", "get", claim.JobKey)

	claim, err := opened.Claim(t.Context(), "job/", "running/", time.Hour)
	require.NoError(t, err)
	scheduleJob(t, opened, claim.JobKey)
	require.NoError(t, claim.GetLease().Revoke(t.Context()))
	deletion := commitOperations(t, opened, client.OpDelete(claim.JobKey))
	c.requireFailure(exitNotApplied, "would cancel the job", append(undo, deletion)...)
	endDelay(t, opened, claim.JobKey)
	c.requireFailure(exitNotApplied, "a later write has changed", append(undo, deletion)...)
}
