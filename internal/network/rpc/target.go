package rpc

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// Target is a Client with settings for some requests. Writes always go to the leader.
type Target struct {
	client        *Client
	route         route
	allowsAnyNode bool
	order         *Order
}

// OnNode returns the target that reads from the node key only. The zero key selects as Client does.
func (c *Client) OnNode(key identity.Key) Target { return Target{client: c, route: route{node: key}} }

// OnLeader returns the target that reads from the current leader.
func (c *Client) OnLeader() Target { return Target{client: c, route: route{isLeader: true}} }

// OnNearestVoter returns the target that reads from the nearest voter that is current, whatever Config selects.
func (c *Client) OnNearestVoter() Target { return Target{client: c, route: route{isOnVoter: true}} }

// WithAnyNode lets a local read leave the configured leaf, as a linearizable read may.
func (t Target) WithAnyNode() Target {
	t.allowsAnyNode = true
	return t
}

// WithOrder adds the writes to order, which must be of the same Client.
func (t Target) WithOrder(order *Order) Target {
	t.order = order
	return t
}

// Submit is like Client.Submit.
func (t Target) Submit(ctx context.Context, request *protocol.Request, done func(*protocol.Response, error)) {
	call, err := t.newCall(ctx, request)
	if err != nil {
		done(nil, err)
		return
	}
	t.client.submitCall(call, done)
}

func (c *Client) submitCall(call *call, done func(*protocol.Response, error)) {
	if call.chargedBytes > 0 && !c.pendingBytes.TryAcquire(call.chargedBytes) {
		done(nil, c.errOverloaded)
		return
	}
	call.done = done
	c.startWithoutWaiting(call)
}

// Execute is like Client.Execute.
func (t Target) Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	call, err := t.newCall(ctx, request)
	if err != nil {
		return nil, err
	}
	return t.client.execute(call)
}
