package node

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/server/grouplag"
)

const groupMeasurementInterval = 2 * time.Second

// startGroupMonitor makes the leader measure the lag of the consumer groups.
func (i *instance) startGroupMonitor() {
	i.groups = grouplag.NewMonitor(i.store, i.log.EstimateBytesAfter)
	i.registry.MustRegister(i.groups)
	if !i.config.Role.IsFullReplica() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var measurer sync.WaitGroup
	measurer.Go(func() {
		for syncutil.Sleep(ctx, groupMeasurementInterval) == nil {
			if !i.isLeader() {
				i.groups.Clear()
			} else if err := i.groups.Measure(); err != nil {
				i.logger.Warn("cannot measure the lag of the consumer groups", "error", err)
			}
		}
	})
	i.onStop(func() {
		cancel()
		measurer.Wait()
	})
}
