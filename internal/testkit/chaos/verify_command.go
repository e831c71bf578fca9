package chaos

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// expectVerifyResults runs `peerlog verify`. Every replica must match, except those named in exceptions.
func expectVerifyResults(r *Run, expectedExitCode int, exceptions map[string]string) {
	type nodeResult struct{ Name, Result string }
	var report struct{ Nodes []nodeResult }
	r.runJSONCommand(expectedExitCode, &report, "verify", "--retry-timeout", "2s")
	for _, n := range r.GetReplicas() {
		expected := nodeResult{n.Name, "match"}
		if result, isException := exceptions[n.Name]; isException {
			expected.Result = result
		}
		if !slices.Contains(report.Nodes, expected) {
			r.Failf("verify", "verify reported %v, expected it to include %v", report.Nodes, expected)
		}
	}
}

func checkVerifyUnderLoad(r *Run) {
	expectVerifyResults(r, 0, nil)
	leaf := r.Cluster.FindByName("leaf-1")
	r.KillNodes(leaf)
	expectVerifyResults(r, exitUnknownOutcome, map[string]string{leaf.Name: "unknown"})
	r.StartNodes(leaf)
	r.WaitForCatchUp(leaf)
}

// checkVerifyFindsMismatch gives a stopped follower the log of another, with one value changed.
func checkVerifyFindsMismatch(r *Run) {
	const key = "diverged"
	diverged, source := r.Cluster.FindByName("follower-1"), r.Cluster.FindByName("follower-2")
	r.WaitForCatchUp(diverged)
	r.KillNodes(diverged)
	_, err := r.Admin.Put(r.Context, key, []byte("original"))
	r.Must(err)
	r.WaitForCatchUp(Exclude(r.GetReplicas(), diverged)...)
	r.KillNodes(source)

	openLog := func(n *Node) *wal.Log {
		log, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(n.DataDirectory, "replica", "log")})
		r.Must(err)
		return log
	}
	divergedLog, sourceLog := openLog(diverged), openLog(source)
	lastIndex, _ := divergedLog.Last()
	entries, err := sourceLog.Read(lastIndex+1, sourceLog.HardState().Commit, 1<<20)
	r.Must(err)
	for index, entry := range entries {
		if len(entry.Data) == 0 {
			continue
		}
		batch, err := record.Decode(entry.Data)
		r.Must(err)
		for position, change := range batch.Changes {
			if bytes.Equal(change.Key, []byte(key)) {
				batch.Changes[position].Value = []byte("Original")
				entries[index].Data = batch.Encode()
			}
		}
	}
	r.Must(errors.Join(divergedLog.Append(entries, sourceLog.HardState()), divergedLog.Sync(), divergedLog.Close(), sourceLog.Close()))

	r.StartNodes(diverged, source)
	r.WaitForCatchUp(diverged, source)
	expectVerifyResults(r, exitMismatch, map[string]string{diverged.Name: "mismatch"})
	r.EraseDisk(diverged)
	r.StartNodes(diverged)
	r.WaitForCatchUp(r.GetReplicas()...)
}
