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

// recycleBody returns the body of call to the pool. Nothing may read it afterwards.
func (call *call) recycleBody() {
	if call.pooledBody != nil {
		bodyPool.Put(call.pooledBody)
	}
}
