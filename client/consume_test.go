package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestConsumerAppliesEachEventOnceThroughRestarts(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	var expected []string
	var lastIndex uint64
	for transaction := range 3 {
		var operations []client.Op
		for number := range 3 {
			value := fmt.Sprint(transaction, ".", number)
			operations = append(operations, client.OpAppend(prefix+"in", []byte(value)))
			expected = append(expected, value)
		}
		lastIndex = must(c.Txn(t.Context(), client.Txn{Then: operations})).LogIndex
	}
	errCrash, callCount := errors.New("crash"), 0
	copyEvent := func(event client.Event) ([]client.Op, error) {
		callCount++
		if callCount%3 == 0 {
			return nil, errCrash
		}
		return []client.Op{client.OpAppend(prefix+"out", event.Value)}, nil
	}
	err := errCrash
	for errors.Is(err, errCrash) {
		err = c.ConsumeLog(t.Context(), prefix+"cursor", client.Key(prefix+"in"), copyEvent, client.ThroughIndex(lastIndex))
	}
	require.NoError(t, err)

	var actual []string
	end := client.ThroughIndex(must(c.GetLogIndex(t.Context())))
	for event, err := range c.FollowLog(t.Context(), client.Key(prefix+"out"), lastIndex, end) {
		require.NoError(t, err)
		actual = append(actual, string(event.Value))
	}
	require.Equal(t, expected, actual)
}

func TestSecondConsumerOfACursorFails(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	lastIndex := must(c.Append(t.Context(), prefix+"in", nil))
	consume := func(handle func(client.Event) ([]client.Op, error)) error {
		return c.ConsumeLog(t.Context(), prefix+"cursor", client.Key(prefix+"in"), handle, client.ThroughIndex(lastIndex))
	}
	err := consume(func(client.Event) ([]client.Op, error) {
		require.NoError(t, consume(func(client.Event) ([]client.Op, error) { return nil, nil }))
		return []client.Op{client.OpPut(prefix+"out", nil)}, nil
	})
	require.ErrorIs(t, err, client.ErrCompareFailed)
	_, err = c.Get(t.Context(), prefix+"out")
	require.ErrorIs(t, err, client.ErrKeyNotFound)

	require.ErrorIs(t, c.ConsumeLog(t.Context(), prefix+"cursor", client.Prefix(prefix), nil), client.ErrInvalidArgument)
}

func TestStoredCursorOverridesTheStartOptions(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	consume := func(lastIndex uint64, start client.WatchOption) (values []string) {
		handle := func(event client.Event) ([]client.Op, error) {
			values = append(values, string(event.Value))
			return nil, nil
		}
		end := client.ThroughIndex(lastIndex)
		require.NoError(t, c.ConsumeLog(t.Context(), prefix+"cursor", client.Key(prefix+"in"), handle, start, end))
		return values
	}
	firstIndex := must(c.Append(t.Context(), prefix+"in", []byte("first")))
	require.Equal(t, []string{"first"}, consume(firstIndex, client.FromIndex(firstIndex)))

	// A start that is relative to the current time has moved beyond this event when the consumer restarts.
	secondIndex := must(c.Append(t.Context(), prefix+"in", []byte("second")))
	require.Equal(t, []string{"second"}, consume(secondIndex, client.Since(time.Now().Add(time.Hour))))
	require.Empty(t, consume(secondIndex, client.FromIndex(firstIndex)), "the cursor is after the end index")
}

func TestConsumerKeepsAStartWithinATransaction(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	input := client.Key(prefix + "in")
	appends := []client.Op{client.OpAppend(prefix+"in", []byte("first")), client.OpAppend(prefix+"in", []byte("second"))}
	logIndex := must(c.Txn(t.Context(), client.Txn{Then: appends})).LogIndex
	var start client.Cursor
	for event, err := range c.FollowLog(t.Context(), input, logIndex) {
		require.NoError(t, err)
		start = event.Cursor
		break
	}
	var values []string
	for _, expectedError := range []error{errors.New("crash"), nil} {
		handle := func(event client.Event) ([]client.Op, error) {
			values = append(values, string(event.Value))
			return nil, expectedError
		}
		options := []client.WatchOption{client.FromCursor(start), client.ThroughIndex(logIndex)}
		require.ErrorIs(t, c.ConsumeLog(t.Context(), prefix+"cursor", input, handle, options...), expectedError)
	}
	require.Equal(t, []string{"second", "second"}, values)
}
