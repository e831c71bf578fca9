package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingAcceptFailureCausesHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		var handoverCount atomic.Int32
		go watchAcceptFailures(t.Context(), isFailing.Load, func(context.Context) { handoverCount.Add(1) })
		failFor := func(duration time.Duration) {
			isFailing.Store(true)
			time.Sleep(duration)
			isFailing.Store(false)
			time.Sleep(2 * acceptHandoverInterval)
		}
		time.Sleep(acceptCheckInterval / 2)
		failFor(acceptCheckInterval)
		require.Zero(t, handoverCount.Load())
		failFor(acceptHandoverInterval)
		require.EqualValues(t, 1, handoverCount.Load())
	})
}
