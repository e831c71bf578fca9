package feed

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/leaffilter"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// routeInterval makes one pass of the router cover several of a voter's entries.
	routeInterval = 2 * time.Millisecond
	// An upstream sends about maxIndexMessageRate messages a second that only move a leaf's log index: one for each
	// leaf every leafIndexInterval up to 200 leaves, and one for each heartbeat from 1,000.
	maxIndexMessageRate = 2000
)

// leafRoutes runs the router of a Server while it is needed.
type leafRoutes struct {
	*leaffilter.Router
	store       *store.Store
	streamAdded chan struct{}
}

// leafRoute is one stream's view of the router.
type leafRoute struct {
	prefixes membership.PrefixIndex
	matched  chan struct{}
}

// open returns the route of a stream with filter, which the caller must close.
func (r *leafRoutes) open(filter store.Filter) (route leafRoute, closeRoute func()) {
	route = leafRoute{prefixes: filter.Prefixes.BuildIndex(), matched: make(chan struct{}, 1)}
	closeRoute = r.AddListener(route.prefixes, route.matched)
	r.Advance(r.store.Position().RaftIndex)
	syncutil.Notify(r.streamAdded)
	return route, closeRoute
}

// run routes each applied entry while a leaf has a stream. A feed server always does, because any leaf may come.
func (r *leafRoutes) run(ctx context.Context, isFeedServer func() bool) {
	for ctx.Err() == nil {
		var storeChanged <-chan struct{}
		var markCheck <-chan time.Time
		if isFeedServer() || !r.StopIfUnused() {
			storeChanged = r.store.Changed()
			r.Advance(r.store.Position().RaftIndex)
			_ = syncutil.Sleep(ctx, routeInterval) // the loop checks ctx
		} else {
			markCheck = time.After(time.Second)
		}
		select {
		case <-storeChanged:
		case <-markCheck:
		case <-r.streamAdded:
		case <-ctx.Done():
		}
	}
}

// getIndexInterval returns the time between two messages without changes to one of leafCount leaves.
func getIndexInterval(leafCount int) time.Duration {
	return min(max(time.Duration(leafCount)*time.Second/maxIndexMessageRate, leafIndexInterval), heartbeatInterval)
}
