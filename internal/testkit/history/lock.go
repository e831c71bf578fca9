package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The names of the checks in this file.
const (
	CheckLease   = "lease"   // a lease lasts for its TTL from each confirmed renewal
	CheckFencing = "fencing" // holders do not overlap, and tokens only increase
)

// Lease is what clients learned about one lease that nobody revoked.
type Lease struct {
	Name string
	TTL  time.Duration
	// Renewals holds the call and return of the grant and of each confirmed renewal, in order.
	Renewals []Interval
	// EndSeen is when a reply first showed the lease or its key to be gone, or 0.
	EndSeen time.Duration
}

// CheckLeases reports each lease that was seen to be gone before its last confirmed renewal had run out.
func CheckLeases(leases []*Lease) []Violation {
	var violations violationList
	for _, lease := range leases {
		if last := lease.Renewals[len(lease.Renewals)-1]; lease.EndSeen != 0 && lease.EndSeen < last.Start+lease.TTL {
			violations.add(CheckLease, "%s with a TTL of %v was gone at %v, but a renewal during [%v, %v] was confirmed", lease.Name, lease.TTL, lease.EndSeen, last.Start, last.End)
		}
	}
	return violations
}

// GuardedWrite is an acknowledged write whose guard, that the writer holds the lock, succeeded.
type GuardedWrite struct {
	Call     time.Duration
	LogIndex uint64
}

// Acquisition is one grant of a lock.
type Acquisition struct {
	Holder       string
	Token        uint64
	Call, Return time.Duration
	Writes       []GuardedWrite
}

func (a *Acquisition) String() string {
	return fmt.Sprintf("%s acquired token %d during [%v, %v]", a.Holder, a.Token, a.Call.Round(time.Microsecond), a.Return.Round(time.Microsecond))
}

// CheckAcquisitions checks the grants of one lock. A reply can be late, so the
// order of the replies alone proves nothing.
func CheckAcquisitions(acquisitions []*Acquisition) []Violation {
	var violations violationList
	byToken := slices.SortedFunc(slices.Values(acquisitions), func(a, b *Acquisition) int { return cmp.Compare(a.Token, b.Token) })
	for index, earlier := range byToken {
		for _, later := range byToken[index+1:] {
			if later.Token == earlier.Token || later.Return < earlier.Call {
				violations.add(CheckFencing, "the token did not increase: %v; %v", later, earlier)
			}
			for _, write := range earlier.Writes {
				if write.Call > later.Return || len(later.Writes) > 0 && write.LogIndex >= later.Writes[0].LogIndex {
					violations.add(CheckFencing, "%v, and its guarded write of %v applied at log index %d, after %v", earlier, write.Call, write.LogIndex, later)
					break
				}
			}
		}
	}
	return violations
}
