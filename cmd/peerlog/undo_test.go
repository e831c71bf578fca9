package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/undo"
)

// startWithShortHistory returns a cluster whose past reads cannot serve an undo.
func startWithShortHistory(t *testing.T) (commandLine, *client.Client) {
	configure := func(_ *membership.Member, config *node.Config) {
		config.HistoryChanges, config.RetentionBytes = 2, 16<<20
	}
	c := startCommandLine(t, devcluster.Options{Voters: 1, ConfigureNode: configure})
	opened, err := client.Open(c.configPath)
	require.NoError(t, err)
	t.Cleanup(func() { opened.Close() })
	return c, opened
}

func commitOperations(t *testing.T, opened *client.Client, operations ...client.Op) (logIndex string) {
	t.Helper()
	result, err := opened.Txn(t.Context(), client.Txn{Then: operations})
	require.NoError(t, err)
	for range 4 { // moves the write out of the history window
		_, err := opened.Put(t.Context(), "other", nil)
		require.NoError(t, err)
	}
	return fmt.Sprint(result.LogIndex)
}

func listValues(t *testing.T, opened *client.Client) map[string]string {
	page, err := opened.List(t.Context(), client.Prefix("job/"))
	require.NoError(t, err)
	values := map[string]string{}
	for _, keyValue := range page.KeyValues {
		values[keyValue.Key] = fmt.Sprint(string(keyValue.Value), " ", keyValue.Lease)
	}
	return values
}

func TestUndoRevertsOnlyTheSelectedWrites(t *testing.T) {
	c, opened := startWithShortHistory(t)
	live, err := opened.GrantLease(t.Context(), time.Hour)
	require.NoError(t, err)
	ended, err := opened.GrantLease(t.Context(), time.Hour)
	require.NoError(t, err)
	for _, value := range []string{"replaced", "expected"} {
		var puts []client.Op
		for number := range 700 {
			puts = append(puts, client.OpPut(fmt.Sprint("job/", number), []byte(fmt.Sprint(value, number))))
		}
		commitOperations(t, opened, append(puts, client.OpPut("job/live", nil).WithLease(live.ID))...)
	}
	expected := listValues(t, opened)
	commitOperations(t, opened, client.OpPut("job/ended", nil).WithLease(ended.ID))
	mistake := commitOperations(t, opened, client.OpDeleteRange(client.Prefix("job/")))
	require.NoError(t, opened.RevokeLease(t.Context(), ended.ID))
	commitOperations(t, opened, client.OpPut("job/7", []byte("later")), client.OpPut("job/new", []byte("later")))
	afterMistake := listValues(t, opened)

	undo := []string{"undo", "--prefix", "job/", "--index", mistake}
	c.requireFailure(exitNotApplied, `a later write has changed key "job/7"`, undo...)
	stdout, _ := c.run(0, append(undo, "--dry-run", "--skip-changed")...)
	for _, line := range []string{
		"put\tjob/0\n", "changed-later\tjob/7\n", "lease-bound\tjob/ended\n", "lease-bound\tjob/live\n",
	} {
		require.Contains(t, stdout, line)
	}
	require.Equal(t, afterMistake, listValues(t, opened))
	c.requireFailure(exitNotApplied, "may be a lock or a claim", "undo", "job/live", "--index", mistake)
	c.requireOutput("reverted 699, skipped 3\n", append(undo, "--skip-changed")...)
	delete(expected, "job/live")
	expected["job/7"], expected["job/new"] = afterMistake["job/7"], afterMistake["job/new"]
	require.Equal(t, expected, listValues(t, opened))

	commitOperations(t, opened, client.OpPut("job/live", nil).WithLease(live.ID))
	expected = listValues(t, opened)
	overwrite := commitOperations(t, opened, client.OpPut("job/live", []byte("wrong")))
	c.requireOutput("reverted 1, skipped 0\n", "undo", "job/live", "--index", overwrite)
	require.Equal(t, expected, listValues(t, opened))

	time.Sleep(2 * time.Millisecond) // the resolution of the log's times
	start := time.Now()
	commitOperations(t, opened, client.OpPut("job/1", nil), client.OpPut("job/added", nil), client.OpPut("job/brief", nil))
	commitOperations(t, opened, client.OpDelete("job/1"), client.OpDelete("job/brief"))
	c.requireOutput("reverted 2, skipped 0\n", "undo", "--prefix", "job/", "--since", start.Format(time.RFC3339Nano))
	require.Equal(t, expected, listValues(t, opened))
	c.requireFailure(exitNotApplied, "above the current index", "undo", "job/1", "--index", "99999")
	c.requireFailure(exitUsage, "log indexes start at 1", "undo", "job/1", "--index", "0")
}

