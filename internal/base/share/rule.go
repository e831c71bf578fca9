// Package share divides a limited resource between members, and reports its use.
//
// A member may hold at most four times what it leaves free. So a member alone can use 80% of
// the capacity, a second one 80% of the rest, and a member that holds little is refused only
// when almost nothing is free. No setting depends on the number of members.
package share

import (
	"fmt"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/units"
)

// heldPerFree is the largest ratio of what one member holds to what remains free.
const heldPerFree = 4

// GetShare returns the most that a member may hold while the other members hold usedByOthers.
// It uses integers only, so replicas agree on the result.
func GetShare(capacity, usedByOthers int64) int64 {
	return max(capacity-usedByOthers, 0) * heldPerFree / (heldPerFree + 1)
}

// Limit describes a resource.
type Limit struct {
	// Name labels the metrics, as in "watches". A name that ends in "_bytes" is formatted as a size.
	Name     string
	Capacity int64
	// IsQueue is set if members normally wait for the resource, so that full use is no warning.
	IsQueue bool
}

// ExceededError is the refusal of an amount that is above the member's share.
type ExceededError struct {
	Limit
	Owner              identity.Key
	Amount, Held, Used int64
}

func (e *ExceededError) Error() string {
	return fmt.Sprintf("limit %s: the member holds %s of its share of %s and needs %s more; the capacity is %s",
		e.Name, e.format(e.Held), e.format(GetShare(e.Capacity, e.Used-e.Held)), e.format(e.Amount), e.format(e.Capacity))
}

func (l Limit) format(amount int64) string {
	if strings.HasSuffix(l.Name, "_bytes") {
		return units.FormatBytes(float64(amount))
	}
	return units.FormatCount(uint64(amount))
}
