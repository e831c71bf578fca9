package protocol

import (
	"crypto/rand"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

var (
	sampleKeyValue = record.KeyValue{Key: []byte("k"), Value: []byte{0, 0xff}, CreateIndex: 2, ModIndex: 300, Version: 4, Lease: -5}
	sampleVoter    = membership.Member{Name: "a1", Key: identity.Key{1}, Role: membership.RoleVoter}
)

// checkCodec checks that each sample survives a round trip and that no proper
// prefix of it decodes, then fuzzes the decoder from the samples.
func checkCodec[T any](f *testing.F, encode func([]byte, *T) []byte, decode func([]byte) (*T, error), samples ...*T) {
	for _, sample := range samples {
		encoded := encode(nil, sample)
		decoded, err := decode(encoded)
		require.NoError(f, err)
		require.Equal(f, sample, decoded)
		for length := range encoded {
			_, err := decode(encoded[:length])
			require.Error(f, err, "prefix of %d bytes", length)
		}
		_, err = decode(append([]byte{FormatVersion + 1}, encoded[1:]...))
		require.ErrorContains(f, err, "format version")
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := decode(encoded)
		if err != nil {
			return
		}
		decodedAgain, err := decode(encode(nil, decoded))
		require.NoError(t, err)
		require.Equal(t, decoded, decodedAgain)
	})
}

func FuzzRequest(f *testing.F) {
	keyRange := KeyRange{Key: []byte("a"), End: []byte("b")}
	checkCodec(f, AppendRequest, DecodeRequest,
		&Request{Kind: KindOpenSession},
		&Request{Kind: KindTxn, Txn: &Txn{}},
		&Request{
			Kind:   KindTxn,
			ID:     RequestID{Session: 1 << 63, Sequence: 9, FirstPending: 7, Name: "id"},
			Origin: Origin{Forwarded: true, Key: identity.Key{9}},
			Read:   ReadOptions{Local: true, MinIndex: 8, MaxStaleness: time.Second},
			Txn: &Txn{
				Compares: []Compare{{KeyRange: keyRange, Field: FieldLease, Relation: RelationLess, Number: -1, Value: []byte("v")}},
				Then: []Operation{
					{Kind: OperationPut, KeyRange: keyRange, Value: []byte("v"), Lease: -3, KeepValue: true, KeepLease: true, PreviousValue: true},
					{Kind: OperationTxn, Txn: &Txn{Else: []Operation{{Kind: OperationDelete, KeyRange: keyRange}}}},
				},
				Else: []Operation{{Kind: OperationRange, Range: &RangeOptions{
					Limit: 1, AtIndex: 2, SortField: FieldValue, Descending: true, KeysOnly: true, CountOnly: true, SkipCount: true,
					PageBytes: 3, MinModIndex: 5, MaxModIndex: 6, MinCreateIndex: 7, MaxCreateIndex: 8,
				}}},
			},
		},
		&Request{
			Kind: KindChangeMembers, Lease: 1, TTL: -2, IncludeKeys: true, Name: "n", Index: 3, Prefixes: membership.Prefixes{"", "p"},
			MemberChange: &MemberChange{Add: []membership.Member{sampleVoter}, Update: []membership.Member{{Name: "b"}}, Remove: []string{"c"}},
		})
}

func FuzzResponse(f *testing.F) {
	members, err := membership.NewList([]membership.Member{sampleVoter})
	require.NoError(f, err)
	checkCodec(f, AppendResponse,
		DecodeResponse,
		&Response{Txn: &TxnResult{}},
		&Response{
			LogIndex: 9,
			Txn: &TxnResult{Succeeded: true, Results: []OperationResult{
				{LogIndex: 8, KeyValues: []record.KeyValue{sampleKeyValue}, Count: 2, More: true},
				{LogIndex: 10, Txn: &TxnResult{Results: []OperationResult{{LogIndex: 9}}}},
			}},
			Session: 3, Lease: &Lease{ID: -1, TTL: 2, Remaining: 3, Keys: [][]byte{[]byte("k")}}, Leases: []int64{4, -5},
			Lock: &Lock{Key: []byte("l"), Token: 6}, Members: members, Status: []byte("{}"), StateHash: &StateHash{Hash: [16]byte{7}, KeyCount: 8},
		})
}