func writeUntilCompacted(t *testing.T, opened *client.Client, index uint64) {
	values, value := rand.NewChaCha8([32]byte{}), make([]byte, 1<<20)
	for isCompacted := false; !isCompacted; {
		_, _ = values.Read(value)
		logIndex, err := opened.Put(t.Context(), "other", value)
		require.NoError(t, err)
		require.Less(t, logIndex, uint64(1000), "the log is not compacted")
		events := opened.Watch(t.Context(), client.Key("job/1"), client.FromIndex(index), client.ThroughIndex(index))
		for _, err := range events {
			isCompacted = errors.Is(err, client.ErrCompacted)
		}
	}
}

func TestUndoNeedsABackupForAValueOlderThanTheLog(t *testing.T) {
	c, opened := startWithShortHistory(t)
	commitOperations(t, opened, client.OpPut("job/1", []byte("old")))
	expected := listValues(t, opened)
	writeUntilCompacted(t, opened, 2)
	path := filepath.Join(t.TempDir(), "before.backup")
	c.run(0, "backup", path)
	undo := []string{"undo", "job/1", "--index", commitOperations(t, opened, client.OpDelete("job/1"))}
	c.requireFailure(exitNotApplied, `the earlier value of key "job/1" is older than the log`, undo...)
	c.requireOutput("reverted 1, skipped 0\n", append(undo, "--backup", path)...)
	creation := commitOperations(t, opened, client.OpPut("job/2", nil))
	c.requireOutput("reverted 1, skipped 0\n", "undo", "job/2", "--index", creation, "--node", "voter-1")
	require.Equal(t, expected, listValues(t, opened))
}

func TestUndoKeepsClaimedJobs(t *testing.T) {
	c, opened := startWithShortHistory(t)
	commitOperations(t, opened, client.OpPut("job/1", []byte("first")), client.OpPut("job/2", []byte("second")))
	expected := listValues(t, opened)
	lease, err := opened.NewLease(t.Context(), time.Hour)
	require.NoError(t, err)
	for range 2 {
		_, err = lease.Claim(t.Context(), "job/", "running/")
		require.NoError(t, err)
	}
	mistake := commitOperations(t, opened, client.OpPut("running/1", []byte("wrong")))
	c.requireOutput("reverted 1, skipped 0\n", "undo", "running/1", "--index", mistake)
	require.NoError(t, lease.Revoke(t.Context()))
	require.Equal(t, expected, listValues(t, opened), "a put with no lease keeps the claim")

	commitOperations(t, opened, client.OpDelete("job/2"), client.OpPut("job/3", nil))
	c.requireOutput("reverted 2, skipped 0\n", "undo", "--prefix", "job/", "--from-index", mistake)
	require.Equal(t, expected, listValues(t, opened))
}

// claimJob enqueues the key job/1 and claims it as running/1.
func claimJob(t *testing.T, opened *client.Client) *client.Claim {
	commitOperations(t, opened, client.OpPut("job/1", []byte("work")))
	claim, err := opened.Claim(t.Context(), "job/", "running/", time.Hour)
	require.NoError(t, err)
	return claim
}

var queuedJob = map[string]string{"job/1": fmt.Sprint("work ", client.LeaseID(0))}

func TestUndoRefusesADeletedClaimWhoseLeaseHasEnded(t *testing.T) {
	c, opened := startWithShortHistory(t)
	claim := claimJob(t, opened)
	mistake, claimIndex := commitOperations(t, opened, client.OpDelete(claim.Key)), fmt.Sprint(claim.CreateIndex)
	require.NoError(t, claim.GetLease().Revoke(t.Context()))
	c.requireFailure(exitNotApplied, "undo the job's key with --index "+claimIndex, "undo", claim.Key, "--index", mistake)
	c.requireOutput("reverted 1, skipped 0\n", "undo", claim.JobKey, "--index", claimIndex)
	require.Equal(t, queuedJob, listValues(t, opened))
}

func TestUndoPutsBackNoJobThatALiveClaimHolds(t *testing.T) {
	c, opened := startWithShortHistory(t)
	claim := claimJob(t, opened)
	claimIndex := fmt.Sprint(claim.CreateIndex)
	c.requireFailure(exitNotApplied, "a live claim holds the job", "undo", claim.JobKey, "--index", claimIndex)
	c.requireOutput("reverted 0, skipped 2\n", "undo", "--prefix", "", "--from-index", claimIndex, "--skip-changed")
	require.NotContains(t, listValues(t, opened), claim.JobKey)
}

