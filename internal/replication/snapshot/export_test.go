package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/testkit/race"
)

func TestReceiverThatIsAheadDelaysNoOtherSnapshot(t *testing.T) {
	race.SerializeGoroutines()
	synctest.Test(t, func(t *testing.T) {
		source, ahead, model := storetest.NewReplica(t, store.Options{}), storetest.NewReplica(t, store.Options{}), storetest.NewModel(1, 30, 400)
		model.Generate(2)
		ahead.CatchUp(t, model)
		target, err := ahead.OpenImport(Everything)
		require.NoError(t, err)
		defer target.Close()
		exporter := NewExporter(ExporterConfig{Store: source.Store, Log: source.Log})
		sendSnapshot := func(cursor []byte) error {
			export, err := exporter.Open(Request{Cursor: cursor, Filter: Everything, Version: version.Current})
			if err != nil {
				return err
			}
			defer export.Close()
			return SendChunks(t.Context(), export, func(Chunk) error { return nil })
		}
		aheadResult := make(chan error, 1)
		go func() { aheadResult <- sendSnapshot(target.Cursor()) }()
		synctest.Wait()

		startTime := time.Now()
		require.NoError(t, sendSnapshot(nil))
		require.Zero(t, time.Since(startTime))
		require.ErrorContains(t, <-aheadResult, "must reach Raft index 2")
	})
}
