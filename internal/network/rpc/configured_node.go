package rpc

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// ConnectLeaf waits for a connection to the configured node, also while it is offline, and returns its key.
// That node must be a leaf.
func (c *Client) ConnectLeaf(ctx context.Context) (identity.Key, error) {
	if c.config.Node.IsZero() && c.config.NodeName == "" {
		return identity.Key{}, protocol.Errorf(protocol.CodeInvalidArgument,
			"an outbox is on a leaf, and no node is selected; set node in the client configuration, or pass --node")
	}
	node, err := c.selectNode(ctx, route{isLocal: true})
	if err == nil && !c.isConfiguredLeaf(node) {
		err = protocol.Errorf(protocol.CodeInvalidArgument, "an outbox is on a leaf, and the selected node is none")
	}
	return node, err
}
