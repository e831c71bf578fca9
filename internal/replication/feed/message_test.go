package feed

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// checkStable verifies that whatever decodes is unchanged by another round trip.
func checkStable[T interface{ encode() []byte }](t *testing.T, payload []byte, read func(*wire.Decoder) T) {
	if first, err := wire.Decode(payload, read); err == nil {
		second, err := wire.Decode(first.encode(), read)
		require.NoError(t, err)
		require.Equal(t, first, second)
	} else {
		require.ErrorIs(t, err, wire.ErrMalformed)
	}
}

func FuzzMessages(f *testing.F) {
	members, err := membership.NewList([]membership.Member{{Name: "a", Key: identity.Key{1}, Role: voter}})
	require.NoError(f, err)
	f.Add(joinRequest{role: leaf, raftIndex: 3, maxCost: 5, clock: 6}.encode())
	f.Add(joinRequest{role: leaf, resumeIndex: 4, pinnedName: "depot"}.encode())
	f.Add(announcement{raftIndex: 1, clusterTime: 2, load: 3, isAvailable: true}.encode())
	f.Add(acceptance{1, 2, 3, 4, members, 30_000}.encode())
	f.Add((&refusal{refusedFull, 2, "full", []vacancy{{identity.Key{3}, 4}}, identity.Key{5}, members}).encode())
	f.Add(startRequest{store.Position{RaftIndex: 1, Term: 2, LogIndex: 3, ClusterTime: 4}, 5, store.Filter{Prefixes: []string{"a"}}}.encode())
	f.Add(ping{1, 2, 5, vacancy{identity.Key{3}, 4}}.encode())
	f.Add(heartbeat{1, 2, 3, true, 4, 7, true, -5, identity.Key{6}}.encode())
	f.Add(readReply{1, 2, "error"}.encode())
	seedEntries := []wal.Entry{{Index: 1, Term: 2, Control: []byte("c"), Data: []byte("d")}, {Index: 2, Term: 2}}
	f.Add(bytes.Join(wal.EncodeEntries(seedEntries), nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		checkStable(t, payload, readJoinRequest)
		checkStable(t, payload, readAcceptance)
		checkStable(t, payload, readRefusal)
		checkStable(t, payload, readStartRequest)
		checkStable(t, payload, readPing)
		checkStable(t, payload, readAnnouncement)
		checkStable(t, payload, readHeartbeat)
		checkStable(t, payload, readReadReply)
		if entries, err := wire.Decode(payload, wal.ReadEntries); err == nil && len(entries) > 0 {
			again, err := wire.Decode(bytes.Join(wal.EncodeEntries(entries), nil), wal.ReadEntries)
			require.NoError(t, err)
			require.Equal(t, entries, again)
		}
	})
}

func TestEntriesThatDoNotContinueTheStoreAreRejected(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		node := c.addNode(voter, "")
		c.start()
		local := &replica{log: node.log, store: node.store}
		encodeBatch := func(base uint64) []byte { return (&record.Batch{BaseLogIndex: base, LastLogIndex: base + 1}).Encode() }
		position, err := local.checkEntries([]wal.Entry{{Index: 2, Term: 1, Data: encodeBatch(1)}, {Index: 3, Term: 2}})
		require.NoError(t, err)
		require.Equal(t, store.Position{RaftIndex: 3, Term: 2, LogIndex: 2}, position)
		for name, entry := range map[string]wal.Entry{
			"repeated":          {Index: 1, Term: 1},
			"raft index gap":    {Index: 3, Term: 1},
			"earlier term":      {Index: 2, Term: 0},
			"log index gap":     {Index: 2, Term: 1, Data: encodeBatch(2)},
			"undecodable batch": {Index: 2, Term: 1, Data: []byte("x")},
		} {
			_, err := local.checkEntries([]wal.Entry{entry})
			require.Error(t, err, name)
		}
	})
}
