package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
)

func TestImportSyncsAFastTransferInMidStream(t *testing.T) {
	t.Parallel()
	source, _ := newSource(t, store.Options{}, 200)
	replica := newReplica(t, store.Options{})
	target := openImport(t, replica, fullFilter)
	defer target.Close()
	chunks := exportChunks(t, source, nil, fullFilter)
	require.Greater(t, len(chunks), 3)
	for _, chunk := range chunks {
		require.NoError(t, target.Add(chunk))
		doneBytes, _ := target.Progress()
		_, durableBytes := replica.GetStagedProgress()
		require.Less(t, doneBytes-durableBytes, int64(3<<19))
	}
}
