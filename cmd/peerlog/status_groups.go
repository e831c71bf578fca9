package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/retention"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/server/grouplag"
)

// alertedRetentionUsed is the threshold of the alerts of lagging groups and archives. The log keeps at least 0.5.
const alertedRetentionUsed = 0.3

// fleetJSON is the output of status.
type fleetJSON struct {
	*fleet.View
	logReaders
}

// logReaders are the readers of the log whose lag the leader measures.
type logReaders struct {
	ConsumerGroups []grouplag.Status         `json:"consumer_groups,omitempty"`
	Archives       []retention.ArchiveStatus `json:"archives,omitempty"`
}

// listLogReaders asks the leader of view. A failure is only a note, because the nodes' rows matter more.
func listLogReaders(ctx context.Context, in *invocation, view *fleet.View, isProblemsOnly bool) logReaders {
	leaderIndex := slices.IndexFunc(view.Nodes, func(n *fleet.Node) bool { return n.Name == view.Leader })
	if leaderIndex < 0 || view.IsRestricted {
		return logReaders{}
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(in.config.RetryTimeout.Duration, defaultCollectTimeout))
	defer cancel()
	var status node.Status
	reported, err := in.client.GetStatus(ctx, view.Nodes[leaderIndex].Key)
	if err == nil {
		err = json.Unmarshal(reported.Document, &status)
	}
	if err != nil {
		in.command.PrintErrf("peerlog: the leader has not reported the consumer groups and archives: %v\n", err)
	}
	return logReaders{
		ConsumerGroups: slices.DeleteFunc(status.ConsumerGroups, func(group grouplag.Status) bool {
			return isProblemsOnly && describeGroupProblem(group) == ""
		}),
		Archives: slices.DeleteFunc(status.Archives, func(archive retention.ArchiveStatus) bool {
			return isProblemsOnly && describeArchiveProblem(archive) == ""
		}),
	}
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