func TestUndoDeletesNoLiveClaim(t *testing.T) {
	c, opened := startWithShortHistory(t)
	claim := claimJob(t, opened)
	claimIndex := fmt.Sprint(claim.CreateIndex)
	c.requireFailure(exitNotApplied, "may be a lock or a claim", "undo", claim.Key, "--index", claimIndex)

	other, err := opened.NewLease(t.Context(), time.Hour)
	require.NoError(t, err)
	move := commitOperations(t, opened, client.OpPut(claim.Key, nil).WithLease(other.ID()))
	require.NoError(t, claim.GetLease().Revoke(t.Context()))
	c.requireOutput("reverted 0, skipped 1\n", "undo", claim.Key, "--index", move, "--skip-changed")

	require.NoError(t, other.Revoke(t.Context()))
	c.requireOutput("lease-ended\trunning/1\n", "undo", claim.Key, "--from-index", move, "--dry-run")
	c.requireOutput("reverted 0, skipped 1\n", "undo", claim.Key, "--from-index", move)
	require.Equal(t, queuedJob, listValues(t, opened))
}

func TestUndoOfAPutRestoresTheJobThatItSuperseded(t *testing.T) {
	c, opened := startWithShortHistory(t)
	directory := t.TempDir()
	c.run(0, "member", "add", "operator", "--role=client", "--dir", directory,
		"--read=job/", "--read=running/", "--write=job/")
	operator := "--config=" + filepath.Join(directory, "operator", node.ClientConfigName)
	putWrongValue := func() string { return commitOperations(t, opened, client.OpPut("job/1", []byte("wrong"))) }
	undo := func(index string) {
		c.requireOutput("reverted 1, skipped 0\n", "undo", operator, "job/1", "--index", index)
	}

	claim := claimJob(t, opened)
	undo(putWrongValue())
	require.Empty(t, listValues(t, opened), "the claim is live")
	require.NoError(t, claim.GetLease().Revoke(t.Context()))
	require.Equal(t, queuedJob, listValues(t, opened))

	claim = claimJob(t, opened)
	mistake := putWrongValue()
	require.NoError(t, claim.GetLease().Revoke(t.Context()))
	undo(mistake)
	require.Equal(t, queuedJob, listValues(t, opened))

	claim = claimJob(t, opened)
	mistake = putWrongValue()
	require.NoError(t, claim.Complete(t.Context()))
	undo(mistake)
	require.Empty(t, listValues(t, opened), "the job is complete")
}

func TestUndoRefusesAKeyWhoseClaimMayBeUnreadable(t *testing.T) {
	c, opened := startWithShortHistory(t)
	directory := t.TempDir()
	c.run(0, "member", "add", "producer", "--role=client", "--dir", directory, "--read=job/", "--write=job/")
	producer := "--config=" + filepath.Join(directory, "producer", node.ClientConfigName)
	claim := claimJob(t, opened)
	mistake := commitOperations(t, opened, client.OpPut(claim.JobKey, []byte("wrong")))
	require.NoError(t, claim.GetLease().Revoke(t.Context()))
	undo := []string{"undo", claim.JobKey, "--index", mistake}
	c.requireFailure(exitNotApplied, "outside your read prefixes", append(undo, producer)...)
	c.requireOutput("claim-unknown\tjob/1\n", append(undo, producer, "--skip-changed", "--dry-run")...)
	c.requireOutput("reverted 0, skipped 1\n", append(undo, producer, "--skip-changed")...)
	c.requireOutput("reverted 1, skipped 0\n", undo...)
	require.Equal(t, queuedJob, listValues(t, opened))

	commitOperations(t, opened, client.OpPut("job/2", nil))
	c.run(0, "del", producer, "job/2")
	mistake = commitOperations(t, opened, client.OpPut("job/2", nil))
	c.requireOutput("reverted 1, skipped 0\n", "undo", producer, "job/2", "--index", mistake)
}

