package chaos

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// The range of a random pause, and of the time between two.
const minRandomPause, maxRandomPause = 5 * time.Millisecond, 50 * time.Millisecond

// Starve lets nodes run for a tenth of each period, as a CPU quota does, until heal is called.
func (ns *nodeSet) Starve(period time.Duration, nodes ...*Node) (heal func()) {
	return ns.pauseRepeatedly(nodes, func() (pause, gap time.Duration) { return period - period/10, period / 10 })
}

// PauseAtRandom pauses n for half of the time, as a hypervisor with other tenants does, until heal is called.
func (ns *nodeSet) PauseAtRandom(n *Node) (heal func()) {
	random := rand.New(rand.NewPCG(ns.Random.Uint64(), 0))
	drawDuration := func() time.Duration {
		return minRandomPause + time.Duration(random.Int64N(int64(maxRandomPause-minRandomPause)))
	}
	return ns.pauseRepeatedly([]*Node{n}, func() (pause, gap time.Duration) { return drawDuration(), drawDuration() })
}

func (ns *nodeSet) pauseRepeatedly(nodes []*Node, getDurations func() (pause, gap time.Duration)) (heal func()) {
	ctx, cancel := context.WithCancel(ns.Context)
	var running sync.WaitGroup
	for _, n := range nodes {
		running.Go(func() {
			for isRunning := true; isRunning; {
				pause, gap := getDurations()
				_ = n.Pause() // another fault may have stopped it
				sleepUntilDone(ctx, pause)
				_ = n.Resume()
				isRunning = sleepUntilDone(ctx, gap)
			}
		})
	}
	return ns.HealAtEnd(func() {
		cancel()
		running.Wait()
	})
}
