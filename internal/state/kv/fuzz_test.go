package kv

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// executeEncoded takes a request through the same steps as package service. It returns nil for a refusal.
func (f *fixture) executeEncoded(access *Access, encoded []byte) *protocol.Response {
	request, err := protocol.DecodeRequest(encoded)
	if err != nil || Validate(request, protocol.DefaultMaxRequestBytes) != nil || access.Authorize(request) != nil {
		return nil
	}
	var response *protocol.Response
	if request.IsWrite() {
		response, err = f.evaluator.Evaluate(&Write{Request: request, Access: *access, PayloadHash: HashPayload(request)})
	} else if request.Kind == protocol.KindTxn {
		response, err = ReadTxn(f.replica.Store, request.Txn)
	}
	require.True(f.t, err == nil || protocol.GetCode(err) != 0, "error without a code: %v", err)
	return response
}

// FuzzRequestsStayWithinGrants checks that no two requests of a client, in one batch,
// read or change a key outside its grants or produce a batch that the store rejects.
func FuzzRequestsStayWithinGrants(f *testing.F) {
	const hiddenValue = "hidden value"
	ownKeys := protocol.NewPrefixRange([]byte("truck/1/"))
	seeds := []*protocol.Request{
		{Kind: protocol.KindGrantLease, Lease: 7, TTL: time.Second},
		withID(protocol.RequestID{Name: "id"}, makeTxn(makeLeasedPut("truck/1/b", 7), makePut("inbox/b", "v"))),
		makeTxn(protocol.Operation{Kind: protocol.OperationRange, KeyRange: ownKeys, Range: &protocol.RangeOptions{Limit: 1, AtIndex: 2}}),
		makeTxn(protocol.Operation{Kind: protocol.OperationTxn, Txn: &protocol.Txn{
			Compares: []protocol.Compare{{KeyRange: ownKeys, Field: protocol.FieldVersion}},
			Else:     []protocol.Operation{{Kind: protocol.OperationDelete, KeyRange: ownKeys, PreviousValue: true}},
		}}),
		makeTxn(protocol.Operation{Kind: protocol.OperationDelete, KeyRange: makeKey("inbox/a"), PreviousValue: true}),
		makeTxn(protocol.Operation{Kind: protocol.OperationDelete, KeyRange: protocol.KeyRange{Key: ownKeys.Key, End: []byte{0}}}),
		{Kind: protocol.KindRevokeLease, Lease: 1},
	}
	for index, seed := range seeds {
		f.Add(protocol.AppendRequest(nil, seed), protocol.AppendRequest(nil, seeds[(index+1)%len(seeds)]))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		leader := newFixture(t)
		leader.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 1, TTL: MaxLeaseTTL})
		leader.mustEvaluate(makeTxn(makePut("inbox/a", hiddenValue), makePut("truck/1/a", "a"), makePut("truck/1/c", "c"),
			makePut("truck/10", hiddenValue), makeLeasedPut("truck/2/a", 1)))
		leader.commit()
		access := leader.getAccess(truckKey)
		listProtected := func() (keyValues []record.KeyValue) {
			require.NoError(t, leader.replica.Scan([]byte{0}, nil, store.Query{}, func(keyValue record.KeyValue) bool {
				if !access.Principal.Write.ContainsKey(keyValue.Key) {
					keyValues = append(keyValues, keyValue)
				}
				return true
			}))
			return keyValues
		}
		expected := listProtected()

		for _, encoded := range [][]byte{first, second} {
			response := leader.executeEncoded(access, encoded)
			if response != nil && !bytes.Contains(slices.Concat(first, second), []byte(hiddenValue)) {
				require.NotContains(t, string(protocol.AppendResponse(nil, response)), hiddenValue)
			}
		}
		leader.advanceClock(2 * namedRetention)
		require.Equal(t, expected, listProtected())
	})
}
