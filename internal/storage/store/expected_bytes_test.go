package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
)

func TestScanDoesNotDependOnExpectedBytes(t *testing.T) {
	t.Parallel()
	source, model := newSource(t, store.Options{}, 200)
	for _, expectedBytes := range []int{1, 100_000, 1 << 30} {
		for _, isDescending := range []bool{false, true} {
			query := store.Query{ExpectedBytes: expectedBytes, Descending: isDescending, MaxWorkers: 2}
			require.NoError(t, source.CheckScan(t, model, nil, nil, query))
		}
	}
}
