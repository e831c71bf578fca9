package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

// versionQueryTimeout is the time for which checkRotations waits for one voter.
const versionQueryTimeout = 2 * time.Second

// checkRotations prints what becomes of the leases of each client or leaf whose key diffs change. Unless endsLeases is
// set, it refuses them while a leader of protocol version 2 is possible, which would delete the leased keys.
func checkRotations(
	ctx context.Context, in *invocation, current client.MemberList, diffs []membership.Diff, endsLeases bool,
) error {
	var names []string
	for _, diff := range diffs {
		if diff.Before.Key != diff.After.Key && !diff.Before.Role.IsFullReplica() {
			names = append(names, diff.After.Name)
		}
	}
	effect := "end, and their keys are deleted"
	if len(names) > 0 && !endsLeases {
		effect = "pass to the new key"
		clusterVersion, err := queryClusterVersion(ctx, in, current)
		if err == nil && clusterVersion < version.V3 {
			err = fmt.Errorf("at cluster version %d, a new key for %s may end its leases and delete their keys; "+
				"finish upgrading the voters, or pass --end-leases", clusterVersion, names[0])
		}
		if err != nil {
			return &exitError{exitNotApplied, err}
		}
	}
	for _, name := range names {
		in.command.PrintErrf("the leases of %s %s\n", name, effect)
	}
	return nil
}

// queryClusterVersion returns the highest cluster version that a voter of members reports.
func queryClusterVersion(ctx context.Context, in *invocation, members client.MemberList) (version.Protocol, error) {
	var highest version.Protocol
	var failures []error
	for _, member := range members.Members {
		if member.Role != client.RoleVoter || highest == version.Current {
			continue
		}
		statusCtx, cancel := context.WithTimeout(ctx, versionQueryTimeout)
		status, err := in.client.GetStatus(statusCtx, member.Key)
		cancel()
		var fields struct {
			ClusterVersion version.Protocol `json:"cluster_version"`
		}
		if err == nil {
			err = json.Unmarshal(status.Document, &fields)
		}
		failures = append(failures, err)
		highest = max(highest, fields.ClusterVersion)
	}
	if highest == 0 {
		return 0, errors.Join(errors.New("no voter has reported the cluster version"), errors.Join(failures...))
	}
	return highest, nil
}
