package etcdapi

import (
	"sync"

	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// callBytes is about the memory of a call besides its messages.
	callBytes = 4 << 10
	// A connection holds unreservedBytes in each direction freely.
	unreservedBytes = 32 << 10
	// framingBytes is above what HTTP/2 and TLS add to a small request.
	framingBytes = 256
	// maxReceivingCalls bounds the requests that one connection receives at once.
	maxReceivingCalls = 16
)

// requestReceiver counts the requests of one connection until they are decoded. gRPC does not report what it has
// buffered, so the count is what the socket has delivered, less the decoded requests, and at most what the incomplete
// and the streaming calls can hold. It is safe for concurrent use.
type requestReceiver struct {
	maxMessageBytes int64
	// maxActiveCount calls may receive their whole request. The others wait with at most a flow control window,
	// and can be refused one by one.
	maxActiveCount int
	// isFromGateway exempts the active calls. The gateway has reserved their JSON bodies, and a refusal here would
	// close the connection, which its caller must take for an unknown outcome.
	isFromGateway bool

	mutex         sync.Mutex // guards the fields below
	reservation   *share.Reservation
	activeCount   int
	streamCount   int64
	gatedCount    int64        // of the calls that wait at a largeWriteGate
	waiters       []chan error // oldest first
	receivedBytes int64
	// abandonedBytes bounds what gRPC discards of the unary calls that have ended without a decoded request.
	abandonedBytes int64
}

// begin waits until a call may receive its request. Unless it fails, finish must follow.
func (r *requestReceiver) begin() error {
	r.mutex.Lock()
	if r.activeCount < r.maxActiveCount {
		r.activeCount++
		r.mutex.Unlock()
		return nil
	}
	admitted := make(chan error, 1)
	r.waiters = append(r.waiters, admitted)
	_ = r.reserveLocked() // the next read ends the connection if the active calls alone are too large
	r.mutex.Unlock()
	return <-admitted
}

func (r *requestReceiver) finish(decodedBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.waiters) > 0 {
		r.waiters[0] <- nil
		r.waiters = r.waiters[1:]
	} else {
		r.activeCount--
	}
	r.subtractLocked(decodedBytes)
}

// abandonRequest records a unary call whose request will never be decoded. Its bytes would otherwise stay in the
// count for as long as the connection has a streaming call.
func (r *requestReceiver) abandonRequest() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.abandonedBytes += r.maxMessageBytes
	r.subtractLocked(0)
}

// changeStreamCount adds delta to the number of streaming calls.
func (r *requestReceiver) changeStreamCount(delta int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.streamCount += delta
	r.subtractLocked(0)
}

// changeGatedCount adds delta to gatedCount. The call then begins, so its bytes stay in the count.
func (r *requestReceiver) changeGatedCount(delta int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.gatedCount += delta
}

// subtract removes decodedBytes and their framing from the count.
func (r *requestReceiver) subtract(decodedBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.subtractLocked(decodedBytes)
}

func (r *requestReceiver) subtractLocked(decodedBytes int) {
	r.receivedBytes = max(r.receivedBytes-int64(decodedBytes)-framingBytes, 0)
	if neededBytes := r.updateNeededLocked(); neededBytes < r.reservation.GetAmount() {
		r.reservation.Resize(neededBytes)
	}
}

// addReceived counts what the socket has delivered. After an error the connection must end.
func (r *requestReceiver) addReceived(byteCount int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.receivedBytes += int64(byteCount)
	return r.reserveLocked()
}

// reserveLocked refuses the waiting calls if the member's share is used, and fails if that does not suffice.
func (r *requestReceiver) reserveLocked() error {
	err := r.reservation.Grow(r.updateNeededLocked())
	if err == nil || len(r.waiters) == 0 {
		return err
	}
	refusal := convertError(protocol.Errorf(protocol.CodeOverloaded, "%v", err))
	for _, waiter := range r.waiters {
		waiter <- refusal
	}
	r.waiters = nil
	// The bytes of the refused calls cannot be told from the others, so the bound for the active ones remains.
	r.reservation.Resize(min(r.reservation.GetAmount(), r.updateNeededLocked()))
	return r.reservation.Grow(r.updateNeededLocked())
}

// updateNeededLocked limits receivedBytes to what the incomplete calls can hold, and returns the bytes to reserve.
func (r *requestReceiver) updateNeededLocked() int64 {
	if r.activeCount == 0 { // otherwise the bytes may be those of an active call
		discardedBytes := min(r.abandonedBytes, r.receivedBytes)
		r.receivedBytes -= discardedBytes
		// The client may have sent up to connectionWindowBytes more before it learned that its calls had ended.
		r.abandonedBytes = min(r.abandonedBytes-discardedBytes, connectionWindowBytes)
	}
	waitingCount := int64(len(r.waiters))
	messageCount, windowCount := r.streamCount, waitingCount+r.streamCount
	if !r.isFromGateway {
		messageCount += int64(r.activeCount)
	}
	maxBytes := messageCount*r.maxMessageBytes + windowCount*streamWindowBytes + r.gatedCount*gatedWindowBytes
	r.receivedBytes = min(r.receivedBytes, maxBytes)
	return max(r.receivedBytes+(waitingCount+r.gatedCount)*callBytes-unreservedBytes, 0)
}
