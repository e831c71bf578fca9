package background_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/background"
)

func newBudget(isIdle bool) *background.Budget {
	return background.NewBudget(func() bool { return isIdle })
}

// runSteps performs 100 ms of work in steps that are shorter than a pause.
func runSteps(t *testing.T, budget *background.Budget, priority background.Priority) {
	for range 200 {
		assert.NoError(t, budget.RunStep(t.Context(), priority, func() error {
			time.Sleep(500 * time.Microsecond)
			return nil
		}))
	}
}

func TestPausesFollowPriority(t *testing.T) {
	for _, test := range []struct {
		priority         background.Priority
		isIdle           bool
		expectedDuration time.Duration
	}{
		{priority: -5, expectedDuration: 400 * time.Millisecond},
		{priority: background.PriorityLow, expectedDuration: 400 * time.Millisecond},
		{priority: background.PriorityNormal, expectedDuration: 200 * time.Millisecond},
		{priority: background.PriorityHigh, expectedDuration: 100 * time.Millisecond},
		{priority: background.PriorityLow, isIdle: true, expectedDuration: 100 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			runSteps(t, newBudget(test.isIdle), test.priority)
			require.InDelta(t, test.expectedDuration, time.Since(startTime), float64(2*time.Millisecond), "%+v", test)
		})
	}
}

func TestJobsShareOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startTime := newBudget(false), time.Now()
		var jobs sync.WaitGroup
		for range 3 {
			jobs.Go(func() { runSteps(t, budget, background.PriorityNormal) })
		}
		jobs.Go(func() {
			for range 100 {
				stepStartTime := time.Now()
				time.Sleep(time.Millisecond)
				assert.NoError(t, budget.Pause(t.Context(), background.PriorityLow, stepStartTime))
			}
		})
		jobs.Wait()
		require.InEpsilon(t, 3*200*time.Millisecond+400*time.Millisecond, time.Since(startTime), 0.02)
	})
}

func TestHungStepDelaysNeitherOverdueWorkNorCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startTime := newBudget(false), time.Now()
		var hung sync.WaitGroup
		hung.Go(func() {
			assert.NoError(t, budget.RunStep(t.Context(), background.PriorityLow, func() error {
				time.Sleep(time.Minute)
				return nil
			}))
		})
		synctest.Wait()
		runSteps(t, budget, background.PriorityHigh)
		require.Equal(t, 100*time.Millisecond, time.Since(startTime))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, budget.RunStep(ctx, background.PriorityNormal, nil), context.DeadlineExceeded)
		hung.Wait()
		require.Equal(t, time.Minute+300*time.Millisecond, time.Since(startTime), "the pause after a stall is bounded")
	})
}
