package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// FuzzDecodeSnapshot adds valid checksums, so that mutations reach the parsers.
func FuzzDecodeSnapshot(f *testing.F) {
	sample := progress{chunkCount: 1, state: engine.State{Position: Position{RaftIndex: 3, LogIndex: 5}, Filter: Filter{Prefixes: membership.Prefixes{"a"}}}}
	changes := []datafile.Change{{Change: record.Change{Kind: record.KindPut, KeyValue: record.KeyValue{Key: []byte("ab"), Value: []byte("value"), ModIndex: 4}}}}
	blocks := datafile.PackValues(nil, changes)
	metadata, err := record.DecodeBlock(nil, datafile.AppendChanges(nil, changes))
	require.NoError(f, err)
	f.Add(sample.append(nil), metadata, blocks)
	f.Add(sample.append([]byte{1, 1, 0}), []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, header, metadata, blocks []byte) {
		message := append([]byte{snapshotVersion}, header...)
		if decoded, err := decodeCursor(wire.AppendChecksum(message, 0)); err == nil {
			again, err := decodeCursor(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
		message = wire.AppendBytes(wire.AppendBytes(message, record.AppendBlock(nil, metadata)), blocks)
		decoded, err := decodeChunk(wire.AppendChecksum(message, 0))
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidSnapshot)
			return
		}
		changes := datafile.AppendChanges(nil, decoded.changes)
		again, err := decodeChunk(encodeChunk(&decoded.progress, changes, decoded.blocks, decoded.omittedHash))
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}
