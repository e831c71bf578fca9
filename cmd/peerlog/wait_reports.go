package main

import (
	"context"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// reportTimeout is above the time that the status report of a ready node takes to reach a voter.
const reportTimeout = 5 * time.Second

func (in *invocation) collectView(ctx context.Context) (*fleet.View, error) {
	view, keyed, err := collectFleet(ctx, in)
	if err == nil {
		keyed.Close()
	}
	return view, err
}

// waitForReports waits until the status command shows members, which are ready, as healthy. It asks a voter itself,
// and knows the other nodes only from their periodic reports. A report that does not arrive fails nothing.
func waitForReports(ctx context.Context, members []client.Member, collect func(context.Context) (*fleet.View, error)) {
	isReporting := map[client.PublicKey]bool{}
	for _, member := range members {
		if member.Role != client.RoleVoter {
			isReporting[member.Key] = true
		}
	}
	isOutdated := func(n *fleet.Node) bool { return isReporting[n.Key] && n.Health != fleet.HealthOK }
	timeout := reportTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline { // the caller needs the rest for its last check
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for len(isReporting) > 0 {
		view, err := collect(ctx)
		if err != nil || view.IsRestricted || !slices.ContainsFunc(view.Nodes, isOutdated) {
			return
		}
		if syncutil.Sleep(ctx, waitPollInterval) != nil {
			return
		}
	}
}
