package syncutil_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

func TestFakeTimeAdvancesWhileGoroutinesWaitForTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex syncutil.RWMutex
		var goroutines sync.WaitGroup
		start, isWriting := time.Now(), false
		for range 3 {
			goroutines.Go(func() {
				mutex.Lock()
				defer mutex.Unlock()
				isWriting = true
				time.Sleep(time.Second)
				isWriting = false
			})
			synctest.Wait()
			goroutines.Go(func() {
				mutex.RLock()
				defer mutex.RUnlock()
				assert.False(t, isWriting)
			})
		}
		goroutines.Wait()
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}

func TestTryLockAndUnlockCheckTheState(t *testing.T) {
	var mutex syncutil.Mutex
	require.True(t, mutex.TryLock())
	require.False(t, mutex.TryLock())
	mutex.Unlock()
	require.Panics(t, mutex.Unlock)
}
