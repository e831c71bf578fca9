package backfill

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// startFetch makes the leaf ask voters[1] for its whole log, and returns the error of the first reply.
func (c *testCluster) startFetch(filter store.Filter) (*call, error) {
	request := fetch{piece: piece{span: span{throughIndex: uint64(len(c.entries))}}, filter: filter}
	started, err := startCall(c.t.Context(), c.leaf.transport, c.voters[1].member.Key, messageFetch, request.encode())
	require.NoError(c.t, err)
	c.t.Cleanup(started.close)
	_, err = readReply(started, messageStart, (*wire.Decoder).ReadUint)
	return started, err
}

func readUntilError(started *call) (err error) {
	for err == nil {
		_, err = readReply(started, messageEntries, wal.ReadEntries)
	}
	return err
}

func TestSourceSendsOnlyWhatItGrantsNow(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.appendEvents(60_000, c.voters[1])
		c.network.SetBandwidth("voter-1", "leaf", 100<<10)
		c.startNodes(c.voters[1], c.leaf)
		for _, filter := range []store.Filter{
			snapshot.Everything,
			{Prefixes: membership.Prefixes{"truck/"}},
			{Prefixes: membership.Prefixes{leafPrefix}, IncludeSystem: true},
		} {
			_, err := c.startFetch(filter)
			require.ErrorContains(t, err, "role or prefixes", "%+v", filter)
		}

		granted := snapshot.GetGrantedFilter(&c.leaf.member)
		superseded, err := c.startFetch(granted)
		require.NoError(t, err)
		started, err := c.startFetch(granted)
		require.NoError(t, err)
		require.NotErrorIs(t, readUntilError(superseded), errEnd)

		c.leaf.member.Read = membership.Prefixes{"truck/1/"}
		narrowed, err := c.members.Replace(c.listMembers())
		require.NoError(t, err)
		c.addEntry(&record.Batch{Members: narrowed})
		c.appendEvents(0, c.voters[1])
		require.ErrorContains(t, readUntilError(started), "role or prefixes")
	})
}

// checkRoundTrip requires whatever decodes to survive a second round trip.
func checkRoundTrip[T interface{ encode() []byte }](t *testing.T, data []byte, read func(*wire.Decoder) T) {
	if decoded, err := wire.Decode(data, read); err == nil {
		again, err := wire.Decode(decoded.encode(), read)
		require.NoError(t, err)
		require.True(t, bytes.Equal(decoded.encode(), again.encode()))
	}
}

func FuzzDecode(f *testing.F) {
	held := piece{span: span{afterIndex: 3, throughIndex: 900}, isEventsOnly: true}
	f.Add(rangeQuery{span: held.span, startLogIndex: 7}.encode())
	f.Add(rangeList{isComplete: true, afterTerm: 1, throughTerm: 2, pieces: []piece{held}}.encode())
	f.Add(fetch{piece: held, filter: snapshot.Everything}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip(t, data, readRangeQuery)
		checkRoundTrip(t, data, readRangeList)
		checkRoundTrip(t, data, readFetch)
	})
}
