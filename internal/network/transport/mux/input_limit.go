package mux

import (
	"github.com/delvane/peerlog/internal/base/share"
)

// unreservedInputBytes may be unread on a stream without a reservation, so small requests never meet a limit.
const unreservedInputBytes = 4 << 10

// LimitInput counts the unread bytes of s in reservation until Close, and ends s if they exceed its share. The window
// cannot be the limit: credit is not revocable, so idle streams would hold all of it.
func (s *Stream) LimitInput(reservation *share.Reservation) {
	s.session.mutex.Lock()
	defer s.session.mutex.Unlock()
	s.inputReservation = reservation
	s.reserveInputLocked()
}

func (s *Stream) getNeededInputBytesLocked() int64 {
	return int64(max(s.input.size-unreservedInputBytes, 0))
}

func (s *Stream) reserveInputLocked() {
	if s.inputReservation == nil {
		return
	}
	err := s.inputReservation.Grow(s.getNeededInputBytesLocked())
	if err == nil {
		return
	}
	if s.readErr == nil {
		// A reason would make it ErrStreamRefused, which says that nothing was read.
		s.session.enqueueLocked(segmentClose, s.id, nil, nil)
	}
	s.endLocked(err, err)
	s.readErr = err // also after the peer's close, since discarded input must not look like a normal end
	s.discardInputLocked()
	s.session.finishDrainLocked()
}

// releaseReadInputLocked waits until half of the reservation is read, which keeps the pool's mutex out of most reads.
func (s *Stream) releaseReadInputLocked() {
	neededBytes := s.getNeededInputBytesLocked()
	if s.inputReservation != nil && neededBytes <= s.inputReservation.GetAmount()/2 {
		s.inputReservation.Resize(neededBytes)
	}
}

func (s *Stream) discardInputLocked() {
	s.input = inputQueue{}
	s.inputReservation.Release()
}
