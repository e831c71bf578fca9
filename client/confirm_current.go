package client

import (
	"context"
	"time"
)

// ConfirmCurrent returns nil if the node with the given key has applied every write that was acknowledged at least
// maxStaleness ago. The node asks a quorum itself, so one that is cut off or has a lost history fails. A node that lags
// remembers the answer, and a repeated call for the same point in time succeeds once it has applied that far.
func (c *Client) ConfirmCurrent(ctx context.Context, node PublicKey, maxStaleness time.Duration) error {
	request := newTxnRequest(Txn{}, collectOptions([]ConsistencyOption{AllowOlder(), MaxStaleness(maxStaleness)}))
	_, err := c.executeOn(ctx, node, request)
	return err
}
