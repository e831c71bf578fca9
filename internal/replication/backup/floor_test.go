package backup

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func commitFloor(t *testing.T, replica *Replica, floor store.Floor) {
	position := replica.Store.Position()
	batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex}
	batch.Changes = []record.Change{store.NewRetentionPolicyChange(store.RetentionPolicy{Bytes: 1 << 30, Floor: floor}, 0)}
	entry := wal.Entry{Index: position.RaftIndex + 1, Term: position.Term, Data: batch.Encode()}
	require.NoError(t, replica.commitEntries(entry))
}

func TestNodeSendsEventsOnlyIfItHasAllAboveTheFloor(t *testing.T) {
	for _, name := range []string{"voter", "follower"} {
		synctest.Test(t, func(t *testing.T) {
			network, source, late := startReplicaNetwork(t), openMemoryReplica(t), openMemoryReplica(t)
			appendEvents(t, source, 20, network.members)
			require.NoError(t, late.installSnapshot(func(addChunk func([]byte) error) error {
				return exportChunks(t.Context(), source.Store, addChunk)
			}))
			appendEvents(t, late, 5, nil)
			network.serve(t, name, late, &stubReplication{})

			commitFloor(t, late, store.Floor{RaftIndex: 19, LogIndex: 20})
			_, _, err := network.download(t, 1, name)
			require.ErrorContains(t, err, "lacks a part of the log above the retention floor at index 20")
			commitFloor(t, late, store.Floor{RaftIndex: 20, LogIndex: 21})
			summary, _, err := network.download(t, 1, name)
			require.NoError(t, err)
			require.Equal(t, []IndexRange{{First: 22, Last: 26}}, summary.Events.Ranges)
		})
	}
}

func TestExportThatRetentionOvertakesFails(t *testing.T) {
	for name, isRequired := range map[string]bool{"whole": true, "local": false} {
		t.Run(name, func(t *testing.T) {
			small := storetest.NewReplica(t, store.Options{}) // it has small segments
			source := &Replica{Log: small.Log, Store: small.Store}
			for range 10 {
				position := source.Store.Position()
				batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex + 1}
				event := record.KeyValue{Key: []byte("topic"), Value: make([]byte, logReadBytes), ModIndex: batch.LastLogIndex}
				batch.Changes = []record.Change{{Kind: record.KindEvent, KeyValue: event}}
				data := batch.EncodeWith(record.CompressionNone)
				require.NoError(t, source.commitEntries(wal.Entry{Index: position.RaftIndex + 1, Term: 1, Data: data}))
			}
			export := eventExport{send: func(wal.Entry) error { return nil }}
			export.onProgress = func(raftIndex uint64) {
				if raftIndex == 2 {
					require.NoError(t, source.Log.Compact(6))
				}
			}
			if isRequired {
				export.required = source.Store.ListRanges()
			}
			require.ErrorIs(t, export.run(t.Context(), source.Store, source.Store.Position()), errOvertaken)
		})
	}
}
