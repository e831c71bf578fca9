package chaos

import (
	"context"
	"sync"
	"time"
)

// Starve lets nodes run for a tenth of each period, as a CPU quota does, until heal is called.
func (r *Run) Starve(period time.Duration, nodes ...*Node) (heal func()) {
	ctx, cancel := context.WithCancel(r.Context)
	var running sync.WaitGroup
	for _, n := range nodes {
		running.Go(func() {
			for isRunning := true; isRunning; isRunning = sleepUntilDone(ctx, period/10) {
				_ = n.Pause() // another fault may have stopped it
				sleepUntilDone(ctx, period-period/10)
				_ = n.Resume()
			}
		})
	}
	return r.HealAtEnd(func() {
		cancel()
		running.Wait()
	})
}
