package store_test

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// exportUnderLoad returns a snapshot of source during which several times its live data is written.
func exportUnderLoad(
	t *testing.T, source *storetest.Replica, model *storetest.Model, configure func(*store.Export),
) (chunks [][]byte) {
	export, err := source.OpenExport(nil, fullFilter)
	require.NoError(t, err)
	defer export.Close()
	configure(export)
	for {
		chunk, err := export.Next(t.Context())
		if errors.Is(err, io.EOF) {
			return chunks
		}
		require.NoError(t, err)
		if chunks = append(chunks, chunk); len(chunks) <= 6 {
			model.Generate(150)
			source.CatchUp(t, model)
		}
	}
}

// installChunks checks the state that chunks give, and returns the size of its files.
func installChunks(t *testing.T, model *storetest.Model, chunks [][]byte) (fileBytes int64) {
	replica := newReplica(t, store.Options{DefersMaintenance: true})
	target := openImport(t, replica, fullFilter)
	for _, chunk := range chunks {
		require.NoError(t, target.Add(chunk))
	}
	fileBytes = measureDataFiles(t, replica)
	_, err := target.Install()
	require.NoError(t, err)
	replica.CheckState(t, model)
	return fileBytes
}

func TestSnapshotUnderLoadNeedsLittleMoreThanTheLiveData(t *testing.T) {
	for _, test := range []struct {
		name       string
		configure  func(*store.Export)
		isFiltered bool
		maxRatio   float64
	}{
		{name: "last changes", configure: (*store.Export).KeepLastChanges, maxRatio: 2.2},
		{name: "superseded changes", configure: func(*store.Export) {}, isFiltered: true, maxRatio: 1.3},
		{name: "both with little memory", isFiltered: true, maxRatio: 1.3, configure: func(export *store.Export) {
			export.KeepLastChanges()
			export.LimitDeferredBytes(1500 << 10)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			model, source := storetest.NewModel(1, 500, 48_000), newReplica(t, store.Options{})
			model.Generate(300)
			source.CatchUp(t, model)
			chunks := exportUnderLoad(t, source, model, test.configure)
			if test.isFiltered {
				var superseded store.SupersededChanges
				for _, chunk := range chunks {
					require.NoError(t, superseded.ScanChunk(chunk))
				}
				for index, chunk := range chunks {
					var err error
					chunks[index], err = superseded.FilterChunk(chunk)
					require.NoError(t, err)
				}
			}
			liveBytes := installChunks(t, model, exportChunks(t, source, nil, fullFilter))
			require.Less(t, float64(installChunks(t, model, chunks))/float64(liveBytes), test.maxRatio)
		})
	}
}
