package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestNoWriteAppliesAfterItsOrderIsClosed(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		order := c.admin.NewOrder()
		put := client.Txn{Then: []client.Op{client.OpPut("key", []byte("ordered"))}}
		for range 100 {
			c.admin.TxnAsync(t.Context(), put, func(_ client.TxnResult, err error) { assert.NoError(t, err) },
				client.InOrder(order))
		}
		require.NoError(t, order.Close(t.Context()))
		_, err := c.admin.Put(t.Context(), "key", []byte("later"))
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		found, err := c.admin.Get(t.Context(), "key")
		require.NoError(t, err)
		require.Equal(t, "later", string(found.Value))
	})
}
