package client_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestConsumerResumesAfterEveryEventOfATransaction(t *testing.T) {
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	var expected []string
	var lastIndex uint64
	for _, eventCount := range []int{3, 1, 2} {
		var txn client.Txn
		for range eventCount {
			value := fmt.Sprint(len(expected))
			expected = append(expected, value)
			txn.Then = append(txn.Then, client.OpAppend(prefix, []byte(value)), client.OpAppend("other/"+prefix, nil))
		}
		lastIndex = must(c.Txn(ctx, txn)).LogIndex
	}
	var actual, savedCursors []string
	for saved := ""; len(actual) < len(expected); {
		previousCount := len(actual)
		cursor := must(client.ParseCursor(saved))
		for event, err := range c.FollowLogFrom(ctx, client.Prefix(prefix), cursor, client.ThroughIndex(lastIndex)) {
			require.NoError(t, err)
			saved = event.Cursor.String()
			actual, savedCursors = append(actual, string(event.Value)), append(savedCursors, saved)
			break
		}
		require.Len(t, actual, previousCount+1)
	}
	require.Equal(t, expected, actual)
	require.Equal(t, fmt.Sprint(lastIndex+1), savedCursors[len(savedCursors)-1])

	var err error
	for _, err = range c.FollowLogFrom(ctx, client.Prefix(""), must(client.ParseCursor(savedCursors[0]))) {
		break
	}
	require.ErrorIs(t, err, client.ErrInvalidArgument, "other keys have other events before the cursor")
}

func FuzzParseCursor(f *testing.F) {
	for _, text := range []string{"0", "18", "18.2.7", "18.2", "18.0.0", "-1", "1.1.4294967296", "1.2.3.4", "x"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		cursor, err := client.ParseCursor(text)
		if err != nil {
			require.ErrorIs(t, err, client.ErrInvalidArgument)
		} else if text != "" {
			require.Equal(t, text, cursor.String())
		}
	})
}

func TestWatchHasTheWritesBetweenTheCallAndTheIteration(t *testing.T) {
	c, key := openClient(t), newPrefix()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(c.Put(ctx, key, []byte("before the call")))
	events := c.Watch(ctx, client.Key(key))
	must(c.Put(ctx, key, []byte("after the call")))
	var values []string
	for event, err := range events {
		require.NoError(t, err)
		values = append(values, string(event.Value))
		break
	}
	require.Equal(t, []string{"after the call"}, values)
}

func TestValueDoesNotRetainItsResponse(t *testing.T) {
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	puts := []client.Op{client.OpPut(prefix+"large", make([]byte, 100_000)), client.OpPut(prefix+"small", []byte("v"))}
	logIndex := must(c.Txn(ctx, client.Txn{Then: puts})).LogIndex
	var smallValues [][]byte
	var largeValues []weak.Pointer[byte]
	keepSmallValue := func(keyValue client.KeyValue, err error) {
		require.NoError(t, err)
		if len(keyValue.Value) == 1 {
			smallValues = append(smallValues, keyValue.Value)
		} else {
			largeValues = append(largeValues, weak.Make(&keyValue.Value[0]))
		}
	}
	for event, err := range c.FollowLog(ctx, client.Prefix(prefix), logIndex, client.ThroughIndex(logIndex)) {
		keepSmallValue(event.KeyValue, err)
	}
	for keyValue, err := range c.Scan(ctx, client.Prefix(prefix)) {
		keepSmallValue(keyValue, err)
	}
	runtime.GC()
	require.Len(t, largeValues, 2)
	for _, large := range largeValues {
		require.True(t, large.Value() == nil, "the large value is still reachable")
	}
	require.Equal(t, [][]byte{[]byte("v"), []byte("v")}, smallValues)
}
