package syncutil

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestCombiningMutexLeavesALateEventToTheBackground(t *testing.T) {
	mutex := NewCombiningMutex()
	require.True(t, mutex.TryLock())
	mutex.Unlock()
	require.Empty(t, mutex.Pending(), "an event that its producer has processed wakes nobody")

	require.True(t, mutex.TryLock())
	require.False(t, mutex.TryLock())
	mutex.Unlock()
	require.Len(t, mutex.Pending(), 1)
}

func TestCombiningMutexLosesNoEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const producerCount, roundCount = 4, 5000
		mutex := NewCombiningMutex()
		var queuedCount atomic.Int64
		processedCount := 0
		processAndUnlock := func() {
			processedCount += int(queuedCount.Swap(0))
			mutex.Unlock()
		}
		go func() {
			for {
				select {
				case <-mutex.Pending():
					mutex.Lock()
					processAndUnlock()
				case <-t.Context().Done():
					return
				}
			}
		}()
		for range roundCount {
			var producers sync.WaitGroup
			for range producerCount {
				producers.Go(func() {
					queuedCount.Add(1)
					if mutex.TryLock() {
						processAndUnlock()
					}
				})
			}
			producers.Wait()
			synctest.Wait()
			require.Zero(t, queuedCount.Load())
		}
		require.Equal(t, producerCount*roundCount, processedCount)
	})
}
