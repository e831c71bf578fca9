package protocol

import (
	"math/rand/v2"
	"time"
)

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

const (
	// SharedFenceID is the fence that all commands of version 2 with one key share. They can raise no other.
	SharedFenceID = 1
	// linkedFencePrefix is the top 16 bits of the ID of a linked fence.
	linkedFencePrefix = 0xfe9c
	// aliasFencePrefix is the same for a client's name of SharedFenceID.
	aliasFencePrefix = 0xfe9d
	linkedFenceShift = 48
)

// FinalFenceEpoch excludes every attempt of a process that has ended with an unknown epoch.
const FinalFenceEpoch = 1 << 62

// NewFenceID returns a random ID that is neither linked nor an alias, whose prefixes have the top bit.
func NewFenceID() uint64 { return rand.Uint64()>>1 | 1 }

// LinkFenceID turns a random ID into that of a linked fence.
func LinkFenceID(id uint64) uint64 {
	return linkedFencePrefix<<linkedFenceShift | id&(1<<linkedFenceShift-1)
}

// IsLinked reports whether the epoch of f is at least that of its owner's SharedFenceID, so that a command of version 2
// can exclude its attempts. A leader of version 2 ignores that.
func (f Fence) IsLinked() bool { return f.ID>>linkedFenceShift == linkedFencePrefix }

// AliasFenceID turns the ID of a linked fence into an alias of SharedFenceID, which a leader of version 2 checks too.
// The client keeps the alias, so that its successors can tell its abandoned writes from those of other processes.
func AliasFenceID(id uint64) uint64 {
	return aliasFencePrefix<<linkedFenceShift | id&(1<<linkedFenceShift-1)
}

// ResolveAlias returns f as an attempt carries it.
func (f Fence) ResolveAlias() Fence {
	if f.ID>>linkedFenceShift == aliasFencePrefix {
		f.ID = SharedFenceID
	}
	return f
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