func TestUndoRevivesNoCancelledJob(t *testing.T) {
	c, opened := startWithShortHistory(t)
	for _, isClaimLive := range []bool{true, false} {
		claim := claimJob(t, opened)
		commitOperations(t, opened, client.OpPut(claim.JobKey, []byte("replacement")))
		commitOperations(t, opened, client.OpDelete(claim.JobKey))
		undo := []string{"undo", claim.JobKey, "--index", commitOperations(t, opened, client.OpPut(claim.JobKey, nil))}
		if isClaimLive {
			c.requireOutput("reverted 1, skipped 0\n", undo...)
			require.NoError(t, claim.GetLease().Revoke(t.Context()))
		} else {
			require.NoError(t, claim.GetLease().Revoke(t.Context()))
			c.requireOutput("reverted 1, skipped 0\n", undo...)
		}
		require.Empty(t, listValues(t, opened))
	}
}

func TestJobReturnsAfterTheUndoOfAPutDuringItsClaim(t *testing.T) {
	c, opened := startWithShortHistory(t)
	for _, isDeleted := range []bool{false, true} {
		claim := claimJob(t, opened)
		mistake := commitOperations(t, opened, client.OpPut(claim.JobKey, []byte("wrong")))
		if isDeleted {
			commitOperations(t, opened, client.OpDelete(claim.JobKey))
		}
		c.requireOutput("reverted 1, skipped 0\n", "undo", claim.JobKey, "--from-index", mistake)
		require.NoError(t, claim.GetLease().Revoke(t.Context()))
		require.Equal(t, queuedJob, listValues(t, opened))
	}
}

func TestUndoFailsIfAClaimEndsAfterThePlan(t *testing.T) {
	_, opened := startWithShortHistory(t)
	claim := claimJob(t, opened)
	mistake, err := opened.Put(t.Context(), claim.JobKey, []byte("wrong"))
	require.NoError(t, err)
	selection := undo.Selection{Keys: client.Key(claim.JobKey), FirstIndex: mistake, ReadablePrefixes: []string{""}}
	plan, err := undo.NewPlan(t.Context(), opened, selection)
	require.NoError(t, err)
	require.NoError(t, claim.GetLease().Revoke(t.Context()))
	_, err = undo.Apply(t.Context(), opened, plan.ListSteps())
	require.ErrorIs(t, err, client.ErrCompareFailed)
}

func TestUndoFailsOnALeafThatMayLackAClaim(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 1})
	c.run(0, "put", "truck/1/job/1", "work")
	c.run(0, "claim", "truck/1/job/", "truck/1/running/", "--ttl", "1h")
	var wrong struct {
		LogIndex uint64 `json:"log_index"`
	}
	c.runJSON(0, &wrong, "put", "truck/1/job/1", "wrong")
	c.run(0, "wait", "leaf-1")

	c.requireFailure(exitNotApplied, "may have claimed a job",
		"undo", "truck/1/job/1", "--index", fmt.Sprint(wrong.LogIndex), "--node", "leaf-1")
	c.requireOutput("wrong\n", "get", "truck/1/job/1")
}

func TestUndoTakesNoOtherTransactionForAClaim(t *testing.T) {
	c, opened := startWithShortHistory(t)
	for _, shape := range []string{"other value", "put first", "that of a claim"} {
		commitOperations(t, opened, client.OpPut("job/1", []byte("work")))
		// The revocation of a lease with a claim has the same writer as an expiry.
		commitOperations(t, opened, client.OpPut("queue/1", nil))
		claim, err := opened.Claim(t.Context(), "queue/", "running/", time.Hour)
		require.NoError(t, err)
		deletion := client.OpDelete("job/1")
		move := client.OpPut("owner/1", []byte("work")).WithLease(claim.Lease)
		switch shape {
		case "other value":
			commitOperations(t, opened, deletion, client.OpPut("owner/1", []byte("truck-7")).WithLease(claim.Lease))
		case "put first":
			commitOperations(t, opened, move, deletion)
		default:
			commitOperations(t, opened, deletion, move)
		}
		mistake := commitOperations(t, opened, client.OpPut("job/1", []byte("wrong")))
		require.NoError(t, claim.GetLease().Revoke(t.Context()))
		c.requireOutput("reverted 1, skipped 0\n", "undo", "job/1", "--index", mistake)
		require.Empty(t, listValues(t, opened))
	}
}

