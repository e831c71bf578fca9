package main

import "github.com/delvane/peerlog/internal/format/membership"

// reportRotations prints what becomes of the leases of each client or leaf whose key diffs change.
func reportRotations(in *invocation, diffs []membership.Diff, endsLeases bool) {
	effect := "pass to the new key"
	if endsLeases {
		effect = "end, and their keys are deleted"
	}
	for _, diff := range diffs {
		if diff.Before.Key != diff.After.Key && !diff.Before.Role.IsFullReplica() {
			in.command.PrintErrf("the leases of %s %s\n", diff.After.Name, effect)
		}
	}
}
