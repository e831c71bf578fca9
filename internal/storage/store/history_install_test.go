package store_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/delvane/peerlog/internal/storage/store"
)

func TestGapQueriesDoNotDeadlockWithInstall(t *testing.T) {
	for name, queryGap := range map[string]func(r gappedReplica, missingIndex uint64){
		"ListGaps": func(r gappedReplica, _ uint64) {
			_, err := r.ListGaps()
			assert.NoError(r.t, err)
		},
		"FindRaftIndex": func(r gappedReplica, missingIndex uint64) {
			_, err := r.FindRaftIndex(missingIndex)
			assert.ErrorIs(r.t, err, store.ErrBackfillPending)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, source := newGappedReplica(t, 1), newReplica(t, store.Options{})
			r.EnableBackfill(true)
			missingIndex := r.getBound(150).LogIndex
			// A deadlocked store cannot close, so t.Fatal would hang in the cleanup.
			defer time.AfterFunc(time.Minute, func() { panic(name + " and Install have deadlocked") }).Stop()
			var readers sync.WaitGroup
			defer readers.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for range 4 {
				readers.Go(func() {
					for ctx.Err() == nil && !t.Failed() {
						queryGap(r, missingIndex)
					}
				})
			}
			for range 30 {
				r.model.Generate(1)
				source.CatchUp(t, r.model)
				r.InstallFrom(t, source, fullFilter, nil)
			}
		})
	}
}
