package store_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
)

func TestOnlyLastChunkHasMemberList(t *testing.T) {
	t.Parallel()
	source, model := newSource(t, store.Options{}, 200)
	require.NotNil(t, source.Members())
	replica := newReplica(t, store.Options{})
	target := openImport(t, replica, fullFilter)
	export, err := source.OpenExport(target.Cursor(), fullFilter)
	require.NoError(t, err)
	defer export.Close()
	export.StartWithSmallChunks()
	var info store.ChunkInfo
	for {
		chunk, err := export.Next(t.Context())
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		info, err = store.InspectChunk(chunk)
		require.NoError(t, err)
		require.Equal(t, info.IsLast, info.Members != nil, "chunk %d", info.Number)
		require.NoError(t, target.Add(chunk))
	}
	require.Greater(t, info.Number, uint64(2))
	require.False(t, bytes.Contains(target.Cursor(), source.Members().Append(nil)), "the cursor has the list")
	_, err = target.Install()
	require.NoError(t, err)
	replica.CheckState(t, model)
}
