package simnet

import (
	"context"
	"io"
	"net"
	"sync"
)

// Process owns the sockets of one program on a host. It implements transport.Network.
type Process struct {
	host     *Host
	mutex    sync.Mutex
	sockets  []io.Closer
	isKilled bool
}

// StartProcess returns a process with no sockets.
func (h *Host) StartProcess() *Process { return &Process{host: h} }

// Kill closes the sockets of the process, as the kernel does after SIGKILL, and
// fails its later calls. What it had written is still delivered.
func (p *Process) Kill() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, socket := range p.sockets {
		socket.Close()
	}
	p.sockets, p.isKilled = nil, true
}

// Dial is Host.Dial.
func (p *Process) Dial(ctx context.Context, address string) (net.Conn, error) {
	return openSocket(p, func() (net.Conn, error) { return p.host.Dial(ctx, address) })
}

// Listen is Host.Listen.
func (p *Process) Listen(address string) (net.Listener, error) {
	return openSocket(p, func() (net.Listener, error) {
		opened, err := p.host.Listen(address)
		return processListener{opened, p}, err
	})
}

type processListener struct {
	net.Listener
	process *Process
}

func (l processListener) Accept() (net.Conn, error) { return openSocket(l.process, l.Listener.Accept) }

func openSocket[Socket io.Closer](p *Process, open func() (Socket, error)) (none Socket, err error) {
	socket, err := open()
	if err != nil {
		return none, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isKilled {
		socket.Close()
		return none, net.ErrClosed
	}
	p.sockets = append(p.sockets, socket)
	return socket, nil
}
