package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// appendNumbers appends the numbers below count to topic, in one transaction, and returns its log index.
func appendNumbers(t *testing.T, c *client.Client, topic string, count int) uint64 {
	var operations []client.Op
	for number := range count {
		operations = append(operations, client.OpAppend(topic, fmt.Append(nil, number)))
	}
	return must(c.Txn(t.Context(), client.Txn{Then: operations})).LogIndex
}

// readLog returns the events of keys from firstIndex until now.
func readLog(t *testing.T, c *client.Client, keys client.Range, firstIndex uint64, options ...client.WatchOption) (
	values []string, logIndexes []uint64,
) {
	options = append(options, client.ThroughIndex(must(c.GetLogIndex(t.Context()))))
	for event, err := range c.FollowLog(t.Context(), keys, firstIndex, options...) {
		require.NoError(t, err)
		values, logIndexes = append(values, string(event.Value)), append(logIndexes, event.ModIndex)
	}
	return values, slices.Compact(logIndexes)
}

func consumeIndex(
	t *testing.T, c *client.Client, prefix string, logIndex uint64, handle func(client.Event) ([]client.Op, error),
) error {
	return c.ConsumeLog(t.Context(), prefix+"cursor", client.Key(prefix+"in"), handle,
		client.FromIndex(logIndex), client.ThroughIndex(logIndex), client.WithBatchedCommits())
}

func TestConsumerCommitsManyEventsTogetherAndCopiesTheirValues(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	logIndex := appendNumbers(t, c, prefix+"in", 1000)
	var buffer []byte
	require.NoError(t, consumeIndex(t, c, prefix, logIndex, func(event client.Event) ([]client.Op, error) {
		buffer = append(buffer[:0], event.Value...)
		return []client.Op{client.OpAppend(prefix+"out", buffer), client.OpAppend(prefix+"copy", buffer)}, nil
	}))
	expected, _ := readLog(t, c, client.Key(prefix+"in"), logIndex)
	actual, commitIndexes := readLog(t, c, client.Key(prefix+"out"), logIndex)
	require.Equal(t, expected, actual)
	require.Less(t, len(commitIndexes), 500)
}

func TestHandlerReadsTheEffectsOfEarlierEvents(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	logIndex := appendNumbers(t, c, prefix+"in", 20)
	require.NoError(t, consumeIndex(t, c, prefix, logIndex, func(event client.Event) ([]client.Op, error) {
		stored, _ := c.Get(t.Context(), prefix+"total")
		total, _ := strconv.Atoi(string(stored.Value))
		itemCount, _, err := c.Count(t.Context(), client.Prefix(prefix+"item/"))
		return []client.Op{
			client.OpPut(prefix+"total", fmt.Append(nil, total+1)),
			client.OpPut(fmt.Sprint(prefix, "item/", itemCount), nil),
		}, err
	}))
	require.Equal(t, "20", string(must(c.Get(t.Context(), prefix+"total")).Value))
	require.Len(t, must(c.List(t.Context(), client.Prefix(prefix+"item/"))).KeyValues, 20)
}

func TestEffectsOnOneKeyApplyAsIfEachHadItsOwnTransaction(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	logIndex := appendNumbers(t, c, prefix+"in", 300)
	var expected []string
	require.NoError(t, consumeIndex(t, c, prefix, logIndex, func(event client.Event) ([]client.Op, error) {
		switch must(strconv.Atoi(string(event.Value))) % 3 {
		case 0:
			return []client.Op{client.OpPut(prefix+"state/key", event.Value)}, nil
		case 1:
			expected = append(expected, string(event.Value))
			record := client.OpAppend(prefix+"out", event.Value)
			conditional := client.Txn{If: []client.Compare{client.Exists(prefix + "state/key")}, Then: []client.Op{record}}
			return []client.Op{client.OpTxn(conditional)}, nil
		default:
			return []client.Op{client.OpDeleteRange(client.Prefix(prefix + "state/"))}, nil
		}
	}))
	actual, _ := readLog(t, c, client.Key(prefix+"out"), logIndex)
	require.Equal(t, expected, actual)
}

