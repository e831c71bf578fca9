package node

import (
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/delvane/peerlog/internal/base/share"
)

// httpConnections bounds the connections of the HTTP listener. Its callers are anonymous and so have no
// shares. The least recently used connection gives way, so held connections cannot block a health check.
type httpConnections struct {
	limit share.Limit

	mutex        sync.Mutex // guards the fields below
	conns        []net.Conn // least recently used first
	evictedCount uint64
}

// updateState is an http.Server.ConnState.
func (h *httpConnections) updateState(conn net.Conn, state http.ConnState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := slices.Index(h.conns, conn)
	if index >= 0 {
		h.conns = slices.Delete(h.conns, index, index+1)
	}
	wasEvicted := index < 0 && state != http.StateNew
	if wasEvicted || state == http.StateClosed || state == http.StateHijacked {
		return
	}
	h.conns = append(h.conns, conn)
	if int64(len(h.conns)) > h.limit.Capacity {
		h.conns[0].Close()
		h.conns = slices.Delete(h.conns, 0, 1)
		h.evictedCount++
	}
}

func (h *httpConnections) getUsage() share.Usage {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return share.Usage{Limit: h.limit, Used: int64(len(h.conns)), RefusalCount: h.evictedCount}
}
