package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/server/grouplag"
)

// alertedRetentionUsed is the threshold of the alert PeerlogConsumerGroupLagging. The log keeps at least 0.5.
const alertedRetentionUsed = 0.3

// fleetJSON is the output of status.
type fleetJSON struct {
	*fleet.View
	ConsumerGroups []grouplag.Status `json:"consumer_groups,omitempty"`
}

// listConsumerGroups asks the leader of view. A failure is only a note, because the nodes' rows matter more.
func listConsumerGroups(ctx context.Context, in *invocation, view *fleet.View, isProblemsOnly bool) []grouplag.Status {
	leaderIndex := slices.IndexFunc(view.Nodes, func(n *fleet.Node) bool { return n.Name == view.Leader })
	if leaderIndex < 0 || view.IsRestricted {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(in.config.RetryTimeout.Duration, defaultCollectTimeout))
	defer cancel()
	var status node.Status
	reported, err := in.client.GetStatus(ctx, view.Nodes[leaderIndex].Key)
	if err == nil {
		err = json.Unmarshal(reported.Document, &status)
	}
	if err != nil {
		in.command.PrintErrf("peerlog: the leader has not reported the consumer groups: %v\n", err)
	}
	return slices.DeleteFunc(status.ConsumerGroups, func(group grouplag.Status) bool {
		return isProblemsOnly && describeGroupProblem(group) == ""
	})
}

func describeGroupProblem(group grouplag.Status) string {
	switch {
	case group.IsExpired:
		return "the log no longer has its next events"
	case group.RetentionUsed >= alertedRetentionUsed:
		return "a cursor expires unless the group catches up"
	case group.MemberCount == 0:
		return "no member is running"
	default:
		return ""
	}
}

func printGroupTable(in *invocation, groups []grouplag.Status) {
	if len(groups) == 0 {
		return
	}
	rows := [][]string{{}, {"GROUP", "MEMBERS", "PARTITIONS", "LAG", "RETENTION USED", "NOTE"}}
	for _, group := range groups {
		rows = append(rows, []string{
			group.Name, fmt.Sprint(group.MemberCount), fmt.Sprintf("%d/%d", group.OwnedCount, group.PartitionCount),
			fmt.Sprint(group.Lag), fmt.Sprintf("%.0f%%", 100*group.RetentionUsed), describeGroupProblem(group),
		})
	}
	in.printTable(rows)
}
