package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"

	"github.com/delvane/peerlog/internal/base/tcpport"
)

// Ports come from below the ephemeral range, so an outgoing connection cannot
// take the port of a node that is down. They are handed out in blocks. A cluster
// listens on the first port of each of its blocks for as long as it runs, which
// keeps other clusters out of the block.
const (
	firstPort            = 10240
	defaultEphemeralPort = 32768
	portsPerBlock        = 32
	maxNodes             = 4000
)

type portAllocator struct {
	blocks     []int // the first port of each reserved block
	guards     []net.Listener
	next, stop int // the unused ports of the newest block
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func (a *portAllocator) reserveBlock(block int) error {
	guard, err := tcpport.Listen(formatAddress(block))
	if err == nil {
		a.blocks, a.guards = append(a.blocks, block), append(a.guards, guard)
	}
	return err
}

// reserveFreeBlock picks at random, so a stopped cluster is likely to find its blocks free again.
func (a *portAllocator) reserveFreeBlock() error {
	var err error
	limit := getPortLimit()
	for _, index := range rand.Perm((limit - firstPort) / portsPerBlock) {
		block := firstPort + index*portsPerBlock
		if err = a.reserveBlock(block); err == nil {
			a.next, a.stop = block+1, block+portsPerBlock
			return nil
		}
	}
	return fmt.Errorf("no free block of %d loopback ports between %d and %d: %w", portsPerBlock, firstPort, limit, err)
}

func (a *portAllocator) allocateAddresses(count int) ([]string, error) {
	var addresses []string
	for len(addresses) < count {
		if a.next == a.stop {
			if err := a.reserveFreeBlock(); err != nil {
				return nil, err
			}
		}
		if address := formatAddress(a.next); isAddressFree(address) {
			addresses = append(addresses, address)
		}
		a.next++
	}
	return addresses, nil
}

// ReserveAddresses returns free loopback addresses that no cluster or outgoing connection takes before release.
func ReserveAddresses(count int) (addresses []string, release func(), err error) {
	allocator := &portAllocator{}
	if addresses, err = allocator.allocateAddresses(count); err != nil {
		allocator.release()
		return nil, nil, err
	}
	return addresses, allocator.release, nil
}

func isAddressFree(address string) bool {
	listener, err := tcpport.Listen(address)
	return err == nil && listener.Close() == nil
}

func (a *portAllocator) release() {
	for _, guard := range a.guards {
		_ = guard.Close()
	}
}

// getPortLimit returns the start of the ephemeral range, unless that would leave too few ports.
func getPortLimit() int {
	const minPortCount = 4096
	var limit int
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(content), &limit); err != nil || limit < firstPort+minPortCount {
		return defaultEphemeralPort
	}
	return limit
}
