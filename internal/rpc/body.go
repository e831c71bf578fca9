package rpc

import (
	"sync"

	"github.com/delvane/peerlog/internal/protocol"
)

const (
	// bodyFieldBytes covers the fields around the keys and values of a typical request.
	bodyFieldBytes = 32
	// Pooled capacities are multiples of bodyStepBytes. A body leaves less than two
	// steps unused, so the memory of pending calls stays near what they are charged.
	bodyStepBytes = 128
)

var bodyPool = sync.Pool{New: func() any { return new([]byte) }}

// encodeBody returns the encoded body of request, and the buffer from bodyPool that holds it, if any.
func encodeBody(request *protocol.Request) (body []byte, pooled *[]byte) {
	size := request.Txn.GetSize() + bodyFieldBytes
	if size < 2*bodyStepBytes || !request.IsWrite() {
		return protocol.AppendRequestBody(make([]byte, 0, size), request), nil
	}
	pooled = bodyPool.Get().(*[]byte)
	if unused := cap(*pooled) - size; unused < 0 || unused >= 2*bodyStepBytes {
		*pooled = make([]byte, 0, (size/bodyStepBytes+1)*bodyStepBytes)
	}
	*pooled = protocol.AppendRequestBody((*pooled)[:0], request)
	return *pooled, pooled
}

// recycleBodyLocked reuses the body of a write that the leader has just executed, which
// proves that the stream's writer is done with it. The writer of an earlier attempt may
// still read it, and the local node keeps it.
func (c *Client) recycleBodyLocked(call *call) {
	if call.pooledBody != nil && call.lastError == nil && call.link != c.local {
		bodyPool.Put(call.pooledBody)
	}
}
