package core

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func encodeMessage(m *Message) []byte { return bytes.Join(m.Encode(nil, nil), nil) }

var sampleMessages = []*Message{
	{Kind: KindAppend, From: 1, To: 2, Term: 5, Index: 9, LogTerm: 4, Commit: 8, Entries: []wal.Entry{
		{Index: 10, Term: 4, Data: []byte("batch")},
		{Index: 11, Term: 5, Control: encodeBootControl(identity.BootID{1})},
		{Index: 12, Term: 5, Control: VoterChangeControl, Data: []byte("members")},
	}},
	{Kind: KindAppend, From: 1, To: 2, Term: 5, StartID: 1 << 63, ElectorID: 7, Entries: []wal.Entry{
		{Index: 1, Term: 5, Control: startControl, Data: encodeStartBatch([]Start{{RaftID: 2, StartID: 7}}, nil, 1)},
	}},
	{Kind: KindAppendResponse, From: 2, To: 1, Term: 5, Index: 9, Hint: 3, Flags: FlagRejected, DiskStatus: DiskVerified},
	{Kind: KindVoteResponse, From: 2, To: 1, Term: 7, Sequence: 1 << 63, DiskStatus: DiskUnverified, StartID: 9},
	{Kind: KindReport, From: 2, Flags: FlagHasLeader | FlagCopying, DiskStatus: DiskVerified},
	{Kind: KindAnnouncement, From: 2, To: 3, Index: 9, LogTerm: 5, DiskStatus: DiskVerified, StartID: 9},
	{Kind: KindProbeResponse, From: 2, To: 1, Index: 8e8, Hint: 1e8, Sequence: 1 << 63, Flags: FlagStalled},
	{Kind: KindRoundTrips, From: 2, To: 3, Flags: FlagPreferred, RoundTrips: []RoundTrip{{RaftID: 1, Duration: 20e6}}},
}

// A voter of version 1 reads only the first header, and counts every response that it can read.
func TestOnlyVerifiedResponsesHaveTheFirstHeader(t *testing.T) {
	response := &Message{Kind: KindAppendResponse, From: 2, To: 1, Term: 5, Index: 9, DiskStatus: DiskVerified}
	require.Equal(t, []byte{1, 2, 1, 5, 9, 0, 0, 0, 0, 0}, encodeMessage(response))
	for diskStatus := range DiskVerified {
		response.DiskStatus = diskStatus
		require.EqualValues(t, 2, encodeMessage(response)[0])
	}
}

func TestMessageRoundTrip(t *testing.T) {
	for _, expected := range sampleMessages {
		actual, err := DecodeMessage(uint8(expected.Kind), encodeMessage(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	entries := sampleMessages[0].Entries
	require.Equal(t, entries, convertFromRaft(convertToRaft(entries)))
	require.Same(t, &entries[0].Data[0], &sampleMessages[0].Encode(nil, nil)[1][0], "encode copied entry data")
}

func TestInvalidMessages(t *testing.T) {
	newAppend := func(term, logTerm uint64, entry wal.Entry) *Message {
		return &Message{Kind: KindAppend, Term: term, Index: 1, LogTerm: logTerm, Entries: []wal.Entry{entry}}
	}
	for name, m := range map[string]*Message{
		"unknown kind":          {Kind: 99, Term: 1},
		"joint recovery":        {Kind: KindRead + 1, Term: 1},
		"term 0":                {Kind: KindHeartbeat},
		"huge term":             {Kind: KindHeartbeat, Term: 1 << 63},
		"unknown trust":         {Kind: KindReport, DiskStatus: 9},
		"index without term":    {Kind: KindAppend, Term: 1, Index: 5},
		"huge round trip":       {Kind: KindRoundTrips, RoundTrips: []RoundTrip{{RaftID: 1, Duration: -1}}},
		"gap":                   newAppend(1, 1, wal.Entry{Index: 3, Term: 1}),
		"entry of a later term": newAppend(1, 1, wal.Entry{Index: 2, Term: 2}),
		"decreasing term":       newAppend(3, 3, wal.Entry{Index: 2, Term: 2}),
		"unknown control":       newAppend(1, 1, wal.Entry{Index: 2, Term: 1, Control: []byte{9}}),
		"start without a batch": newAppend(1, 1, wal.Entry{Index: 2, Term: 1, Control: startControl}),
	} {
		_, err := DecodeMessage(uint8(m.Kind), encodeMessage(m))
		require.ErrorIs(t, err, wire.ErrMalformed, name)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, m := range sampleMessages {
		f.Add(uint8(m.Kind), encodeMessage(m))
	}
	f.Fuzz(func(t *testing.T, messageType uint8, payload []byte) {
		if m, err := DecodeMessage(messageType, payload); err == nil {
			again, err := DecodeMessage(messageType, encodeMessage(m))
			require.NoError(t, err)
			require.Equal(t, m, again)
		}
	})
}