func TestConsumerStopsExactlyAtAnEffectThatIsRefused(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	logIndex := appendNumbers(t, c, prefix+"in", 1000)
	expected, _ := readLog(t, c, client.Key(prefix+"in"), logIndex)
	refusedValue := "700"
	copyEvent := func(event client.Event) ([]client.Op, error) {
		operations := []client.Op{client.OpAppend(prefix+"out", event.Value), client.OpAppend(prefix+"copy", nil)}
		if string(event.Value) == refusedValue {
			operations = append(operations, client.OpPut(prefix+"leased", nil).WithLease(7))
		}
		return operations, nil
	}
	require.ErrorIs(t, consumeIndex(t, c, prefix, logIndex, copyEvent), client.ErrLeaseNotFound)
	actual, _ := readLog(t, c, client.Key(prefix+"out"), logIndex)
	require.Equal(t, expected[:700], actual)

	refusedValue = ""
	require.NoError(t, consumeIndex(t, c, prefix, logIndex, copyEvent))
	actual, _ = readLog(t, c, client.Key(prefix+"out"), logIndex)
	require.Equal(t, expected, actual)
}

func TestWatchWithAPattern(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	firstIndex := must(c.Append(t.Context(), prefix+"7/done/1", []byte("past")))
	match := client.Match(prefix + "*/done/")
	events := c.Watch(t.Context(), client.Prefix(prefix), match)
	must(c.Put(t.Context(), prefix+"7/position", []byte("other")))
	must(c.Put(t.Context(), prefix+"8/done/2", []byte("live")))
	for event, err := range events {
		require.NoError(t, err)
		require.Equal(t, "live", string(event.Value))
		break
	}
	values, _ := readLog(t, c, client.Prefix(prefix), firstIndex, match)
	require.Equal(t, []string{"past", "live"}, values)
	for _, err := range c.Watch(t.Context(), client.Prefix(prefix), client.Match("other/*/")) {
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	}
}

func TestGroupRefusesAnotherConfigurationAndEndsWhenItIsDeleted(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	group := client.Group{Name: prefix[:len(prefix)-1], PartitionCount: 2}
	start := client.FromIndex(must(c.Append(t.Context(), prefix+"in", nil)))
	handlerFailure := errors.Join(client.ErrUnavailable, context.DeadlineExceeded)
	fail := func(client.Event) ([]client.Op, error) { return nil, handlerFailure }
	require.Equal(t, handlerFailure, c.ConsumeGroup(t.Context(), group, client.Prefix(prefix), fail, start))

	for _, err := range []error{
		c.ConsumeGroup(t.Context(), client.Group{Name: group.Name}, client.Prefix(prefix), fail),
		c.ConsumeGroup(t.Context(), group, client.Prefix(prefix), fail, client.Match(prefix+"*/")),
		c.ConsumeGroup(t.Context(), client.Group{Name: "a/b"}, client.Prefix(prefix), fail),
		c.ConsumeGroup(t.Context(), client.Group{Name: "all"}, client.Prefix(""), fail),
	} {
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	}

	deleteGroup := func(client.Event) ([]client.Op, error) {
		must(c.DeleteRange(context.WithoutCancel(t.Context()), client.Prefix("peerlog-group/"+prefix)))
		return []client.Op{client.OpPut(prefix[:len(prefix)-1], nil)}, nil
	}
	err := c.ConsumeGroup(t.Context(), group, client.Prefix(prefix), deleteGroup, start)
	require.ErrorContains(t, err, "was deleted")
}

func TestCompareOfAnEffectSeesTheEffectsOfEarlierEvents(t *testing.T) {
	c, prefix := openClient(t), newPrefix()
	logIndex := appendNumbers(t, c, prefix+"in", 100)
	var previousKey string
	require.NoError(t, consumeIndex(t, c, prefix, logIndex, func(event client.Event) ([]client.Op, error) {
		chained := client.Txn{If: []client.Compare{client.Exists(previousKey)}}
		if string(event.Value) == "0" {
			chained.If = nil
		}
		previousKey = prefix + "chain/" + string(event.Value)
		chained.Then = []client.Op{client.OpPut(previousKey, nil)}
		return []client.Op{client.OpTxn(chained)}, nil
	}))
	require.Len(t, must(c.List(t.Context(), client.Prefix(prefix+"chain/"))).KeyValues, 100)
}
