package backup

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// indexReceiver records the Raft index of each entry, and ends the stream at its first mark.
type indexReceiver struct{ indexes []uint64 }

var errMarked = errors.New("the stream is current")

func (*indexReceiver) SetFoundingIndex(uint64) {}
func (*indexReceiver) MarkCurrent() error      { return errMarked }

func (r *indexReceiver) AddEntry(entry LogEntry) error {
	r.indexes = append(r.indexes, entry.Index)
	return nil
}

func TestLogStreamContinuesOnlyItsOwnHistory(t *testing.T) {
	replica, err := OpenReplica(vfs.NewMem(), "/log", "/state")
	require.NoError(t, err)
	defer replica.Close()
	require.NoError(t, replica.ReplayEntries([]wal.Entry{{Index: 1, Term: 1}, {Index: 2, Term: 3}, {Index: 3, Term: 3}}))
	errNoQuorum := errors.New("no quorum")
	for name, test := range map[string]struct {
		request         LogRequest
		currencyErr     error
		expectedErr     error
		expectedIndexes []uint64
	}{
		"empty archive": {expectedErr: errMarked, expectedIndexes: []uint64{1, 2, 3}},
		"prefix of the log": {
			request: LogRequest{AfterIndex: 2, AfterTerm: 3}, expectedErr: errMarked, expectedIndexes: []uint64{3},
		},
		"lost entry":     {request: LogRequest{AfterIndex: 2, AfterTerm: 1}, expectedErr: ErrOtherHistory},
		"shorter log":    {request: LogRequest{AfterIndex: 4, AfterTerm: 3}, expectedErr: ErrOtherHistory},
		"other founding": {request: LogRequest{AfterIndex: 2, AfterTerm: 3, FoundingIndex: 1}, expectedErr: ErrOtherHistory},
		"node that lags": {
			request: LogRequest{AfterIndex: 4, AfterTerm: 3}, currencyErr: errNoQuorum, expectedErr: errNoQuorum,
		},
		"node without a quorum": {
			request: LogRequest{AfterIndex: 1, AfterTerm: 1}, currencyErr: errNoQuorum,
			expectedErr: errNoQuorum, expectedIndexes: []uint64{2, 3},
		},
	} {
		var receiver indexReceiver
		sender := logSender{
			state: replica.Store, request: test.request,
			sendRecord:       func(encoded []byte) error { return passLogRecord(wire.NewDecoder(encoded), &receiver) },
			waitUntilCurrent: func() error { return test.currencyErr },
		}
		require.ErrorIs(t, sender.run(t.Context()), test.expectedErr, name)
		require.Equal(t, test.expectedIndexes, receiver.indexes, name)
	}
}
