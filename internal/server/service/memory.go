package service

import (
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// Below minHeldBytes a response has no share.Hold. Its stream or connection counts it.
	minHeldBytes = 8 << 10
	// minHeldEventBytes is lower, since a watcher holds several times the encoding of its response.
	minHeldEventBytes = minHeldBytes / 8
	// maxSmallResponseBytes keeps ordinary responses apart, so that they never wait for a member's large ones.
	maxSmallResponseBytes = 1 << 20
	// keyMemoryBytes is the memory of one key of a result besides its content, with a front end's conversion.
	keyMemoryBytes = 256
	// receiveMemoryDivisor gives the part of the memory that is for requests that have arrived in part.
	receiveMemoryDivisor = 10
)

// Memory lets a front end keep a response counted until its client has taken it. The service counts a read's
// result until done returns, and a watch's until send returns, so a front end must hold it before then.
// A nil Memory counts nothing.
type Memory struct {
	smallResponses, largeResponses, events, streams, receives *share.Pool
}

// GetMemory returns the node's memory for responses.
func (s *Service) GetMemory() *Memory { return &s.limits.memory }

// HoldResponse is share.Pool.Hold for response. It returns nil for a response that is too small to count.
func (m *Memory) HoldResponse(owner identity.Key, response *protocol.Response, disconnect func()) *share.Hold {
	if m == nil || response == nil {
		return nil
	}
	return m.HoldBytes(owner, getResponseMemory(response), disconnect)
}

// HoldBytes is HoldResponse for a front end's own copy of a response.
func (m *Memory) HoldBytes(owner identity.Key, byteCount int64, disconnect func()) *share.Hold {
	if m == nil || byteCount < minHeldBytes {
		return nil
	}
	return m.selectPool(byteCount).Hold(owner, byteCount, disconnect)
}

// HoldEvents is HoldResponse for the encoding of a watch response.
func (m *Memory) HoldEvents(owner identity.Key, encodedBytes int, disconnect func()) *share.Hold {
	if m == nil || encodedBytes < minHeldEventBytes {
		return nil
	}
	return m.events.Hold(owner, int64(encodedBytes), disconnect)
}

// HoldSingleEvent is HoldEvents for one event of a watch response that is sent event by event.
// It holds an event of any size, since the watcher keeps the memory of the whole response meanwhile.
func (m *Memory) HoldSingleEvent(owner identity.Key, encodedBytes int, disconnect func()) *share.Hold {
	return m.HoldEvents(owner, max(encodedBytes, minHeldEventBytes), disconnect)
}

// NewStreamReservation returns the reservation for the requests and responses that one stream has in progress.
func (m *Memory) NewStreamReservation(owner identity.Key) *share.Reservation {
	if m == nil {
		return newUnsharedPool().NewReservation(owner)
	}
	return m.streams.NewReservation(owner)
}

// GetReceivePool returns the memory for requests that have arrived in part.
func (m *Memory) GetReceivePool() *share.Pool {
	if m == nil {
		return newUnsharedPool()
	}
	return m.receives
}

func newUnsharedPool() *share.Pool { return share.NewPool(share.Limit{Capacity: defaultMemoryBytes}) }

func (m *Memory) selectPool(byteCount int64) *share.Pool {
	if byteCount <= maxSmallResponseBytes {
		return m.smallResponses
	}
	return m.largeResponses
}

// getResultMemory counts contentBytes twice, for the result and for its encoding.
func getResultMemory(keyCount, contentBytes int) int64 {
	return int64(keyCount)*keyMemoryBytes + 2*int64(contentBytes)
}

func getResponseMemory(response *protocol.Response) int64 {
	size := MeasureResponse(response)
	return getResultMemory(size.keyCount, size.contentBytes)
}

// ResponseSize describes the parts of a response that can be large.
type ResponseSize struct{ keyCount, contentBytes, maxKeyValueBytes int }

// GetBytes returns the memory of the response without its encoding.
func (s ResponseSize) GetBytes() int { return s.keyCount*keyMemoryBytes + s.contentBytes }

// MeasureResponse returns the size of response.
func MeasureResponse(response *protocol.Response) ResponseSize {
	const leaseBytes, sliceBytes = 32, 16
	size := ResponseSize{contentBytes: len(response.Status) + leaseBytes*len(response.Leases)}
	size.addTxn(response.Txn)
	if response.Lease != nil {
		for _, key := range response.Lease.Keys {
			size.contentBytes += sliceBytes + len(key)
		}
	}
	return size
}

func (s *ResponseSize) addTxn(txn *protocol.TxnResult) {
	if txn == nil {
		return
	}
	for index := range txn.Results {
		result := &txn.Results[index]
		s.addTxn(result.Txn)
		s.keyCount += len(result.KeyValues)
		for index := range result.KeyValues {
			keyValueBytes := len(result.KeyValues[index].Key) + len(result.KeyValues[index].Value)
			s.contentBytes += keyValueBytes
			s.maxKeyValueBytes = max(s.maxKeyValueBytes, keyValueBytes)
		}
	}
}

// getReceiveCapacity returns the capacity of receive_bytes, of which one member's share of 4/5 must fit the largest
// request. A JSON request takes under 5/2 of its size, as base64 and as a gRPC message.
func getReceiveCapacity(memoryBytes int64, maxRequestBytes int) int64 {
	shareBytes := int64(maxRequestBytes) * 5 / 2
	return max(memoryBytes/receiveMemoryDivisor, shareBytes*5/4)
}
