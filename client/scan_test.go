package client_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// putPages writes about 20 pages under prefix. The later values are larger, so their subranges have several pages.
func putPages(t *testing.T, c *client.Client, prefix string) {
	for index := range 200 {
		value := bytes.Repeat([]byte{byte(index)}, (60+150*(index/150))<<10)
		must(c.Put(t.Context(), fmt.Sprintf("%s%03d", prefix, index), value))
	}
}

func TestPrefetchDoesNotChangeTheResult(t *testing.T) {
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	putPages(t, c, prefix)
	keys := client.Between(prefix+"001", prefix+"199")
	for _, option := range []client.ReadOption{client.Descending(), client.Limit(77), client.KeysOnly(), client.Local()} {
		expected, actual := must(c.List(ctx, keys, option)), must(c.List(ctx, keys, option, client.Prefetch()))
		require.Equal(t, listKeys(expected), listKeys(actual))
	}

	expected := must(c.List(ctx, keys)).KeyValues
	for keyValue, err := range c.Scan(ctx, keys, client.Prefetch()) {
		require.NoError(t, err)
		if keyValue.Key == prefix+"001" {
			must(c.DeleteRange(ctx, client.Prefix(prefix)))
			must(c.Put(ctx, prefix+"197+", nil))
		}
		require.Equal(t, expected[0].Key, keyValue.Key)
		require.True(t, bytes.Equal(expected[0].Value, keyValue.Value), keyValue.Key)
		expected = expected[1:]
	}
	require.Empty(t, len(expected))
}

func TestPrefetchEndsWithItsCaller(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	putPages(t, c, prefix)
	for _, err := range c.ScanPages(t.Context(), client.Prefix(prefix), client.Prefetch()) {
		require.NoError(t, err)
		break
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lastErr error
	for _, err := range c.ScanPages(ctx, client.Prefix(prefix), client.Prefetch()) {
		require.NoError(t, lastErr, "an error must end the scan")
		lastErr = err
		cancel()
	}
	require.ErrorIs(t, lastErr, context.Canceled, "a part of the range must not pass for all of it")
	must(c.DeleteRange(t.Context(), client.Prefix(prefix)))
}
