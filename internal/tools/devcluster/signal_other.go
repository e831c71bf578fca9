//go:build !unix

package devcluster

import "os"

// These systems cannot pause a process with a signal.
var pauseSignal, resumeSignal os.Signal
