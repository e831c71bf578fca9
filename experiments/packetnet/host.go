//go:build linux

package packetnet

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const deviceName = "tun0"

// Host is one network namespace.
type Host struct {
	network   *Network
	device    *os.File
	calls     chan func()
	sentBytes atomic.Int64

	// The addresses differ if the host is behind NAT. The NAT keeps port numbers, and
	// admits packets only from an address and port that the host has sent to. It drops
	// the packets of a TCP connection that it does not know, and so provokes no reset.
	localAddress, publicAddress netip.Addr
	flows                       sync.Map
}

type flow struct {
	protocol              byte
	remoteAddress         netip.Addr
	localPort, remotePort uint16
}

// AddHost creates a namespace with one address.
func (n *Network) AddHost(isBehindNAT bool) (*Host, error) {
	h := &Host{network: n, calls: make(chan func())}
	created := make(chan error)
	n.workers.Go(func() {
		runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
		err := h.createNamespace()
		if created <- err; err != nil {
			return
		}
		defer h.device.Close()
		for {
			select {
			case call := <-h.calls:
				call()
			case <-n.closed:
				return
			}
		}
	})
	if err := <-created; err != nil {
		return nil, fmt.Errorf("create a network namespace with a TUN device: %w", err)
	}
	n.workers.Go(h.readPackets)
	return h, h.assignAddresses(isBehindNAT, true)
}

func configureDevice(descriptor int, operation uint, setValue func(*unix.Ifreq)) error {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return err
	}
	setValue(request)
	return unix.IoctlIfreq(descriptor, operation, request)
}

func configureInterface(operation uint, setValue func(*unix.Ifreq)) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	return configureDevice(socket, operation, setValue)
}

func (h *Host) createNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	if err := errors.Join(
		configureDevice(descriptor, unix.TUNSETIFF, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) }),
		configureInterface(unix.SIOCSIFMTU, func(r *unix.Ifreq) { r.SetUint32(uint32(h.network.mtu)) }),
		configureInterface(unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) { r.SetUint32(maxPacketsInFlight) }),
		configureInterface(unix.SIOCSIFFLAGS, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }),
	); err != nil {
		return errors.Join(err, unix.Close(descriptor))
	}
	h.device = os.NewFile(uintptr(descriptor), deviceName)
	return nil
}

func (h *Host) readPackets() {
	buffer := make([]byte, h.network.mtu)
	for {
		length, err := h.device.Read(buffer)
		if err != nil {
			return
		}
		h.sentBytes.Add(int64(length))
		h.network.routePacket(h, buffer[:length])
	}
}

// RunInNamespace calls function on the host's thread. The sockets that it creates belong to the host.
func (h *Host) RunInNamespace(function func() error) error {
	result := make(chan error)
	h.calls <- func() { result <- function() }
	return <-result
}

// StartCommand starts command on the host.
func (h *Host) StartCommand(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return h.RunInNamespace(command.Start)
}

// GetAddress returns the address that other hosts see, with port.
func (h *Host) GetAddress(port uint16) netip.AddrPort {
	h.network.mutex.RLock()
	defer h.network.mutex.RUnlock()
	return netip.AddrPortFrom(h.publicAddress, port)
}

// GetSentBytes returns the size of the IP packets that the host has sent.
func (h *Host) GetSentBytes() int64 { return h.sentBytes.Load() }

// ChangeAddress puts the host behind a new NAT. Packets to its old address are dropped.
// Its interface gets a new address too, unless isSilent is set.
func (h *Host) ChangeAddress(isSilent bool) error { return h.assignAddresses(true, !isSilent) }

func (h *Host) assignAddresses(isBehindNAT, changesInterface bool) error {
	n := h.network
	n.mutex.Lock()
	delete(n.hosts, h.publicAddress)
	h.flows.Clear()
	h.publicAddress = n.allocateAddressLocked()
	n.hosts[h.publicAddress] = h
	if !isBehindNAT {
		h.localAddress = h.publicAddress
	} else if changesInterface {
		h.localAddress = n.allocateAddressLocked()
	}
	address := h.localAddress.AsSlice()
	n.mutex.Unlock()
	if !changesInterface {
		return nil
	}
	return h.RunInNamespace(func() error {
		// SetInet4Addr fails only if its argument does not have 4 bytes.
		return errors.Join(
			configureInterface(unix.SIOCSIFADDR, func(r *unix.Ifreq) { _ = r.SetInet4Addr(address) }),
			configureInterface(unix.SIOCSIFNETMASK, func(r *unix.Ifreq) { _ = r.SetInet4Addr([]byte{255, 255, 0, 0}) }))
	})
}

func (h *Host) translateOutboundLocked(p packet) (isAccepted bool) {
	if p.getAddress(sourceOffset) != h.localAddress {
		return false
	}
	if h.localAddress != h.publicAddress {
		key := flow{p[protocolOffset], p.getAddress(destinationOffset), p.getUint16(sourcePortOffset), p.getUint16(destinationPortOffset)}
		if _, isKnown := h.flows.Load(key); !isKnown && !p.canStartFlow() {
			return false
		}
		h.flows.Store(key, nil)
		p.replaceAddress(sourceOffset, h.publicAddress)
	}
	return true
}

func (h *Host) translateInboundLocked(p packet) (isAccepted bool) {
	if h.localAddress == h.publicAddress {
		return true
	}
	_, isAccepted = h.flows.Load(flow{p[protocolOffset], p.getAddress(sourceOffset), p.getUint16(destinationPortOffset), p.getUint16(sourcePortOffset)})
	p.replaceAddress(destinationOffset, h.localAddress)
	return isAccepted
}
