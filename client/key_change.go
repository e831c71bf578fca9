package client

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// versionQueryTimeout is the time for which checkKeyChanges waits for one voter.
const versionQueryTimeout = 2 * time.Second

// checkKeyChanges refuses a new key for a client or leaf below cluster version 3. A leader of version 2 would accept
// it, end the member's leases, and apply each of its retries again.
func (c *Client) checkKeyChanges(ctx context.Context, change *MemberChange) error {
	if len(change.Update) == 0 {
		return nil
	}
	current, err := c.ListMembers(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(change.Update, func(updated Member) bool {
		return slices.ContainsFunc(current.Members, func(before Member) bool {
			return before.Name == updated.Name && before.Key != updated.Key && !before.Role.IsFullReplica()
		})
	})
	if index < 0 {
		return nil
	}
	clusterVersion, err := c.queryClusterVersion(ctx, current)
	if err == nil && clusterVersion < version.V3 {
		return protocol.NewEarlyKeyChangeError(change.Update[index].Name, clusterVersion)
	}
	return err
}

// queryClusterVersion returns the highest cluster version that a voter of members reports.
func (c *Client) queryClusterVersion(ctx context.Context, members MemberList) (version.Protocol, error) {
	var highest version.Protocol
	var failures []error
	for _, member := range members.Members {
		if member.Role != RoleVoter || highest == version.Current {
			continue
		}
		statusCtx, cancel := context.WithTimeout(ctx, versionQueryTimeout)
		status, err := c.GetStatus(statusCtx, member.Key)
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
		return 0, protocol.Errorf(protocol.CodeUnavailable,
			"no voter has reported the cluster version: %v", errors.Join(failures...))
	}
	return highest, nil
}
