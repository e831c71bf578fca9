package mux

import (
	"errors"
	"io"
)

var (
	// ErrConnectionLost is wrapped by the error of a stream whose connection has ended.
	ErrConnectionLost = errors.New("connection lost")
	// ErrStreamClosed is the error of a stream closed locally, and of a write to one closed by the peer.
	ErrStreamClosed = errors.New("stream is closed")
	// ErrStreamRefused is wrapped by the error of a stream that the peer did not admit.
	ErrStreamRefused = errors.New("peer refused the stream")
)

type connectionError struct{ cause error }

func (e *connectionError) Error() string { return ErrConnectionLost.Error() + ": " + e.cause.Error() }

// Unwrap hides io.EOF, which a reader would take for a normal close of its stream.
func (e *connectionError) Unwrap() []error {
	if errors.Is(e.cause, io.EOF) {
		return []error{ErrConnectionLost}
	}
	return []error{ErrConnectionLost, e.cause}
}