func TestUndoRefusesAPutThatALiveClaimHolds(t *testing.T) {
	c, opened := startWithShortHistory(t)
	for _, isPutAgain := range []bool{false, true} {
		startIndex := commitOperations(t, opened, client.OpPut("other", nil))
		claim := claimJob(t, opened)
		if isPutAgain {
			commitOperations(t, opened, client.OpPut(claim.JobKey, nil))
		}
		arguments := []string{"undo", claim.JobKey, "--from-index", startIndex}
		c.requireFailure(exitNotApplied, "may return as a job", arguments...)
		c.requireOutput("reverted 0, skipped 1\n", append(arguments, "--skip-changed")...)
		require.NoError(t, claim.GetLease().Revoke(t.Context()))
		c.requireFailure(exitNotApplied, "a later write",
			append(arguments, "--through-index", fmt.Sprint(claim.CreateIndex))...)
		c.requireOutput("reverted 1, skipped 0\n", arguments...)
		require.Empty(t, listValues(t, opened))
	}
}

func TestUndoLosesNoJobWhoseClaimHasLeftTheLog(t *testing.T) {
	c, opened := startWithShortHistory(t)
	directory := t.TempDir()
	c.run(0, "member", "add", "producer", "--role=client", "--dir", directory, "--read=job/", "--write=job/")
	producer := "--config=" + filepath.Join(directory, "producer", node.ClientConfigName)
	liveClaim := claimJob(t, opened)
	commitOperations(t, opened, client.OpPut("job/2", []byte("work")))
	endedClaim, err := opened.Claim(t.Context(), "job/", "running/", time.Hour)
	require.NoError(t, err)
	writeUntilCompacted(t, opened, endedClaim.CreateIndex)

	// The end of a claim that is in the log refuses no other key.
	commitOperations(t, opened, client.OpPut("job/3", nil))
	recentClaim, err := opened.Claim(t.Context(), "job/", "running/", time.Hour)
	require.NoError(t, err)
	mistake := commitOperations(t, opened, client.OpPut("job/4", nil))
	require.NoError(t, recentClaim.GetLease().Revoke(t.Context()))
	c.requireOutput("reverted 1, skipped 0\n", "undo", "job/4", "--index", mistake)

	// A put that has superseded no job needs no grant for every key.
	latestIndex, err := opened.Put(t.Context(), "job/5", nil)
	require.NoError(t, err)
	c.requireOutput("reverted 1, skipped 0\n", "undo", "job/5", "--index", fmt.Sprint(latestIndex), producer)

	mistake = commitOperations(t, opened, client.OpPut(liveClaim.JobKey, nil))
	commitOperations(t, opened, client.OpDelete(liveClaim.JobKey), client.OpDelete(recentClaim.JobKey))
	c.requireOutput("reverted 1, skipped 0\n", "undo", liveClaim.JobKey, "--from-index", mistake)
	require.NoError(t, liveClaim.GetLease().Revoke(t.Context()))
	require.Equal(t, queuedJob, listValues(t, opened))

	putIndex, err := opened.Put(t.Context(), "job/2", nil)
	require.NoError(t, err)
	selection := undo.Selection{Keys: client.Key("job/2"), FirstIndex: putIndex, ReadablePrefixes: []string{""}}
	plan, err := undo.NewPlan(t.Context(), opened, selection)
	require.NoError(t, err)
	require.NoError(t, endedClaim.GetLease().Revoke(t.Context()))
	_, err = undo.Apply(t.Context(), opened, plan.ListSteps())
	require.ErrorIs(t, err, client.ErrCompareFailed)
	arguments := []string{"undo", "job/2", "--index", fmt.Sprint(putIndex)}
	c.requireFailure(exitNotApplied, "whose claim has left the log", arguments...)
	c.requireFailure(exitNotApplied, "whose claim has left the log", append(arguments, producer)...)
}

func TestUndoRefusesAJobWhoseClaimWasReplaced(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted=", isCompacted), func(t *testing.T) {
			c, opened := startWithShortHistory(t)
			firstClaim := claimJob(t, opened)
			if isCompacted {
				writeUntilCompacted(t, opened, firstClaim.CreateIndex)
			}
			putIndex := commitOperations(t, opened, client.OpPut(firstClaim.JobKey, nil))
			secondClaim, err := opened.Claim(t.Context(), "job/", "second/", time.Hour)
			require.NoError(t, err)
			commitOperations(t, opened, client.OpDelete(secondClaim.Key))

			arguments := []string{"undo", firstClaim.JobKey, "--from-index", putIndex}
			c.requireFailure(exitNotApplied, "the job of an earlier claim cannot return", arguments...)
			if !isCompacted {
				require.NoError(t, firstClaim.GetLease().Revoke(t.Context()))
				c.requireOutput("reverted 1, skipped 0\n", arguments...)
				require.Equal(t, queuedJob, listValues(t, opened))
			}
		})
	}
}

