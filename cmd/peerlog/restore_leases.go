package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/state/kv"
)

// maxPrintedLeases bounds the text of a restore. Its JSON has every lease.
const maxPrintedLeases = 10

// listRestoredLeases returns the leases that may block a lock in the restored state, the longest first.
func listRestoredLeases(state kv.State) ([]leaseJSON, error) {
	leases, err := kv.ListLeasesWithKeys(state)
	var listed []leaseJSON
	for _, lease := range leases {
		listed = append(listed, leaseJSON{
			Lease:            client.LeaseID(lease.ID),
			TTLSeconds:       lease.TTL.Seconds(),
			RemainingSeconds: lease.Remaining.Seconds(),
		})
	}
	slices.SortStableFunc(listed, func(a, b leaseJSON) int { return cmp.Compare(b.RemainingSeconds, a.RemainingSeconds) })
	return listed, err
}

func formatRestoredLeases(leases []leaseJSON) string {
	if len(leases) == 0 {
		return ""
	}
	var text strings.Builder
	text.WriteString("These leases keep their keys, and any lock among them, until they expire or you revoke them:\n")
	for index, lease := range leases {
		if index == maxPrintedLeases {
			fmt.Fprintf(&text, "  and %d more, which end sooner\n", len(leases)-index)
			break
		}
		fmt.Fprintf(&text, "  %s, for %.0f s\n", lease.Lease, lease.RemainingSeconds)
	}
	return text.String()
}
