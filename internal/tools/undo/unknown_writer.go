package undo

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/version"
)

// An event has no writer if a node of protocol version 1 has written or copied it. Such a put may be the return
// of a job, and such a delete the expiry of a claim.

// voterStatusTimeout is how long each silent voter delays mayHaveClaims.
const voterStatusTimeout = 2 * time.Second

// markUnknownWriters marks those of steps that depend on an event with no writer. The log has no claim for them.
func (p *Plan) markUnknownWriters(ctx context.Context, c *client.Client, steps []*Step) error {
	steps = slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool {
		return !step.isWriterUnknown && p.unknownDeleteIndex <= step.firstIndex
	})
	if len(steps) == 0 {
		return nil
	}
	hasClaims, err := mayHaveClaims(ctx, c)
	for _, step := range steps {
		step.MayHaveDroppedJob = step.MayHaveDroppedJob || hasClaims
	}
	return err
}

// mayHaveClaims reports whether the cluster version may be 2 or above, which a claim needs.
// The node that serves the reads may be too old to know that version.
func mayHaveClaims(ctx context.Context, c *client.Client) (bool, error) {
	list, err := c.ListMembers(ctx)
	if err != nil {
		return false, err
	}
	hasAnswer := false
	for _, member := range list.Members {
		if member.Role != client.RoleVoter {
			continue
		}
		statusCtx, cancel := context.WithTimeout(ctx, voterStatusTimeout)
		status, err := c.GetStatus(statusCtx, member.Key)
		cancel()
		var fields struct {
			ClusterVersion version.Protocol `json:"cluster_version"`
		}
		if err != nil || json.Unmarshal(status.Document, &fields) != nil {
			continue
		}
		if fields.ClusterVersion >= version.V2 {
			return true, nil
		}
		hasAnswer = true
	}
	return !hasAnswer, ctx.Err()
}
