package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/feed"
	"github.com/delvane/peerlog/internal/node"
)

// maxConcurrentNodes bounds the nodes that status and verify query at once.
const maxConcurrentNodes = 256

// nodeReport is one row of the fleet's status.
type nodeReport struct {
	Name string           `json:"name"`
	Key  client.PublicKey `json:"key"`
	Role client.Role      `json:"role"`
	Site string           `json:"site,omitempty"`
	// ConnectedNodes counts the nodes that report a working connection to this one.
	ConnectedNodes int             `json:"connected_nodes"`
	Error          string          `json:"error,omitempty"`
	Document       json.RawMessage `json:"status,omitempty"`

	isLearner bool
	status    *node.Status // nil for a relay, or with Error
}

type fleetReport struct {
	Leader   string        `json:"leader"`
	Term     uint64        `json:"term"`
	LogIndex uint64        `json:"log_index"`
	Nodes    []*nodeReport `json:"nodes"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Print the state of every node, or with --node of one",
		Long: `Print the state of every node, or with --node of one. It needs no quorum.

Without --node, the exit code is 1 if no reachable node is the leader.`,
		Example: `  peerlog status
  peerlog status --node leaf-7 --json`,
		Args: requireArguments(),
	}
	return bindClient(command, readFlags, func(ctx context.Context, in *invocation, _ []string) error {
		if in.minIndex != 0 {
			if _, err := in.client.GetLogIndex(ctx, client.Local(), client.MinIndex(in.minIndex)); err != nil {
				return err
			}
		}
		if in.node != "" {
			return printNodeStatus(ctx, in)
		}
		return printFleetStatus(ctx, in)
	})
}

func (r *nodeReport) fetchStatus(ctx context.Context, cluster *client.Client) error {
	status, err := cluster.GetStatus(ctx, r.Key)
	if err != nil {
		return err
	}
	var parsed node.Status
	if err := json.Unmarshal(status.Document, &parsed); err != nil {
		return fmt.Errorf("decode status: %w", err)
	}
	r.Document, r.status = status.Document, &parsed
	r.Name, r.Site = cmp.Or(r.Name, quoteIfNeeded(parsed.Name)), cmp.Or(r.Site, quoteIfNeeded(parsed.Site))
	return nil
}

func printNodeStatus(ctx context.Context, in *invocation) error {
	var report nodeReport
	if err := report.fetchStatus(ctx, in.client); err != nil {
		return err
	}
	if in.isJSON {
		in.printJSON(report.Document)
		return nil
	}
	members, _ := in.client.ListMembers(ctx, client.Local()) // only for names
	names, status := newNameTable(members.Members), report.status
	rows := [][]string{
		{"name", report.Name}, {"key", status.Key.String()}, {"role", status.Role.String()}, {"site", report.Site},
		{"state", quoteIfNeeded(status.State)}, {"ready", strconv.FormatBool(status.IsReady)},
		{"leader", names.getName(status.Leader)}, {"upstream", names.getName(status.Upstream)},
		{"term", fmt.Sprint(status.Term)}, {"log index", fmt.Sprint(status.LogIndex)}, {"log size", formatBytes(float64(status.LogBytes))},
	}
	if note := formatNote(status); note != "" {
		rows = append(rows, []string{"note", note})
	}
	in.printTable(rows)
	rows = [][]string{{}, {"PEER", "PATH", "RTT", "LAST CONTACT", "NOTE"}}
	for _, peer := range status.Peers {
		lastContact, note := "-", quoteIfNeeded(peer.LastError)
		if !peer.LastContact.IsZero() {
			lastContact = peer.LastContact.Format(time.RFC3339)
		}
		if peer.HasDuplicate {
			note = "two processes use this key"
		}
		rows = append(rows, []string{names.getName(peer.Key.String()), quoteIfNeeded(peer.Path), peer.RTT.Round(100 * time.Microsecond).String(), lastContact, note})
	}
	in.printTable(rows)
	return nil
}

// listNodes returns the members, or the seeds if nodes answer but none can read its member list.
func listNodes(ctx context.Context, in *invocation) ([]client.Member, error) {
	list, err := in.client.ListMembers(ctx, client.Local())
	if err == nil {
		return list.Members, nil
	}
	if _, statusError := in.client.GetStatus(ctx, client.PublicKey{}); statusError != nil {
		return nil, err
	}
	for _, seed := range in.config.Seeds {
		list.Members = append(list.Members, client.Member{Key: seed.Key, Role: seed.Role})
	}
	return list.Members, nil
}

func printFleetStatus(ctx context.Context, in *invocation) error {
	members, err := listNodes(ctx, in)
	if err != nil {
		return err
	}
	fleet := collectFleetReport(ctx, in.client, members)
	if in.isJSON {
		in.printJSON(fleet)
	} else {
		names := newNameTable(members)
		rows := [][]string{{"NAME", "ROLE", "SITE", "STATE", "TERM", "LOG INDEX", "LAG", "UPSTREAM", "NOTE"}}
		for _, report := range fleet.Nodes {
			rows = append(rows, report.formatRow(names, fleet.LogIndex))
		}
		in.printTable(rows)
	}
	if fleet.Leader == "" {
		return errors.New("no reachable node is the leader")
	}
	return nil
}

func collectFleetReport(ctx context.Context, cluster *client.Client, members []client.Member) fleetReport {
	var fleet fleetReport
	var group errgroup.Group
	group.SetLimit(maxConcurrentNodes)
	for _, member := range members {
		if member.Role == client.RoleClient {
			continue
		}
		report := &nodeReport{Name: member.Name, Key: member.Key, Role: member.Role, Site: member.Site, isLearner: member.Learner}
		fleet.Nodes = append(fleet.Nodes, report)
		if member.Role != client.RoleRelay { // a relay serves no requests
			group.Go(func() error {
				if err := report.fetchStatus(ctx, cluster); err != nil {
					report.Error = err.Error()
				}
				return nil
			})
		}
	}
	_ = group.Wait()
	connectedNodes := map[client.PublicKey]int{}
	for _, report := range fleet.Nodes {
		report.Name = cmp.Or(report.Name, report.Key.ShortString())
		if report.status == nil {
			continue
		}
		for _, peer := range report.status.Peers {
			if peer.IsResponsive {
				connectedNodes[peer.Key]++
			}
		}
		if report.Role == client.RoleVoter {
			fleet.LogIndex = max(fleet.LogIndex, report.status.LogIndex)
			if report.status.IsLeader && report.status.Term >= fleet.Term {
				fleet.Leader, fleet.Term = report.Name, report.status.Term
			}
		}
	}
	for _, report := range fleet.Nodes {
		report.ConnectedNodes = connectedNodes[report.Key]
	}
	return fleet
}

func (r *nodeReport) formatRow(names nameTable, newestIndex uint64) []string {
	row := []string{r.Name, formatRole(client.Member{Role: r.Role, Learner: r.isLearner}), cmp.Or(r.Site, "-")}
	switch status := r.status; {
	case status != nil:
		return append(row, quoteIfNeeded(status.State), fmt.Sprint(status.Term), fmt.Sprint(status.LogIndex),
			fmt.Sprint(newestIndex-min(status.LogIndex, newestIndex)), names.getName(status.Upstream), formatNote(status))
	case r.Error == "" && r.ConnectedNodes > 0:
		return append(row, "connected", "-", "-", "-", "-", fmt.Sprintf("used by %d nodes", r.ConnectedNodes))
	default:
		return append(row, "unreachable", "-", "-", "-", "-", quoteIfNeeded(r.Error))
	}
}

// formatNote says what a node is waiting for, if anything.
func formatNote(status *node.Status) string {
	switch {
	case status.Feed != nil && status.Feed.CatchUp != nil:
		return formatCatchUp(status.Feed)
	case status.Feed != nil && status.Feed.Error != "":
		return quoteIfNeeded(status.Feed.Error)
	default:
		return quoteIfNeeded(status.Problem)
	}
}

func formatCatchUp(status *feed.Status) string {
	progress := status.CatchUp
	parts := []string{"log replay, " + formatBytes(float64(progress.BacklogBytes)) + " behind"}
	if status.State == feed.StateSnapshot {
		parts[0] = fmt.Sprintf("snapshot %d%% of %s", 100*progress.DoneBytes/max(progress.TotalBytes, 1), formatBytes(float64(progress.TotalBytes)))
	}
	parts = append(parts, formatBytes(progress.BytesPerSecond)+"/s")
	if progress.IsTooSlow {
		parts = append(parts, "too slow to catch up")
	} else if progress.SecondsLeft > 0 {
		parts = append(parts, fmt.Sprintf("%v left", time.Duration(math.Ceil(progress.SecondsLeft))*time.Second))
	}
	return strings.Join(parts, ", ")
}

func formatBytes(count float64) string {
	units := []string{"B", "kB", "MB", "GB", "TB"}
	for count >= 999.5 && len(units) > 1 {
		count, units = count/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", count, units[0])
}

// nameTable maps the text form of a key to a member's name.
type nameTable map[string]string

func newNameTable(members []client.Member) nameTable {
	names := nameTable{"": "-"}
	for _, member := range members {
		names[member.Key.String()] = member.Name
	}
	return names
}

func (n nameTable) getName(key string) string {
	return cmp.Or(n[key], fmt.Sprintf("%.8s", quoteIfNeeded(key)))
}
