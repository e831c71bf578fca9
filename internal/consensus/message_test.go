package consensus

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/transport"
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

// replaceByTransport stops v and returns a bare transport with its key.
func (v *testVoter) replaceByTransport() *transport.Transport {
	v.kill()
	bare := v.newTransport()
	bare.SetMembers(v.cluster.founders)
	require.NoError(v.cluster.t, bare.Start())
	time.Sleep(200 * time.Millisecond)
	return bare
}

func (v *testVoter) getRaftID() uint64 { return v.cluster.founders.FindByKey(v.key).RaftID }

func TestMessageInAnotherVotersNameIsDropped(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others, term := exclude(c.voters, leader), leader.getLeadership().Term()
		bare := others[0].replaceByTransport()
		defer bare.Close()
		sendAs := func(claimed *testVoter) uint64 {
			m := &message{kind: kindHeartbeat, from: claimed.getRaftID(), to: leader.getRaftID(), term: term + 5}
			require.NoError(c.t, bare.SendMessage(leader.key, uint8(m.kind), encodeMessage(m)))
			time.Sleep(50 * time.Millisecond)
			return leader.node.GetStatus().Term
		}
		require.Equal(c.t, term, sendAs(others[1]))
		require.Equal(c.t, term+5, sendAs(others[0]))
	})
}

// Well-formed but arbitrary messages may break consensus, since voters are
// trusted, but must not panic. Their fields are near the recipient's own.
func TestArbitraryMessagesDoNotPanic(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		sender := exclude(c.voters, leader)[0]
		sender.kill()
		for range 300 * *seedCount {
			for _, v := range c.getRunning() {
				if v.node.Err() != nil {
					continue
				}
				for range 5 {
					m := generateMessage(c.random, v.node.GetStatus())
					m.from, m.to, m.bootID = sender.getRaftID(), v.getRaftID(), v.transport.BootID()
					if decoded, err := decodeMessage(uint8(m.kind), encodeMessage(m)); err == nil {
						v.node.inbox <- envelope{message: decoded, sender: sender.key}
					}
				}
			}
			time.Sleep(time.Duration(c.random.ExpFloat64() * float64(20*time.Millisecond)))
		}
	})
}

func generateMessage(random *rand.Rand, status Status) *message {
	pickNear := func(value uint64) uint64 { return max(value+random.Uint64N(6), 3) - 3 }
	m := &message{
		kind: kind(1 + random.IntN(int(kindLaneProbeResponse))), term: max(status.Term, 1) - 1 + min(random.Uint64N(8), 1),
		index: pickNear(status.CommitIndex), logTerm: pickNear(status.Term), commit: pickNear(status.CommitIndex), hint: pickNear(status.CommitIndex),
		sequence: random.Uint64N(4), flags: flags(random.Uint64N(256)), trust: trust(random.IntN(4)),
	}
	if random.IntN(200) == 0 {
		m.term += 2
	}
	for offset := range random.Uint64N(3) {
		m.entries = append(m.entries, wal.Entry{Index: m.index + offset + 1, Term: m.term})
	}
	return m
}
