package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestIncompleteResponsesAreErrors(t *testing.T) {
	get := newTxnRequest(Txn{Then: []Op{OpGet("k")}}, options{})
	require.NoError(t, checkResponse(get, &protocol.Response{Txn: &protocol.TxnResult{Succeeded: true, Results: make([]protocol.OperationResult, 1)}}))
	for _, result := range []*protocol.TxnResult{nil, {}, {Succeeded: true}} {
		require.Error(t, checkResponse(get, &protocol.Response{Txn: result}))
	}
	for _, kind := range []protocol.RequestKind{protocol.KindGetLease, protocol.KindListMembers, protocol.KindGetStateHash} {
		require.Error(t, checkResponse(&protocol.Request{Kind: kind}, &protocol.Response{}))
	}
}
