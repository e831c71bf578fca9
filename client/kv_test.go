package client_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
)

func listKeys(page client.Page) (keys []string) {
	for _, keyValue := range page.KeyValues {
		keys = append(keys, keyValue.Key)
	}
	return keys
}

func TestPutGetDelete(t *testing.T) {
	c, ctx, key := openClient(t), t.Context(), newPrefix()+"\xff\x00"
	created := must(c.CompareAndSwap(ctx, key, 0, []byte{0, 0xff}))
	modified := must(c.Put(ctx, key, nil))
	require.Equal(t, client.KeyValue{Key: key, CreateIndex: created, ModIndex: modified, Version: 2}, must(c.Get(ctx, key)).KeyValue)
	past := must(c.Get(ctx, key, client.AtIndex(created)))
	require.Equal(t, []byte{0, 0xff}, past.Value)
	require.Equal(t, created, past.LogIndex)

	_, err := c.Delete(ctx, key, client.If(client.ModIndex(key).Equal(created)))
	require.ErrorIs(t, err, client.ErrCompareFailed)
	require.ErrorIs(t, err, client.ErrNotApplied)
	deleted := must(c.Delete(ctx, key))
	require.EqualValues(t, 1, deleted.Count)
	missing, err := c.Get(ctx, key)
	require.ErrorIs(t, err, client.ErrKeyNotFound)
	require.GreaterOrEqual(t, missing.LogIndex, deleted.LogIndex)
}

func TestCompares(t *testing.T) {
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	key, missing := prefix+"k", prefix+"missing"
	index := must(c.Put(ctx, key, []byte("b")))
	check := func(expected bool, compares ...client.Compare) {
		for position, compare := range compares {
			require.Equal(t, expected, must(c.Txn(ctx, client.Txn{If: []client.Compare{compare}})).Succeeded, "compare %d", position)
		}
	}
	check(true, client.Exists(key), client.Missing(missing), client.Empty(client.Prefix(missing)), client.Value(key).Greater([]byte("a")),
		client.CreateIndex(key).Equal(index), client.ModIndex(key).Less(1<<64-1), client.LeaseOf(key).NotEqual(1))
	check(false, client.Missing(key), client.Exists(missing), client.Empty(client.Prefix(prefix)), client.Value(key).Less([]byte("a")),
		client.Value(missing).NotEqual([]byte("a")), client.Version(key).Greater(1))
}

func TestNestedTxnReturnsPreviousVersions(t *testing.T) {
	c, ctx, key := openClient(t), t.Context(), newPrefix()
	must(c.Put(ctx, key, []byte("old")))
	results := make(chan client.TxnResult, 1)
	value := []byte("new")
	c.TxnAsync(ctx, client.Txn{Then: []client.Op{client.OpTxn(client.Txn{Then: []client.Op{client.OpPut(key, value).WithPrevious()}})}},
		func(result client.TxnResult, err error) { results <- must(result, err) })
	clear(value)
	require.Equal(t, "old", string((<-results).Results[0].Txn.Results[0].KeyValues[0].Value))
	require.Equal(t, "new", string(must(c.Get(ctx, key)).Value))
}

func TestScanIsConsistentAcrossPages(t *testing.T) {
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	var keys []string
	for index := range 8 {
		key := fmt.Sprint(prefix, index)
		keys = append(keys, key+strings.Repeat("\xff", 4096-len(key)))
		must(c.Put(ctx, keys[index], bytes.Repeat([]byte{byte(index)}, 400<<10)))
	}
	reversed := slices.Clone(keys)
	slices.Reverse(reversed)
	require.Equal(t, reversed[:7], listKeys(must(c.List(ctx, client.Prefix(prefix), client.Descending(), client.Limit(7)))))
	require.Equal(t, keys[2:5], listKeys(must(c.List(ctx, client.Between(keys[2], keys[5]), client.KeysOnly()))))
	require.Empty(t, must(c.List(ctx, client.Between("", "\x00"))).KeyValues)
	count, _, err := c.Count(ctx, client.Prefix(prefix))
	require.NoError(t, err)
	require.EqualValues(t, 8, count)

	var scanned []string
	for keyValue, err := range c.Scan(ctx, client.Prefix(prefix)) {
		require.NoError(t, err)
		if scanned == nil {
			must(c.DeleteRange(ctx, client.Prefix(prefix)))
			must(c.Put(ctx, prefix+"9", nil))
		}
		require.EqualValues(t, len(scanned), keyValue.Value[0])
		scanned = append(scanned, keyValue.Key)
	}
	require.Equal(t, keys, scanned)
}

