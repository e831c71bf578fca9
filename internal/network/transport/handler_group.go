package transport

import (
	"context"
	"sync"
)

// HandlerGroup owns the stream handlers and goroutines of a server that stops before its transport does.
type HandlerGroup struct {
	transport  *Transport
	ctx        context.Context
	cancel     context.CancelFunc
	mutex      sync.Mutex // orders the start of a handler before Close
	goroutines sync.WaitGroup
}

// NewHandlerGroup returns a group with no handlers.
func (t *Transport) NewHandlerGroup() *HandlerGroup {
	g := &HandlerGroup{transport: t}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	return g
}

// Handle is Transport.Handle for a handler that must return when its context
// ends. A stream that arrives after Close is closed without a call.
func (g *HandlerGroup) Handle(streamType StreamType, handler func(context.Context, *Stream)) {
	g.transport.Handle(streamType, func(stream *Stream) {
		if g.enter() {
			defer g.goroutines.Done()
			handler(g.ctx, stream)
		}
	})
}

// enter adds the calling handler to goroutines, unless the group is closed.
func (g *HandlerGroup) enter() (isOpen bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isOpen = g.ctx.Err() == nil; isOpen {
		g.goroutines.Add(1)
	}
	return isOpen
}

// Go starts a goroutine that Close waits for. Call it before Close or from a handler.
func (g *HandlerGroup) Go(task func(context.Context)) { g.goroutines.Go(func() { task(g.ctx) }) }

// Context returns the context that Close ends.
func (g *HandlerGroup) Context() context.Context { return g.ctx }

// Close ends the context of every handler and goroutine, and waits for them.
func (g *HandlerGroup) Close() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.goroutines.Wait()
}
