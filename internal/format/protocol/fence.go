package protocol

import "time"

// FenceRetention is how long the cluster remembers an epoch. It is far above the lifetime of a stalled connection.
const FenceRetention = time.Hour

// Fence keeps a write that its client has abandoned from applying after that client's later writes. The client raises
// Epoch whenever it reports an unknown outcome. Once the leader has evaluated an attempt with one epoch, it refuses
// those with a lower one, and the client sends them again only if their callers still wait.
type Fence struct {
	// ID separates the clients that share a key. 0 means no fence.
	ID    uint64
	Epoch uint64
}

// NewFencedError refuses an attempt with sentEpoch. Its Index is currentEpoch, with which a retry is accepted.
func NewFencedError(sentEpoch, currentEpoch uint64) *Error {
	err := Errorf(CodeUnavailable, "the attempt has fence epoch %d, and a later write had %d", sentEpoch, currentEpoch)
	err.Index = currentEpoch
	return err
}

// GetFenceEpoch returns the current epoch if e, the refusal of a write, is from NewFencedError, and otherwise 0.
func (e *Error) GetFenceEpoch() uint64 {
	if e.Code != CodeUnavailable {
		return 0
	}
	return e.Index
}