func TestUndoRestoresAValueAtTheRequestLimit(t *testing.T) {
	c, opened := startWithShortHistory(t)
	const key = "job/large"
	value := make([]byte, protocol.DefaultMaxRequestBytes-len(key))
	commitOperations(t, opened, client.OpPut(key, value))
	logIndex := commitOperations(t, opened, client.OpPut(key, nil))
	c.run(0, "undo", key, "--index", logIndex)
	restored, err := opened.Get(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, len(value), len(restored.Value))

	marker := client.Version(key).Less(protocol.EncodeUndoBound(2))
	oversized := client.Txn{If: []client.Compare{marker}, Then: []client.Op{client.OpPut(key, append(value, 0))}}
	_, err = opened.Txn(t.Context(), oversized)
	require.ErrorIs(t, err, client.ErrTooLarge)
}

func TestUndoSplitsAWriteAboveALowRequestLimit(t *testing.T) {
	configure := func(_ *membership.Member, config *node.Config) { config.MaxRequestBytes = 64 << 10 }
	c := startCommandLine(t, devcluster.Options{Voters: 1, ConfigureNode: configure})
	opened, err := client.Open(c.configPath)
	require.NoError(t, err)
	defer opened.Close()
	const keyCount = 11
	for index := range keyCount {
		_, err := opened.Put(t.Context(), fmt.Sprint("job/", index), make([]byte, 20<<10))
		require.NoError(t, err)
	}
	const smallKeyCount = 100
	var smallPuts client.Txn
	for index := range smallKeyCount {
		smallPuts.Then = append(smallPuts.Then, client.OpPut(fmt.Sprint("job/small/", index), nil))
	}
	_, err = opened.Txn(t.Context(), smallPuts)
	require.NoError(t, err)
	var deletion struct {
		LogIndex uint64 `json:"log_index"`
	}
	output, _ := c.run(0, "del", "--prefix", "job/", "--json")
	require.NoError(t, json.Unmarshal([]byte(output), &deletion))
	c.run(0, "undo", "--prefix", "job/", "--index", fmt.Sprint(deletion.LogIndex))
	count, logIndex, err := opened.Count(t.Context(), client.Prefix("job/"))
	require.NoError(t, err)
	require.EqualValues(t, keyCount+smallKeyCount, count)
	require.Less(t, logIndex-deletion.LogIndex, uint64(20), "the writes must grow again for the small keys")
}

func TestUndoRewindsAConsumerOnlyByItsName(t *testing.T) {
	c, opened := startWithShortHistory(t)
	firstIndex := commitOperations(t, opened, client.OpAppend("done/1", []byte("delivery")))
	billDeliveries := func() (invoiceCount int) {
		endIndex, err := opened.GetLogIndex(t.Context())
		require.NoError(t, err)
		require.NoError(t, opened.ConsumeLog(t.Context(), "cursor", client.Prefix("done/"),
			func(client.Event) ([]client.Op, error) {
				invoiceCount++
				return []client.Op{client.OpAppend("invoice", nil), client.OpPut("job/total", []byte("1"))}, nil
			}, client.ThroughIndex(endIndex)))
		return invoiceCount
	}
	require.Equal(t, 1, billDeliveries())

	arguments := []string{"undo", "--prefix", "", "--from-index", firstIndex}
	c.requireOutput("cursor\tcursor\ndelete\tjob/total\ndelete\tother\n", append(arguments, "--dry-run")...)
	stdout, stderr := c.run(0, arguments...)
	require.Equal(t, "reverted 2, skipped 1\n", stdout)
	require.Contains(t, stderr, `key "cursor" is a consumer's cursor`)
	require.Zero(t, billDeliveries())

	c.requireOutput("reverted 1, skipped 0\n", "undo", "cursor", "--from-index", firstIndex)
	require.Equal(t, 1, billDeliveries())
}

func TestUndoSeesThePurposesOfALeafsKeys(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 1})
	c.run(0, "wait", "leaf-1")
	c.run(0, "put", "truck/1/route", "old")
	c.run(0, "del", "truck/1/route") // without its purpose, this could be a claim
	var wrong struct {
		LogIndex uint64 `json:"log_index"`
	}
	c.runJSON(0, &wrong, "put", "truck/1/route", "wrong")
	c.requireOutput("reverted 1, skipped 0\n",
		"undo", "truck/1/route", "--index", fmt.Sprint(wrong.LogIndex), "--node", "leaf-1")
}
