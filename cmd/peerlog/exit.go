package main

import (
	"errors"
	"fmt"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
)

// Exit codes. Scripts depend on them.
const (
	exitFailure           = 1
	exitUsage             = 2
	exitNoMatch           = 3 // key not found or compare failed
	exitNotApplied        = 4
	exitUnknownOutcome    = 5
	exitRequestIDConflict = 6
	exitFinal             = 7   // a node was removed or has diverged, so the systemd unit does not restart it
	exitSignalBase        = 128 // plus the signal that ended the command of a lock, as in a shell
)

// exitError is an error with an explicit exit code. An empty message prints nothing.
type exitError struct {
	code int
	error
}

func (e *exitError) Unwrap() error { return e.error }

// newUsageError reports a bad flag or argument.
func newUsageError(format string, arguments ...any) error {
	return &exitError{exitUsage, fmt.Errorf(format, arguments...)}
}

// newSilentError sets the exit code of a command that has printed its result.
func newSilentError(code int) error { return &exitError{code, errors.New("")} }

func getExitCode(err error) int {
	if explicit, ok := errors.AsType[*exitError](err); ok {
		return explicit.code
	}
	switch {
	case errors.As(err, new(*node.FinalError)):
		return exitFinal
	case errors.Is(err, client.ErrRequestIDConflict):
		return exitRequestIDConflict
	case errors.Is(err, client.ErrUnknownOutcome):
		return exitUnknownOutcome
	case errors.Is(err, client.ErrKeyNotFound) || errors.Is(err, client.ErrCompareFailed):
		return exitNoMatch
	case errors.Is(err, client.ErrNotApplied):
		return exitNotApplied
	default:
		return exitFailure
	}
}