func TestErrorsNameTheOutcomeAndTheCause(t *testing.T) {
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	privateKey, keyFile := identity.GeneratePrivateKey(), filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, privateKey.Save(keyFile))
	name := strings.TrimSuffix(prefix, "/")
	must(c.ChangeMembers(ctx, client.MemberChange{Add: []client.Member{{Name: name, Key: privateKey.Public(), Role: client.RoleClient, Read: client.Prefixes{prefix}}}}))
	reader := openClient(t, func(config *client.Config) { config.KeyFile = keyFile })
	first := must(c.Put(ctx, prefix, nil, client.RequestID(prefix)))
	require.Equal(t, first, must(c.Put(ctx, prefix, nil, client.RequestID(prefix))))
	closed := openClient(t)
	require.NoError(t, closed.Close())

	getError := func(_ any, err error) error { return err }
	for _, test := range []struct{ actual, expected error }{
		{getError(c.Put(ctx, "", nil)), client.ErrInvalidArgument},
		{getError(c.Put(ctx, strings.Repeat("k", 4097), nil)), client.ErrTooLarge},
		{getError(c.Put(ctx, prefix, make([]byte, 9<<20))), client.ErrTooLarge},
		{getError(c.Txn(ctx, client.Txn{Then: slices.Repeat([]client.Op{client.OpAppend(prefix, nil)}, 1025)})), client.ErrTooLarge},
		{getError(c.Put(ctx, prefix, nil, client.WithLease(5))), client.ErrLeaseNotFound},
		{getError(c.ChangeMembers(ctx, client.MemberChange{Remove: []string{"absent"}})), client.ErrMembershipRefused},
		{getError(reader.Put(ctx, prefix, nil)), client.ErrPermissionDenied},
		{getError(closed.Put(ctx, prefix, nil)), client.ErrClosed},
	} {
		require.ErrorIs(t, test.actual, test.expected)
		require.ErrorIs(t, test.actual, client.ErrNotApplied)
		require.NotErrorIs(t, test.actual, client.ErrUnknownOutcome)
	}
	must(reader.Get(ctx, prefix))
	require.ErrorIs(t, getError(reader.Get(ctx, "other")), client.ErrPermissionDenied)
	require.ErrorIs(t, getError(c.Get(ctx, prefix, client.AtIndex(1<<40))), client.ErrFutureIndex)
	require.ErrorIs(t, getError(openClient(t, func(config *client.Config) { config.Node = "leaf-1" }).Get(ctx, prefix)), client.ErrNotHeld)
}

func TestFollowLogDeliversEveryKindOfEvent(t *testing.T) {
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	first := must(c.Put(ctx, prefix+"k", []byte("v")))
	must(c.Append(ctx, prefix+"topic", []byte("e")))
	last := must(c.Delete(ctx, prefix+"k")).LogIndex
	for _, startIndex := range []uint64{first, 0} {
		var events []string
		for event, err := range c.FollowLog(ctx, client.Prefix(prefix), startIndex, client.ThroughIndex(last), client.WithPrevious()) {
			require.NoError(t, err)
			events = append(events, fmt.Sprintf("%s %s %s %t", event.Type, event.Key[len(prefix):], event.Value, event.Previous != nil))
		}
		require.Equal(t, []string{"put k v false", "append topic e false", "delete k  true"}, events)
	}
}
