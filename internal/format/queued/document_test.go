package queued

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestListedRangesCanBeQueuedAgain(t *testing.T) {
	txn := &protocol.Txn{}
	for _, keyRange := range []protocol.KeyRange{
		protocol.NewPrefixRange([]byte("a/")), {Key: []byte("a"), End: []byte("c")}, {Key: []byte("a"), End: []byte{0xff}},
	} {
		txn.Compares = append(txn.Compares, protocol.Compare{KeyRange: keyRange, Field: protocol.FieldVersion})
		txn.Then = append(txn.Then, protocol.Operation{Kind: protocol.OperationDelete, KeyRange: keyRange})
	}
	entry := Entry{Batch: Batch{Writes: []Write{NewWrite(txn, "", 0)}}}
	listed, err := json.Marshal(entry.NewDocument().Txn)
	require.NoError(t, err)
	parsed, err := jsonform.ParseTxn(listed)
	require.NoError(t, err)
	require.Equal(t, txn, parsed)
}
