package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestUndoRemovesOnlyTheJobsThatTheSelectionHasScheduled(t *testing.T) {
	c, opened := startWithShortHistory(t)
	schedule := func(key string) uint64 {
		result, err := opened.PutDelayed(t.Context(), key, []byte("original"), time.Hour)
		require.NoError(t, err)
		return result.LogIndex
	}
	schedule("job/3-earlier")
	schedule("job/4-corrected")
	firstIndex := schedule("job/1-completed")
	schedule("job/2-queued")
	commitOperations(t, opened, client.OpPut("peerlog-delayed/job/4-corrected", []byte("wrong")))
	delayed, err := opened.List(t.Context(), client.Prefix("peerlog-delayed/"))
	require.NoError(t, err)
	for _, holder := range delayed.KeyValues {
		require.NoError(t, opened.RevokeLease(t.Context(), holder.Lease)) // like the end of the delay
	}
	claim, err := opened.Claim(t.Context(), "job/", "running/", time.Hour)
	require.NoError(t, err)
	require.NoError(t, claim.Complete(t.Context()))

	c.run(0, "undo", "--prefix", "job/", "--from-index", fmt.Sprint(firstIndex))
	c.requireOutput("job/3-earlier\njob/4-corrected\n", "get", "--prefix", "job/", "--keys-only")
	corrected, err := opened.Get(t.Context(), "job/4-corrected")
	require.NoError(t, err)
	require.Equal(t, "original", string(corrected.Value))

	schedule("job/5")
	deletion := commitOperations(t, opened, client.OpDelete("peerlog-delayed/job/5"))
	c.requireFailure(exitNotApplied, "schedule it again", "undo", "peerlog-delayed/job/5", "--index", deletion)
}

func TestUndoOfAScheduleRestoresTheClaimedJobThatItHasReplaced(t *testing.T) {
	c, opened := startWithShortHistory(t)
	commitOperations(t, opened, client.OpPut("job/1", []byte("good")))
	claim, err := opened.Claim(t.Context(), "job/", "running/", time.Hour)
	require.NoError(t, err)
	mistake, err := opened.PutDelayed(t.Context(), "job/1", []byte("bad"), time.Hour)
	require.NoError(t, err)
	require.NoError(t, claim.GetLease().Revoke(t.Context()))
	holder, err := opened.Get(t.Context(), "peerlog-delayed/job/1")
	require.NoError(t, err)
	require.NoError(t, opened.RevokeLease(t.Context(), holder.Lease)) // like the end of the delay

	c.run(exitNotApplied, "undo", "--prefix", "job/", "--index", fmt.Sprint(mistake.LogIndex))
	c.requireOutput("bad\n", "get", "job/1")
	c.run(0, "undo", "--prefix", "job/", "--from-index", fmt.Sprint(mistake.LogIndex))
	c.requireOutput("good\n", "get", "job/1")
}
