package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestLinkDropsSupersededAppends(t *testing.T) {
	newAppend := func(to, index uint64, entryCount int) *core.Message {
		return &core.Message{Kind: core.KindAppend, To: to, Term: 1, Index: index, Entries: make([]wal.Entry, entryCount)}
	}
	first, second, third := newAppend(2, 0, 1), newAppend(2, 1, 1), newAppend(2, 2, 1)
	forwarded, notice, resent := newAppend(3, 1, 1), newAppend(2, 1, 0), newAppend(2, 1, 2)
	for name, test := range map[string]struct{ queued, expected []*core.Message }{
		"commit notice": {
			queued: []*core.Message{first, notice, forwarded, second}, expected: []*core.Message{first, forwarded, second},
		},
		"repeated probe": {queued: []*core.Message{second, notice}, expected: []*core.Message{second, notice}},
		"resent entries": {
			queued:   []*core.Message{first, second, forwarded, third, resent},
			expected: []*core.Message{first, forwarded, resent},
		},
	} {
		k := &link{}
		for _, message := range test.queued {
			require.True(t, k.QueueData(message), name)
		}
		require.Equal(t, test.expected, k.takeMessages(nil), name)
		require.Zero(t, k.queuedBytes, name)
	}
}
