package protocol

import (
	"strconv"
	"strings"
	"time"
)

// The name of a request selects how the cluster remembers it. The kind is part of the string, so it passes
// unchanged through every interface.
//
//	peerlog:sequence:NUMBER:PRODUCER   a position in the sequence of a producer
//	peerlog:window:DURATION:NAME       a string that is remembered for DURATION
//	a UUIDv7                           a timed ID
//	anything else                      a string that is remembered for MaxRequestWindow
//
// An etcd caller without a certificate may append ";scope=LEAF" to each form. See CutRequestScope.
const (
	scopeSeparator = ";scope="
	// lockLeasePrefix begins the name that an etcd listener gives to a Lock or Campaign whose lease it has granted.
	lockLeasePrefix = "lock of lease "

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

// FormatScopedName returns name in the scope of the leaf with the member name leafName.
func FormatScopedName(name, leafName string) string { return name + scopeSeparator + leafName }

// CutRequestScope is the reverse of FormatScopedName. The scope is part of the name, and not a field of its own,
// because a node of version 2 would drop a field and so change the scope of the requests that it forwards.
func CutRequestScope(name string) (unscoped, leafName string, hasScope bool) {
	index := strings.LastIndex(name, scopeSeparator)
	if index < 0 {
		return name, "", false
	}
	return name[:index], name[index+len(scopeSeparator):], true
}

// FormatLockLeaseName returns the name of the Lock or Campaign for which the request grantName has granted lease.
func FormatLockLeaseName(lease int64, grantName string) string {
	name := lockLeasePrefix + strconv.FormatInt(lease, 16)
	if _, leafName, hasScope := CutRequestScope(grantName); hasScope {
		return FormatScopedName(name, leafName)
	}
	return name
}

// IsLockLeaseName reports whether name has the form of FormatLockLeaseName.
func IsLockLeaseName(name string) bool { return strings.HasPrefix(name, lockLeasePrefix) }
