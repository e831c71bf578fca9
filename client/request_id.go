package client

import (
	"time"

	"github.com/google/uuid"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// NewTimedID returns a UUIDv7. The cluster can check it for 24 hours at a low rate of writes, and for
// about two minutes at 30,000 writes/s. A later retry fails with [ErrUnknownOutcome] and
// [ErrRequestIDExpired], so it never applies twice.
func NewTimedID() RequestID { return RequestID(uuid.Must(uuid.NewV7()).String()) }

// SequenceID names the write with the number sequence, from 1, of producer. Numbers may have gaps and may
// arrive in any order, and the first use of an ID may come at any time, so it suits an outbox. The cluster keeps the
// outcomes of the producer's highest numbers: up to 262,144 while it writes, and 1,024 for 30 days afterwards. A lower
// number fails with [ErrUnknownOutcome] and [ErrRequestIDExpired].
//
// The cluster never forgets a producer, unless its name is a UUIDv7: it ends that one after those 30 days, and then
// refuses it. So name a producer that lasts only as long as a process with [NewTimedID].
func SequenceID(producer string, sequence uint64) RequestID {
	return RequestID(protocol.FormatSequenceName(producer, sequence))
}

// WithWindow returns an ID that the cluster remembers for window, from 30 seconds to 24 hours, and that holds the
// member's quota only that long. The window is part of the ID. A new call after it applies again, so the
// window must be longer than the caller's own retries. The client does not resend a write after three quarters of it.
func (id RequestID) WithWindow(window time.Duration) RequestID {
	return RequestID(protocol.FormatWindowName(string(id), window))
}
