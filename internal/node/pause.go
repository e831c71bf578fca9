package node

import (
	"context"
	"sync"

	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/format/membership"
)

// startPauseMonitor leaves i.pauses nil on a leaf that passes on no write, which then needs no timer while it is idle.
func (i *instance) startPauseMonitor() {
	if i.config.Role == membership.RoleLeaf && i.config.EtcdAddress == "" {
		return
	}
	i.pauses = suspend.NewPauseMonitor()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { i.pauses.Run(ctx) })
	i.onStop(func() {
		cancel()
		running.Wait()
	})
}
