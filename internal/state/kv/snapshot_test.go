package kv

import (
	"testing"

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
