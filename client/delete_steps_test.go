package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestDeleteInStepsReportsOneOutcome(t *testing.T) {
	const batchCount, batchKeys = 5, 1000 // more than one step
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	closed := openClient(t)
	require.NoError(t, closed.Close())
	_, err := closed.DeleteInSteps(ctx, client.Prefix(prefix))
	require.ErrorIs(t, err, client.ErrNotApplied)
	require.ErrorIs(t, err, client.ErrClosed)

	for batch := range batchCount {
		var puts client.Txn
		for number := range batchKeys {
			puts.Then = append(puts.Then, client.OpPut(fmt.Sprintf("%s%d/%d", prefix, batch, number), nil))
		}
		must(c.Txn(ctx, puts))
	}
	// The first step deletes the key of the guard.
	first := must(c.Get(ctx, prefix+"0/0"))
	deleted, err := c.DeleteInSteps(ctx, client.Prefix(prefix), client.ModIndex(first.Key).Equal(first.ModIndex))
	require.Positive(t, deleted.Count)
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	require.NotErrorIs(t, err, client.ErrCompareFailed, "a refusal as the cause implies that nothing applied")
	require.NotErrorIs(t, err, client.ErrNotApplied)
	must(c.DeleteInSteps(ctx, client.Prefix(prefix)))
}
