package syncutil_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

func TestNotificationsCoalesce(t *testing.T) {
	channel := make(chan struct{}, 1)
	syncutil.Notify(channel)
	syncutil.Notify(channel)
	require.Len(t, channel, 1)
}

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		startTime := time.Now()
		require.NoError(t, syncutil.Sleep(ctx, 2*time.Second))
		require.Equal(t, 2*time.Second, time.Since(startTime))
		require.ErrorIs(t, syncutil.Sleep(ctx, time.Hour), context.DeadlineExceeded)
		require.Equal(t, 3*time.Second, time.Since(startTime))
	})
}
