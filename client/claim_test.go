package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// A worker takes jobs in key order. The job of a worker that fails returns to the queue.
func ExampleClient_Claim() {
	ctx := context.Background()
	cluster, err := client.Open(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()
	if _, err := cluster.Put(ctx, "deliveries/1", []byte("dock 3")); err != nil {
		log.Panic(err)
	}

	claim, err := cluster.Claim(ctx, "deliveries/", "delivering/", 30*time.Second)
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("%s is now %s: %s\n", claim.JobKey, claim.Key, claim.Value)
	if err := claim.Complete(ctx, client.OpPut("signatures/1", claim.Value)); err != nil {
		log.Panic(err)
	}
	// Output: deliveries/1 is now delivering/1: dock 3
}

func TestFormerOwnerOfAJobCannotCompleteIt(t *testing.T) {
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	queue, claims := prefix+"job/", prefix+"run/"
	must(c.Put(ctx, queue+"1", []byte("payload")))
	first := must(c.Claim(ctx, queue, claims, longTTL))
	_, err := c.Claim(ctx, queue, claims, longTTL)
	require.ErrorIs(t, err, client.ErrKeyNotFound)
	require.ErrorIs(t, err, client.ErrNotApplied)
	require.NoError(t, first.GetLease().Revoke(ctx))

	lease := must(c.NewLease(ctx, longTTL))
	second := must(lease.Claim(ctx, queue, claims))
	require.Equal(t, "payload", string(second.Value))
	require.ErrorIs(t, first.Complete(ctx, client.OpPut(prefix+"first", nil)), client.ErrCompareFailed)
	require.NoError(t, second.Complete(ctx))
	require.NoError(t, lease.Err())
	require.NoError(t, lease.Revoke(ctx))
	require.Empty(t, must(c.List(ctx, client.Prefix(prefix))).KeyValues)
}

func TestRepeatedClaimReturnsTheSameJob(t *testing.T) {
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	must(c.Put(ctx, prefix+"job/1", nil))
	must(c.Put(ctx, prefix+"job/2", nil))
	claimJob := func() *client.Claim {
		return must(c.Claim(ctx, prefix+"job/", prefix+"run/", longTTL, client.RequestID(prefix)))
	}
	first, repeated := claimJob(), claimJob()
	require.Equal(t, first.KeyValue, repeated.KeyValue)
	require.True(t, repeated.IsReplay)
	require.NoError(t, repeated.GetLease().Err())
	require.NoError(t, first.GetLease().Revoke(ctx))
	require.ErrorIs(t, claimJob().GetLease().Err(), client.ErrLeaseNotFound)
}

func TestClaimSkipsAJobWhoseClaimedKeyIsTooLong(t *testing.T) {
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	queue, claims := prefix+"job/", prefix+"running/"
	must(c.Put(ctx, queue+strings.Repeat("a", 4096-len(queue)), nil))
	must(c.Put(ctx, queue+"b", nil))
	claim, err := c.Claim(ctx, queue, claims, longTTL)
	require.NoError(t, err)
	require.Equal(t, queue+"b", claim.JobKey)

	_, err = c.Claim(ctx, queue, claims, longTTL)
	require.ErrorIs(t, err, client.ErrTooLarge)
	require.ErrorContains(t, err, queue+"aaa")
}
