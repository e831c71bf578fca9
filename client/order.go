package client

import (
	"context"

	"github.com/delvane/peerlog/internal/network/rpc"
)

// Order makes the writes that are given [InOrder] apply in the order of their calls, through
// failovers too, however many are in flight. A write that fails does not stop the later ones.
// If its outcome is unknown, it applies before every later write or never.
//
// An order has a session in the cluster, which costs one commit to open. So keep one for each
// stream of writes.
type Order struct {
	client *Client
	order  *rpc.Order
}

// NewOrder returns an order for the writes of c.
func (c *Client) NewOrder() *Order { return &Order{client: c, order: c.rpc.NewOrder()} }

// Close waits for the pending writes of the order, and ends its session, which otherwise expires after ten idle
// minutes. Once it has succeeded, no earlier write can still apply, even if its outcome was unknown.
func (o *Order) Close(ctx context.Context) error { return convertError(o.order.Close(ctx), true) }

// InOrder adds a write to order. It has no effect on a transaction that cannot write.
func InOrder(order *Order) RequestOption { return func(o *options) { o.order = order } }
