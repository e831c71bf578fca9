package sitebench

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

const throughputBlockBytes = 256 << 10

// Throughput is the rate of one plain TCP connection from a voter's host, before any load.
type Throughput struct {
	Source        string  `json:"source"`
	MbitPerSecond float64 `json:"mbit_per_second"`
}

// listThroughputSources returns the first voter of each host that has one. Its spare ports are free.
func (h *hostRun) listThroughputSources() []inventory.Placement {
	voters := slices.DeleteFunc(slices.Clone(h.placements), func(p inventory.Placement) bool {
		return p.Member.Role != membership.RoleVoter
	})
	return slices.CompactFunc(voters, func(a, b inventory.Placement) bool { return a.Host == b.Host })
}

// measureThroughput has every host download from a voter's host. The hosts that share a source take turns.
func (h *hostRun) measureThroughput(ctx context.Context) error {
	duration := h.Plan.ThroughputTest.Duration
	if duration == 0 {
		return nil
	}
	sources := h.listThroughputSources()
	isOwn := func(p inventory.Placement) bool { return p.Host.Name == h.Host.Name }
	if index := slices.IndexFunc(sources, isOwn); index >= 0 {
		listener, err := net.Listen("tcp4", sources[index].ListSpareAddresses()[0])
		if err != nil {
			return fmt.Errorf("throughput test: %w", err)
		}
		var serving sync.WaitGroup
		defer serving.Wait()
		defer listener.Close()
		serving.Go(func() { h.serveDownloads(listener) })
	}
	start, err := h.waitForHosts(ctx, "throughput")
	if err != nil {
		return err
	}
	hostIndex := slices.IndexFunc(h.Inventory.Hosts, func(host inventory.Host) bool { return host.Name == h.Host.Name })
	source := sources[(hostIndex+1)%len(sources)]
	if !isOwn(source) {
		now, _ := h.prober.readSharedClock()
		_ = syncutil.Sleep(ctx, start+time.Duration(hostIndex/len(sources))*duration-now)
		rate, err := h.measureDownload(ctx, source.ListSpareAddresses()[0])
		if err != nil { // the other hosts would wait forever if this one stopped
			h.Logger.Warn("the throughput test failed", "source", source.Host.Name, "error", err)
		}
		h.throughput = Throughput{Source: source.Host.Name, MbitPerSecond: rate}
	}
	_, err = h.waitForHosts(ctx, "throughput-end")
	return err
}

// serveDownloads sends zeros to each host of the inventory that connects, until listener is closed.
func (h *hostRun) serveDownloads(listener net.Listener) {
	var downloads sync.WaitGroup
	defer downloads.Wait()
	block := make([]byte, throughputBlockBytes)
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		downloads.Go(func() {
			defer connection.Close()
			ip := netip.MustParseAddrPort(connection.RemoteAddr().String()).Addr().String()
			if !slices.ContainsFunc(h.Inventory.Hosts, func(host inventory.Host) bool { return host.Address == ip }) {
				return
			}
			err := connection.SetWriteDeadline(time.Now().Add(h.Plan.ThroughputTest.Duration))
			for err == nil {
				_, err = connection.Write(block)
			}
		})
	}
}

func (h *hostRun) measureDownload(ctx context.Context, address string) (mbitPerSecond float64, err error) {
	dialer := net.Dialer{Timeout: pollTimeout, LocalAddr: &net.TCPAddr{IP: net.ParseIP(h.Host.Address)}}
	connection, err := dialer.DialContext(ctx, "tcp4", address)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	start := time.Now()
	if err := connection.SetReadDeadline(start.Add(h.Plan.ThroughputTest.Duration + progressInterval)); err != nil {
		return 0, err
	}
	// The wrappers make the copy use the large buffer.
	buffer := make([]byte, throughputBlockBytes)
	byteCount, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{connection}, buffer)
	return 8 * float64(byteCount) / 1e6 / time.Since(start).Seconds(), err
}
