package service

import (
	"context"
	"errors"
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

// compactedForwarder refuses every request as compacted.
type compactedForwarder struct{ Forwarder }

func (compactedForwarder) Submit(_ context.Context, _ *protocol.Request, done func(*protocol.Response, error)) {
	done(nil, protocol.NewCompactedError(100, 200))
}

func TestLaggingVoterDoesNotReportTheCompactionOfAnotherVoter(t *testing.T) {
	config := newVoterConfig(t)
	config.IsLagging = func() bool { return true }
	config.GetLeader = func() (identity.Key, uint64) { return voterKey, 1 }
	config.NewForwarder = func(*Service) Forwarder { return compactedForwarder{} }
	config.Replica = make(manualReplica, 16) // buffered, so that ReadIndex waits only for its context
	s := New(config)
	read := protocol.Operation{Kind: protocol.OperationRange}
	read.Key, read.Range = []byte("key"), &protocol.RangeOptions{AtIndex: 100}
	request := &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{read}}}
	request.Read.Local = true
	require.True(t, s.shouldForwardRead(request))
	_, err := s.Execute(t.Context(), Caller{Key: voterKey, Forward: true}, request)
	require.Equal(t, protocol.CodeBehind, protocol.GetCode(err), "%v", err)
}

// unreadableReplica is a voter that has not caught up since its start.
type unreadableReplica struct{ manualReplica }

func (unreadableReplica) CheckReadable() error { return errors.New("no leader") }

// fixedIndexForwarder answers every request at logIndex.
type fixedIndexForwarder struct {
	Forwarder
	logIndex uint64
}

func (f fixedIndexForwarder) Submit(_ context.Context, _ *protocol.Request, done func(*protocol.Response, error)) {
	done(&protocol.Response{LogIndex: f.logIndex}, nil)
}

func TestRestartedVoterForwardsOnlyLinearizableReads(t *testing.T) {
	config := newVoterConfig(t)
	config.IsLagging = func() bool { return true }
	config.GetLeader = func() (identity.Key, uint64) { return voterKey, 1 }
	config.NewForwarder = func(*Service) Forwarder { return fixedIndexForwarder{logIndex: 100} }
	config.Replica = unreadableReplica{}
	s := New(config)
	read := func(isLocal bool, atIndex uint64) error {
		operation := protocol.Operation{Kind: protocol.OperationRange}
		operation.Key, operation.Range = []byte("key"), &protocol.RangeOptions{AtIndex: atIndex}
		request := &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{operation}}}
		request.Read.Local = isLocal
		_, err := s.Execute(t.Context(), Caller{Key: voterKey, Forward: true}, request)
		return err
	}
	require.ErrorContains(t, read(true, 100), "node is not ready")
	require.NoError(t, read(false, 0))
	require.ErrorContains(t, read(true, 0), "node is not ready")
}
