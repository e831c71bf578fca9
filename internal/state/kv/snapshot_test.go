package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// installingState runs install right after a read has chosen its log index.
type installingState struct {
	State
	install func()
}

func (s installingState) Position() store.Position {
	defer s.install()
	return s.State.Position()
}

func TestSnapshotInstallDuringReadIsRetryable(t *testing.T) {
	f := newFixture(t)
	follower := storetest.NewReplica(t, store.Options{})
	writeAndInstall := func() {
		for range 3 {
			f.mustEvaluate(makeTxn(makePut("a", "1")))
			f.commit()
		}
		follower.InstallFrom(t, f.replica, storetest.FullFilter, func() {})
	}
	writeAndInstall()
	read := protocol.Operation{Kind: protocol.OperationRange, KeyRange: makeKey("a")}
	_, err := ReadTxn(installingState{follower.Store, writeAndInstall}, makeTxn(read).Txn)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err), "error: %v", err)

	read.Range = &protocol.RangeOptions{AtIndex: 2}
	_, err = ReadTxn(follower.Store, makeTxn(read).Txn)
	require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err), "the caller chose this index")
}

// putWithIDs commits a put for each of idCount string IDs that start with prefix.
func (f *fixture) putWithIDs(prefix string, idCount int) {
	f.evaluator = NewEvaluator(f.replica.Store, f, DefaultMaxNamedRequests)
	for number := range idCount {
		f.mustEvaluate(withID(protocol.RequestID{Name: fmt.Sprint(prefix, number)}, makeTxn(makePut("a", prefix))))
	}
	f.commit()
}

// stageSnapshot stages the snapshot of source at target, each chunk by a new export, and returns the first error.
func stageSnapshot(t *testing.T, source, target *storetest.Replica, onChunk func()) error {
	for isComplete := false; !isComplete; onChunk() {
		staged, err := target.OpenImport(storetest.FullFilter)
		require.NoError(t, err)
		export, err := source.OpenExport(staged.Cursor(), storetest.FullFilter)
		require.NoError(t, err)
		export.StartWithSmallChunks()
		chunk, err := export.Next(t.Context())
		require.NoError(t, err)
		export.Close()
		err = staged.Add(chunk)
		isComplete = staged.IsComplete()
		require.NoError(t, staged.Close())
		if err != nil {
			return err
		}
	}
	return nil
}

func TestSnapshotRevealsALostWriteByItsRequestID(t *testing.T) {
	for _, idCount := range []int{1, 3000} {
		current, lost := newFixture(t), newFixture(t)
		current.putWithIDs("shared", idCount)
		lost.putWithIDs("shared", idCount)
		lost.putWithIDs("lost", 1)
		current.putWithIDs("later", 2) // leaves no value at the lost log index
		err := stageSnapshot(t, current.replica, lost.replica, func() {})
		require.ErrorIs(t, err, store.ErrHeldValuesDiffer, "idCount %d", idCount)
	}
}

func TestSnapshotMayLackTheRequestIDsThatExpire(t *testing.T) {
	f, follower := newFixture(t), storetest.NewReplica(t, store.Options{})
	const stepCount, step = 30, 10 * time.Minute
	for number := range stepCount {
		f.advanceClock(time.Duration(number) * step)
		f.putWithIDs(fmt.Sprint(number, "-"), 100)
	}
	lease := f.grantWithKeys(adminKey, "leased")
	follower.InstallFrom(t, f.replica, storetest.FullFilter, func() {})
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: lease})
	f.commit()
	require.NoError(t, stageSnapshot(t, f.replica, follower, func() {}))

	follower = storetest.NewReplica(t, store.Options{})
	follower.InstallFrom(t, f.replica, storetest.FullFilter, func() {})
	now := namedRetention
	expireStep := func() {
		now += step
		f.advanceClock(now)
	}
	expireStep()
	require.NoError(t, stageSnapshot(t, f.replica, follower, expireStep))
}
