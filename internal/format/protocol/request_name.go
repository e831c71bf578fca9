package protocol

import (
	"strconv"
	"strings"
	"time"
)

// The name of a request selects how the cluster remembers it. The kind is part of the string, so it passes
// unchanged through every interface, and through clients and forwarding nodes of version 1.
//
//	peerlog:sequence:NUMBER:PRODUCER   a position in the sequence of a producer
//	peerlog:window:DURATION:NAME       a string that is remembered for DURATION
//	a UUIDv7                           a timed ID
//	anything else                      a string that is remembered for MaxRequestWindow
const (
	sequencePrefix = "peerlog:sequence:"
	windowPrefix   = "peerlog:window:"

	// MinRequestWindow outlasts the retries of a node that forwards a write.
	MinRequestWindow = 30 * time.Second
	MaxRequestWindow = 24 * time.Hour
)

// RequestName is a parsed RequestID.Name.
type RequestName struct {
	// Producer is empty unless the name is a position in a sequence.
	Producer string
	Sequence uint64
	// Window is 0 unless the name states one.
	Window time.Duration
}

// FormatSequenceName returns the name of the request with the number sequence of producer.
func FormatSequenceName(producer string, sequence uint64) string {
	return sequencePrefix + strconv.FormatUint(sequence, 10) + ":" + producer
}

// FormatWindowName returns a name that the cluster remembers for window.
func FormatWindowName(name string, window time.Duration) string {
	return windowPrefix + window.String() + ":" + name
}

// IsSequenceName reports whether name is meant as a position in a sequence, which needs version 2.
func IsSequenceName(name string) bool { return strings.HasPrefix(name, sequencePrefix) }

// ParseRequestName refuses a name that has a reserved prefix and not the rest of its form.
func ParseRequestName(name string) (RequestName, error) {
	if rest, isSequence := strings.CutPrefix(name, sequencePrefix); isSequence {
		number, producer, _ := strings.Cut(rest, ":")
		sequence, err := strconv.ParseUint(number, 10, 64)
		if err != nil || sequence == 0 || producer == "" {
			return RequestName{}, Errorf(CodeInvalidArgument,
				"request ID %q is not %sNUMBER:PRODUCER with a NUMBER from 1 and a PRODUCER", name, sequencePrefix)
		}
		return RequestName{Producer: producer, Sequence: sequence}, nil
	}
	if rest, hasWindow := strings.CutPrefix(name, windowPrefix); hasWindow {
		duration, suffix, _ := strings.Cut(rest, ":")
		window, err := time.ParseDuration(duration)
		if err != nil || window < MinRequestWindow || window > MaxRequestWindow || suffix == "" {
			return RequestName{}, Errorf(CodeInvalidArgument,
				"request ID %q is not %sDURATION:NAME with a DURATION from %s to %s and a NAME",
				name, windowPrefix, MinRequestWindow, MaxRequestWindow)
		}
		return RequestName{Window: window}, nil
	}
	return RequestName{}, nil
}
