package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestSubmitDoesNotWaitForTheMutexAndLosesNoCall(t *testing.T) {
	const callCount = 100
	c, results := New(Config{}), make(chan error, callCount)
	c.mutex.Lock()
	for range callCount {
		c.Submit(t.Context(), protocol.NewTxnRequest(), func(_ *protocol.Response, err error) { results <- err })
	}
	c.mutex.Unlock()
	c.Close()
	for range callCount {
		require.ErrorIs(t, <-results, ErrClosed)
	}
}
