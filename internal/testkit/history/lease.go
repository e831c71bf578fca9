package history

import (
	"slices"
	"time"
)

// The names of the checks in this file.
const (
	CheckLeaseRead    = "lease-read"    // a read of leases or of a lease's keys returns one state that existed
	CheckLockOutcome  = "lock-outcome"  // no contender remains after "not applied" or a confirmed release
	CheckRestoreLease = "restore-lease" // a lease that can be renewed after a restore has all of its keys
)

// SetState is the content of a set, with the call and return of the write that produced it or the read that saw it.
type SetState struct {
	Items []string
	// Interval.End is 0 for a write that was never acknowledged.
	Interval
}

// SetHistory is the history of a set, such as the keys of a lease, that one client changes in sequence.
type SetHistory struct {
	Name string
	// Writes is in order. Each one starts after the acknowledgement of the previous one.
	Writes []SetState
	// Reads holds linearizable reads. The check ignores items that no write names.
	Reads []SetState
}

// CheckSetReads reports each read that matches no state that the set can have had during that read.
func CheckSetReads(set *SetHistory) []Violation {
	isTracked := map[string]bool{}
	for _, write := range set.Writes {
		for _, item := range write.Items {
			isTracked[item] = true
		}
	}
	var violations violationList
	for _, read := range set.Reads {
		items := slices.DeleteFunc(slices.Clone(read.Items), func(item string) bool { return !isTracked[item] })
		slices.Sort(items)
		var candidates [][]string
		for index, write := range set.Writes {
			isSuperseded := false
			if index+1 < len(set.Writes) {
				nextEnd := set.Writes[index+1].End
				isSuperseded = nextEnd != 0 && nextEnd < read.Start
			}
			if write.Start <= read.End && !isSuperseded {
				candidates = append(candidates, slices.Sorted(slices.Values(write.Items)))
			}
		}
		if !slices.ContainsFunc(candidates, func(candidate []string) bool { return slices.Equal(candidate, items) }) {
			violations.add(CheckLeaseRead, "a read of %s during [%v, %v] returned %q, expected one of %q",
				set.Name, read.Start, read.End, items, candidates)
		}
	}
	return violations
}

// LockOutcome is the result of a call after which its lease should not be in the queue of a lock: a failed
// acquisition or a release. The lease makes no later attempt.
type LockOutcome struct {
	Description string
	Outcome     Outcome
	IsRelease   bool
	Return      time.Duration
	// KeySeen is the call of the last linearizable read that found the lease's key, or 0.
	KeySeen time.Duration
}

// CheckLockOutcomes reports each key that outlived an acquisition that was not applied, or an acknowledged release.
func CheckLockOutcomes(outcomes []*LockOutcome) []Violation {
	var violations violationList
	for _, call := range outcomes {
		isReportedGone := call.Outcome == NotApplied
		if call.IsRelease {
			isReportedGone = call.Outcome == Acknowledged
		}
		if isReportedGone && call.KeySeen != 0 && call.KeySeen >= call.Return {
			violations.add(CheckLockOutcome, "%s was %v at %v, but a read at %v found its key",
				call.Description, call.Outcome, call.Return, call.KeySeen)
		}
	}
	return violations
}

// RestoredLease is what the holder of a lease saw before and after a restore.
type RestoredLease struct {
	Name string
	// Keys were acknowledged before the restore, whether or not the backup has them.
	Keys []string
	// IsRenewed reports whether the restored cluster confirmed a renewal. FoundKeys were read after its answer.
	IsRenewed bool
	FoundKeys []string
}

// CheckRestoredLeases reports each lease that lost a key and lives on, and each that ended and left a key behind.
func CheckRestoredLeases(leases []*RestoredLease) []Violation {
	var violations violationList
	for _, lease := range leases {
		for _, key := range lease.Keys {
			switch isFound := slices.Contains(lease.FoundKeys, key); {
			case lease.IsRenewed && !isFound:
				violations.add(CheckRestoreLease, "%s was renewed after the restore, but its key %q is gone", lease.Name, key)
			case !lease.IsRenewed && isFound:
				violations.add(CheckRestoreLease, "%s has ended, but its key %q remains", lease.Name, key)
			}
		}
	}
	return violations
}
