package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// putManyKeys writes more keys under "dock/" than one delete may remove, and returns their number.
func putManyKeys(c commandLine) int {
	const keyCount, keysPerTxn = 21_000, 100
	config, err := client.LoadConfig(c.configPath)
	require.NoError(c.t, err)
	writer, err := client.New(config)
	require.NoError(c.t, err)
	defer writer.Close()
	for first := 0; first < keyCount; first += keysPerTxn {
		var txn client.Txn
		for number := range keysPerTxn {
			txn.Then = append(txn.Then, client.OpPut(fmt.Sprint("dock/", first+number), nil))
		}
		_, err := writer.Txn(c.t.Context(), txn)
		require.NoError(c.t, err)
	}
	return keyCount
}

func TestStepwiseDeleteChecksItsGuardAtEveryStep(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	putManyKeys(c)
	var guard writeJSON
	c.runJSON(0, &guard, "put", "dock/!", "the first step deletes this guard")
	c.run(exitUnknownOutcome, "del", "--prefix", "dock/", "--guard", fmt.Sprint("dock/!=", guard.LogIndex))
	c.run(0, "get", "dock/9999")
}

func TestStepwiseDeletePrintsTheIndexesThatUndoNeeds(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	keyCount := putManyKeys(c)
	var deleted writeJSON
	c.runJSON(0, &deleted, "del", "--prefix", "dock/")
	c.requireOutput(fmt.Sprintf("reverted %d, skipped 0\n", keyCount), "undo", "--prefix", "dock/",
		"--from-index", fmt.Sprint(deleted.FirstLogIndex), "--through-index", fmt.Sprint(deleted.LogIndex))
}
