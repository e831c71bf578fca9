package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// defaultCollectTimeout is the default of --retry-timeout for status and ping.
const defaultCollectTimeout = 5 * time.Second

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Print the state of every node, or with --node of one",
		Long: `Print the state of every node, problems first, or with --node of one. It needs no quorum.

LAG counts log indexes behind the leader. A node has every write older than
STALENESS. PATH and RTT describe the connection to UPSTREAM. CONTACT is the age of the row.
LOG FROM is the oldest log index that the node holds, with the age of its oldest event.
The consumer groups follow. A cursor can expire once RETENTION USED is 50%, and usually lasts until 90%.

Without --node, the exit code is 1 if no reachable node is the leader.

A healthy voter shows its Raft state, leader or follower, and any other healthy node shows live. A node is
not_ready if its /readyz fails, lagging if it lacks writes older than 5 s, and offline after about 6 s without
a report. An idle leaf adds its poll interval to those times, and has no LAG. If a later report may have been
lost with a voter, LAG and CONTACT start with <=. Only admins, voters, followers and clients that may read
every key see the whole fleet.`,
		Example: `  peerlog status
  peerlog status --problems
  peerlog status --node leaf-7 --json`,
		Args: requireArguments(),
	}
	isProblemsOnly := command.Flags().Bool("problems", false, "list only the nodes that are not healthy")
	showsAll := command.Flags().Bool("all", false, fmt.Sprintf("list every leaf, not only the first %d", maxListedLeaves))
	bindClient(command, readFlags, func(ctx context.Context, in *invocation, _ []string) error {
		if in.minIndex != 0 {
			if _, err := in.client.GetLogIndex(ctx, client.Local(), client.MinIndex(in.minIndex)); err != nil {
				return err
			}
		}
		if in.node != "" {
			return printNodeStatus(ctx, in)
		}
		return printFleetStatus(ctx, in, *isProblemsOnly, *showsAll)
	})
	command.MarkFlagsMutuallyExclusive("node", "problems")
	return command
}

// collectFleet returns the view of the fleet, and a transport that has the member list. The caller closes it.
func collectFleet(ctx context.Context, in *invocation) (*fleet.View, *transport.Transport, error) {
	keyed, seeds, err := startClientTransport(in.config)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(in.config.RetryTimeout.Duration, defaultCollectTimeout))
	defer cancel()
	view, err := fleet.Collect(ctx, keyed, seeds)
	if err != nil {
		return nil, nil, errors.Join(err, keyed.Close())
	}
	return view, keyed, nil
}

func printFleetStatus(ctx context.Context, in *invocation, isProblemsOnly, showsAll bool) error {
	view, keyed, err := collectFleet(ctx, in)
	if err != nil {
		return err
	}
	defer keyed.Close()
	leaderProblem := view.FormatLeaderProblem() // before the filters below change view.Nodes
	readers := listLogReaders(ctx, in, view, isProblemsOnly)
	switch {
	case !in.isJSON:
		printFleetSummary(in, view)
		nodes := view.ListProblems()
		if !isProblemsOnly {
			nodes = append(nodes, slices.DeleteFunc(view.Nodes, (*fleet.Node).HasProblem)...)
		}
		listed := nodes
		if !showsAll {
			listed = limitLeaves(nodes)
		}
		printFleetTable(in, listed)
		if omittedCount := len(nodes) - len(listed); omittedCount > 0 {
			fmt.Fprintf(in, "\n%d more leaves; --all lists them\n", omittedCount)
		}
		printGroupTable(in, readers.ConsumerGroups)
		printArchiveTable(in, readers.Archives)
	case isProblemsOnly:
		view.Nodes = view.ListProblems()
		in.printJSON(fleetJSON{View: view, logReaders: readers})
	default:
		in.printJSON(fleetJSON{View: view, logReaders: readers})
	}
	if view.Leader == "" {
		return fmt.Errorf("no reachable node is the leader; %s", leaderProblem)
	}
	return nil
}

// maxListedLeaves keeps the summary and the other nodes within reach in a terminal. JSON has every node.
const maxListedLeaves = 250

// limitLeaves returns nodes without the leaves after the first maxListedLeaves.
func limitLeaves(nodes []*fleet.Node) (listed []*fleet.Node) {
	leafCount := 0
	for _, n := range nodes {
		if n.Role == membership.RoleLeaf {
			leafCount++
		}
		if n.Role != membership.RoleLeaf || leafCount <= maxListedLeaves {
			listed = append(listed, n)
		}
	}
	return listed
}

func printFleetSummary(in *invocation, view *fleet.View) {
	rows := [][]string{{"leader", fmt.Sprintf("%s, term %d, log index %d", cmp.Or(view.Leader, "none"), view.Term, view.LogIndex)}}
	if count := len(view.Writes); count > 0 {
		latest := view.Writes[count-1]
		text := units.FormatCount(latest.WritesPerSecond) + "/s"
		if latest.CommitP99 > 0 {
			text += fmt.Sprintf(", commit p50 %s, p99 %s", units.FormatDuration(latest.CommitP50), units.FormatDuration(latest.CommitP99))
		}
		rows = append(rows, []string{"writes", text})
	}
	var ratios []string
	for _, summary := range fleet.SummarizeRoles(view.Nodes) {
		ratios = append(ratios, summary.FormatRatio()+" "+summary.FormatRole())
	}
	rows = append(rows, []string{"healthy", strings.Join(ratios, ", ")}, []string{"versions", view.FormatVersions()})
	if count := view.CountWarnings(); count > 0 {
		rows = append(rows, []string{"warnings", fmt.Sprintf("%d of those nodes; see NOTE", count)})
	}
	rows = append(rows, view.ListFeedLoads()...)
	if view.IsRestricted {
		rows = append(rows, []string{"hidden", "the other nodes; this client is not an admin and may not read every key"})
	}
	in.printTable(rows)
}

func printFleetTable(in *invocation, nodes []*fleet.Node) {
	if len(nodes) == 0 {
		return
	}
	rows := [][]string{{}, {
		"NAME", "ROLE", "SITE", "STATE", "LAG", "STALENESS", "UPSTREAM", "PATH", "RTT", "CONTACT", "LOG FROM", "NOTE",
	}}
	for _, n := range nodes {
		rows = append(rows, []string{
			n.Name, n.FormatRole(), cmp.Or(n.Site, "-"), n.FormatState(), n.FormatLag(), n.FormatStaleness(),
			n.FormatUpstream(), n.FormatPath(), n.FormatRTT(), n.FormatContactAge(), n.FormatOldest(), n.Note,
		})
	}
	in.printTable(rows)
}
