package protocol

import "time"

// NewEmbargoError refuses a lock or a claim for the time remaining of the lease embargoLease, which a succession that
// may have lost writes has granted.
func NewEmbargoError(embargoLease int64, remaining time.Duration) *Error {
	err := Errorf(CodeLockHeld, "no lock or claim is granted for another %v, because a recovery may have lost its "+
		"holder; once every old holder has stopped, an admin can run `peerlog lease revoke %x`", remaining, embargoLease)
	err.Index = uint64(embargoLease)
	return err
}

// IsEmbargo reports whether e is from NewEmbargoError.
func (e *Error) IsEmbargo() bool { return e.Code == CodeLockHeld && e.Index != 0 }
