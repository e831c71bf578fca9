package consensus

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/wal"
	"github.com/delvane/peerlog/internal/wire"
)

func encodeMessage(m *message) []byte { return bytes.Join(m.encode(nil, nil), nil) }

var sampleMessages = []*message{
	{kind: kindAppend, from: 1, to: 2, term: 5, index: 9, logTerm: 4, commit: 8, entries: []wal.Entry{
		{Index: 10, Term: 4, Data: []byte("batch")},
		{Index: 11, Term: 5, Control: encodeBootControl(identity.BootID{1})},
		{Index: 12, Term: 5, Control: voterChangeControl, Data: []byte("members")},
	}},
	{kind: kindAppendResponse, from: 2, to: 1, term: 5, index: 9, hint: 3, flags: flagRejected},
	{kind: kindRecoveryVote, from: 2, to: 1, term: 7, sequence: 1 << 63, trust: trustPresumed, bootID: identity.BootID{2}},
	{kind: kindReport, from: 2, flags: flagHasLeader | flagForced, trust: trustVerified},
}

func TestMessageRoundTrip(t *testing.T) {
	for _, expected := range sampleMessages {
		actual, err := decodeMessage(uint8(expected.kind), encodeMessage(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	entries := sampleMessages[0].entries
	require.Equal(t, entries, convertFromRaft(convertToRaft(entries)))
	require.Same(t, &entries[0].Data[0], &sampleMessages[0].encode(nil, nil)[1][0], "encode copied entry data")
}

func TestInvalidMessages(t *testing.T) {
	for name, m := range map[string]*message{
		"unknown kind":          {kind: 99, term: 1},
		"term 0":                {kind: kindHeartbeat},
		"huge term":             {kind: kindHeartbeat, term: 1 << 63},
		"unknown trust":         {kind: kindReport, trust: 9},
		"index without term":    {kind: kindAppend, term: 1, index: 5},
		"gap":                   {kind: kindAppend, term: 1, entries: []wal.Entry{{Index: 2, Term: 1}}},
		"entry of a later term": {kind: kindAppend, term: 1, entries: []wal.Entry{{Index: 1, Term: 2}}},
		"decreasing term":       {kind: kindAppend, term: 3, index: 1, logTerm: 3, entries: []wal.Entry{{Index: 2, Term: 2}}},
		"unknown control":       {kind: kindAppend, term: 1, entries: []wal.Entry{{Index: 1, Term: 1, Control: []byte{9}}}},
	} {
		_, err := decodeMessage(uint8(m.kind), encodeMessage(m))
		require.ErrorIs(t, err, wire.ErrMalformed, name)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, m := range sampleMessages {
		f.Add(uint8(m.kind), encodeMessage(m))
	}
	f.Fuzz(func(t *testing.T, messageType uint8, payload []byte) {
		if m, err := decodeMessage(messageType, payload); err == nil {
			again, err := decodeMessage(messageType, encodeMessage(m))
			require.NoError(t, err)
			require.Equal(t, m, again)
		}
	})
}
