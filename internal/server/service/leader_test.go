package service

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

var voterKey = identity.Key{1}

// newVoterConfig returns the config of the only voter, with an empty store and no consensus.
func newVoterConfig(t *testing.T) Config {
	members, err := membership.NewList([]membership.Member{{Name: "voter", Key: voterKey, Role: membership.RoleVoter}})
	require.NoError(t, err)
	replica := storetest.NewReplica(t, store.Options{InitialMembers: members})
	return Config{
		Self: voterKey, Store: replica.Store, Log: replica.Log, Replica: make(manualReplica), Logger: slog.New(slog.DiscardHandler),
		Retention:    fixedRetention{},
		NewForwarder: func(*Service) Forwarder { return nil },
	}
}

func TestRenewalBehindBacklogKeepsItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newVoterConfig(t)
		l := newLeader(&proposer{config: &config, metrics: newMetrics(nil), arrived: make(chan struct{}, 1)}, nil)
		access, err := kv.NewAccess(config.Store.Members(), voterKey, protocol.Origin{})
		require.NoError(t, err)
		enqueue := func(request *protocol.Request) (refusal error) {
			done := func(_ *protocol.Response, err error) { refusal = err }
			l.enqueue(queuedWrite{Write: kv.Write{Request: request, Access: access}, ctx: t.Context(), done: done})
			return refusal
		}
		// runMaintenanceTicks evaluates the whole queue, and reports whether the lease remains.
		runMaintenanceTicks := func() bool {
			for hasWrites := true; hasWrites; hasWrites = !l.waiting.isEmpty() {
				l.evaluateWrites()
				for l.maintain(); len(l.toEncode) > 0; {
					<-l.toEncode
					l.window.removeBatch(time.Now())
				}
			}
			hasLeases, err := l.evaluator.HasLeases()
			require.NoError(t, err)
			return hasLeases
		}

		require.NoError(t, enqueue(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 7, TTL: time.Second}))
		require.True(t, runMaintenanceTicks())
		put := protocol.Operation{Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: []byte("key")}, Value: make([]byte, 1<<20)}
		for err == nil {
			err = enqueue(&protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{put}}})
		}
		require.ErrorIs(t, err, refusals[reasonQueueBytes].err)
		require.NoError(t, enqueue(&protocol.Request{Kind: protocol.KindRenewLease, Lease: 7}), "a full queue admits a renewal")
		time.Sleep(2 * time.Second)
		require.True(t, runMaintenanceTicks(), "the renewal arrived before the deadline")
		time.Sleep(2 * time.Second)
		require.False(t, runMaintenanceTicks())
	})
}

// stalledCleaningFS blocks the creation of the store's data files until resumed is closed.
type stalledCleaningFS struct {
	vfs.FS
	resumed chan struct{}
}

func (f stalledCleaningFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".data") {
		<-f.resumed
	}
	return f.FS.Create(name, category)
}

func TestLeaderSlowsWritesWhileCleaningIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan struct{})
		config := newVoterConfig(t)
		replica := storetest.NewReplica(t, store.Options{
			InitialVersion: version.V1, // a later version would write a data file at once
			InitialMembers: config.Store.Members(), FS: &storetest.SmallDisk{FS: stalledCleaningFS{vfs.NewMem(), resumed}, TotalBytes: 1 << 20},
		})
		config.Store, config.Log = replica.Store, replica.Log
		raise := store.NewClusterVersionChange(version.Current, 0)
		batch := record.Batch{BaseLogIndex: 1, LastLogIndex: 1, Changes: []record.Change{raise}}
		for index := uint64(1); replica.Log.Size() < 990<<10; index++ {
			require.NoError(t, replica.Commit([]wal.Entry{{Index: index, Term: 1, Control: make([]byte, 4<<10), Data: batch.Encode()}}))
		}
		l := newLeader(&proposer{config: &config, metrics: newMetrics(nil), arrived: make(chan struct{}, 1)}, nil)
		access, err := kv.NewAccess(config.Store.Members(), voterKey, protocol.Origin{})
		require.NoError(t, err)
		request := protocol.NewTxnRequest()
		request.Txn.Then = []protocol.Operation{{Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: []byte("key")}, Value: make([]byte, kv.BatchBytes)}}
		for range 10 {
			l.enqueue(queuedWrite{Write: kv.Write{Request: request, Access: access}, ctx: t.Context()})
		}
		countBatchesAfterPause := func() int {
			time.Sleep(time.Second)
			for range 3 {
				l.evaluateWrites()
				for len(l.window.inFlight) > 0 { // only the cleaning limits the writes
					l.window.removeBatch(time.Now())
				}
			}
			return len(l.inFlight)
		}

		assert.Equal(t, 1, countBatchesAfterPause())
		assert.Equal(t, 2, countBatchesAfterPause())
		close(resumed)
		assert.Equal(t, 5, countBatchesAfterPause())
	})
}

func TestMultiKeyReadsAreBoundedAndCancellable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(newVoterConfig(t))
		defer s.Close()
		read := func(keyRange protocol.KeyRange) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := s.Execute(ctx, Caller{Key: voterKey}, &protocol.Request{
				Kind: protocol.KindTxn, Read: protocol.ReadOptions{Local: true},
				Txn: &protocol.Txn{Then: []protocol.Operation{{Kind: protocol.OperationRange, KeyRange: keyRange}}},
			})
			return err
		}
		require.NoError(t, s.limits.smallScans.TryAcquire(voterKey, s.limits.smallScans.GetMaxAmount()))
		require.NoError(t, s.limits.largeScans.TryAcquire(voterKey, s.limits.largeScans.GetMaxAmount()))
		require.NoError(t, read(protocol.KeyRange{Key: []byte("key")}))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(read(protocol.NewPrefixRange(nil))))
		s.limits.smallScans.Release(voterKey, 1)
		require.NoError(t, read(protocol.NewPrefixRange(nil)), "a small read does not wait for large ones")

		large := record.KeyValue{Key: []byte("large"), Value: make([]byte, maxSmallScanBytes), CreateIndex: 2, ModIndex: 2, Version: 1}
		batch := record.Batch{BaseLogIndex: 1, LastLogIndex: 2, Changes: []record.Change{{Kind: record.KindPut, KeyValue: large}}}
		entries := []wal.Entry{{Index: 1, Term: 1, Data: batch.Encode()}}
		require.NoError(t, s.config.Log.Append(entries, wal.HardState{Term: 1, Commit: 1}))
		require.NoError(t, s.config.Store.Apply(entries))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(read(protocol.NewPrefixRange(nil))))
		s.limits.largeScans.Release(voterKey, 1)
		require.NoError(t, read(protocol.NewPrefixRange(nil)))

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		state := &boundedState{State: s.config.Store, ctx: ctx, remainingBytes: maxSmallScanBytes}
		_, err := kv.ReadTxn(state, &protocol.Txn{Compares: []protocol.Compare{{KeyRange: protocol.NewPrefixRange(nil)}}})
		require.ErrorIs(t, err, context.Canceled, "a partial scan is never a result")
	})
}