func FuzzError(f *testing.F) {
	checkCodec(f, AppendError,
		DecodeError, &Error{Code: CodeOverloaded},
		&Error{Code: CodeNotLeader, Message: "m", Leader: identity.Key{1}, Index: 2})
}

func FuzzWatchRequest(f *testing.F) {
	checkCodec(f, AppendWatchRequest,
		DecodeWatchRequest, &WatchRequest{}, &WatchRequest{
			KeyRange: NewPrefixRange([]byte("p")), StartIndex: 1, EndIndex: 2, ProgressInterval: 3,
			IncludeEvents: true, OmitPuts: true, OmitDeletes: true, PreviousValue: true,
		})
}

func FuzzWatchResponse(f *testing.F) {
	checkCodec(f, bindVersion(AppendWatchResponse),
		DecodeWatchResponse, &WatchResponse{}, &WatchResponse{LogIndex: 1, Events: []WatchEvent{
			{Change: record.Change{Kind: record.KindPut, KeyValue: sampleKeyValue}, Previous: &sampleKeyValue},
			{Change: record.Change{Kind: record.KindEvent}},
		}})
}

func TestDecodeRequestEnforcesTxnLimits(t *testing.T) {
	decodeTxn := func(txn *Txn) error {
		_, err := DecodeRequest(AppendRequest(nil, &Request{Kind: KindTxn, Txn: txn}))
		return err
	}
	nested := &Txn{}
	for range MaxTxnDepth - 1 {
		nested = &Txn{Then: []Operation{{Kind: OperationTxn, Txn: nested}}}
	}
	require.NoError(t, decodeTxn(nested))
	require.Equal(t, CodeTooManyOperations, GetCode(decodeTxn(&Txn{Else: []Operation{{Kind: OperationTxn, Txn: nested}}})))

	wide := &Txn{Compares: make([]Compare, MaxTxnOperations)}
	require.NoError(t, decodeTxn(wide))
	wide.Then = []Operation{{Kind: OperationRange}}
	require.Equal(t, CodeTooManyOperations, GetCode(decodeTxn(wide)))
}

// Existing logs hold responses and hashes of request bodies, so these bytes must not change.
func TestStoredFormatsAreStable(t *testing.T) {
	put := &Request{Kind: KindTxn, Txn: &Txn{Then: []Operation{{Kind: OperationPut, KeyRange: KeyRange{Key: []byte("k")}, Value: []byte("v")}}}}
	require.Equal(t, "010100010202016b017600", hex.EncodeToString(AppendRequestBody(nil, put)))
	response := &Response{LogIndex: 300, Txn: &TxnResult{Succeeded: true, Results: []OperationResult{{LogIndex: 300}}}}
	require.Equal(t, "0101ac02010100", hex.EncodeToString(AppendResponse(nil, response)))
}

func FuzzView(f *testing.F) {
	checkCodec(f, AppendView, DecodeView, &View{},
		&View{Term: 300, Leader: identity.Key{1}, MembersVersion: 2, IsInMinority: true, ClusterVersion: version.V2})
}

type assemblingWriter struct {
	assembler MessageAssembler
	messages  [][]byte
}

func (w *assemblingWriter) WriteFrame(frameType uint8, parts ...[]byte) error {
	message, err := w.assembler.Add(frameType, slices.Concat(parts...))
	if err == nil && frameType != FramePart {
		w.messages = append(w.messages, message)
	}
	return err
}

func TestMessagesAreSplitAndJoined(t *testing.T) {
	stream := &assemblingWriter{assembler: MessageAssembler{MaxBytes: 3*maxPartBytes + 1}}
	writer := MessageWriter{Stream: stream}
	var expected [][]byte
	for _, size := range []int{0, maxPartBytes, maxPartBytes + 1, 3 * maxPartBytes, 1} {
		body := make([]byte, size)
		rand.Read(body)
		require.NoError(t, writer.Write(FrameRequest, []byte{7}, body))
		expected = append(expected, append([]byte{7}, body...))
	}
	require.Equal(t, expected, stream.messages)
	require.ErrorContains(t, writer.Write(FrameRequest, []byte{7}, make([]byte, 3*maxPartBytes+1)), "above the limit")
}

// bindVersion returns the encoder for a reader of the current version.
func bindVersion[T any](encode func([]byte, version.Protocol, *T) []byte) func([]byte, *T) []byte {
	return func(buffer []byte, value *T) []byte { return encode(buffer, version.Current, value) }
}
