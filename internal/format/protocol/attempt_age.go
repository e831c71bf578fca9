package protocol

import (
	"cmp"
	"time"
)

// TransitDivisor leaves a quarter of the time for which the cluster remembers a request ID or a fence for the transit
// of an attempt. A client sends no attempt in the last quarter of an ID's window.
const TransitDivisor = 4

// GetMaxAttemptAge returns the cluster time from RequestID.SentAfter on in which an attempt with name may apply.
// Until then the cluster remembers the outcome of each other attempt, and each fence that a later write has raised.
func GetMaxAttemptAge(name string) time.Duration {
	parsed, _ := ParseRequestName(name) // the evaluation refuses an invalid one
	return min(cmp.Or(parsed.Window, MaxRequestWindow), FenceRetention) / TransitDivisor
}

// CheckAttemptAge refuses an attempt that a paused gateway may have held too long. The refusal has clusterTime, with
// which a sender that still waits repeats the attempt. See journal/bug-paused-gateway.md.
func (id *RequestID) CheckAttemptAge(clusterTime time.Duration) error {
	if id.SentAfter == 0 {
		return nil
	}
	// A negative age is from the history before a restore or a succession, and so bounds nothing.
	age, maxAge := clusterTime-id.SentAfter, GetMaxAttemptAge(id.Name)
	if age >= 0 && age < maxAge {
		return nil
	}
	err := Errorf(CodeUnavailable, "the attempt has an age of %v, and request ID %q allows 0s to %v",
		age.Round(time.Millisecond), id.Name, maxAge)
	err.ClusterTime = clusterTime
	return err
}

// CheckInputAge refuses an attempt with name that may have waited for inputAge in a paused node. Its caller may have
// repeated it elsewhere, and the cluster may have forgotten that outcome since. An empty name passes.
func CheckInputAge(name string, inputAge time.Duration) *Error {
	if name == "" || inputAge == 0 || inputAge < GetMaxAttemptAge(name) {
		return nil
	}
	return Errorf(CodeUnavailable, "the node was paused %v ago, and request ID %q allows a delay of %v; repeat the call",
		inputAge.Round(time.Second), name, GetMaxAttemptAge(name))
}
