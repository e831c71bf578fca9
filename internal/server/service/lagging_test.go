package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestLaggingVoterForwardsNoLinearizableReadAtARevision(t *testing.T) {
	config := newVoterConfig(t)
	config.IsLagging = func() bool { return true }
	config.GetLeader = func() (identity.Key, uint64) { return voterKey, 1 }
	s := New(config)
	for atIndex, expected := range map[uint64]bool{0: true, 2: false} {
		read := protocol.Operation{Kind: protocol.OperationRange}
		read.Key, read.Range = []byte("key"), &protocol.RangeOptions{AtIndex: atIndex, HonorsCompaction: true}
		request := &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{read}}}
		require.Equal(t, expected, s.shouldForwardRead(request), "at index %d", atIndex)
	}
}
