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

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/tools/netcheck"
)

// pingJSON is the result of ping. Scripts depend on its names.
type pingJSON struct {
	Name        string        `json:"name"`
	Key         identity.Key  `json:"key"`
	From        string        `json:"from,omitempty"`
	Routes      []routeJSON   `json:"routes"`
	IsReachable bool          `json:"reachable"`
	Error       string        `json:"error,omitempty"`
	Relay       string        `json:"relay,omitempty"`
	RTT         time.Duration `json:"rtt_ns,omitempty"`
	Health      fleet.Health  `json:"health,omitempty"`
	Note        string        `json:"note,omitempty"`
	// LastReport is the node's row of peerlog status, if the client may view it.
	LastReport *fleet.Node `json:"last_report,omitempty"`
}

type routeJSON struct {
	Address           string        `json:"address,omitempty"`
	Relay             string        `json:"relay,omitempty"`
	HandshakeDuration time.Duration `json:"handshake_ns,omitempty"`
	Error             string        `json:"error,omitempty"`
}

func newPingCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ping NODE",
		Short: "Explain how a node is reached, or why it is not",
		Long: `Explain how a node is reached, or why it is not. It needs no quorum.

NODE is a name, a public key, or the first 8 or more digits of one, as in the logs.
Each address and each relay gets one handshake. Then one request goes over the
route that a normal dial picks. The exit code is 1 if the node does not answer it.

An address with no reply means NAT, a firewall, an outdated address or a machine that is off. A node that is
not registered at a relay is offline, cannot reach that relay, or uses two others.`,
		Example: `  peerlog ping leaf-7
  peerlog ping 3f9a1c07 --from voter-2`,
		Args: requireArguments("NODE"),
	}
	sourceName := command.Flags().String("from", "", "`name` of the node that dials instead of this client; needs the admin grant")
	bindClient(command, nodeIsFilter, func(ctx context.Context, in *invocation, arguments []string) error {
		addNamedNode(&in.config, cmp.Or(*sourceName, in.node, arguments[0]))
		view, keyed, err := collectFleet(ctx, in)
		if errors.Is(err, fleet.ErrNoNodeReachable) && !in.isJSON {
			return explainUnknownNames(ctx, in)
		} else if err != nil {
			return fmt.Errorf("read the member list: %w", err)
		}
		defer keyed.Close()
		result, err := pingNode(ctx, keyed, cmp.Or(*sourceName, in.node), arguments[0])
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(view.Nodes, func(n *fleet.Node) bool { return n.Key == result.Key }); index >= 0 {
			result.LastReport = view.Nodes[index]
		}
		if in.isJSON {
			in.printJSON(result)
		} else {
			printPing(in, result)
		}
		if !result.IsReachable {
			return newSilentError(exitFailure)
		}
		return nil
	})
	command.Flags().Lookup("node").Hidden = true // it means the same as --from
	return command
}

// explainUnknownNames tests every known address instead of one node, whose name only the member list has.
func explainUnknownNames(ctx context.Context, in *invocation) error {
	report, err := netcheck.NewClient(in.config).Check(ctx)
	if err != nil {
		return err
	}
	printNetcheck(&in.output, report)
	return errors.New("read the member list: no node is reachable, so the table has every address that this client knows")
}

// findNode returns the node with a name, or whose key starts with at least 8 digits.
func findNode(members *membership.List, text string) (*membership.Member, error) {
	matches := slices.DeleteFunc(slices.Clone(members.Members()), func(member membership.Member) bool {
		return len(text) < len(member.Key.ShortString()) || !strings.HasPrefix(member.Key.String(), strings.ToLower(text))
	})
	if named := members.FindByName(text); named != nil {
		matches = []membership.Member{*named}
	}
	switch {
	case len(matches) == 0:
		return nil, fmt.Errorf("no member has the name or key %q, so no node would accept it", text)
	case len(matches) > 1:
		return nil, fmt.Errorf("the keys of %s and %s both start with %s", matches[0].Name, matches[1].Name, text)
	case matches[0].Role == membership.RoleClient:
		return nil, fmt.Errorf("%s is a client, and clients accept no connections", matches[0].Name)
	}
	return &matches[0], nil
}

func pingNode(ctx context.Context, keyed *transport.Transport, sourceName, targetName string) (*pingJSON, error) {
	members := keyed.Members()
	target, err := findNode(members, targetName)
	if err != nil {
		return nil, err
	}
	if sourceName == "" {
		result, err := fleet.Ping(ctx, keyed, target.Key)
		return newPingJSON(members, "", target, result), cmp.Or(ctx.Err(), err)
	}
	source, err := findNode(members, sourceName)
	if err != nil {
		return nil, fmt.Errorf("--from: %w", err)
	}
	result, err := fleet.PingFrom(ctx, keyed, source.Key, target.Key)
	if err != nil {
		return nil, fmt.Errorf("--from %s: %w", source.Name, err)
	}
	return newPingJSON(members, source.Name, target, result), nil
}

func newPingJSON(members *membership.List, sourceName string, target *membership.Member, result fleet.PingResult) *pingJSON {
	getRelayName := func(relay identity.Key) string {
		if relay.IsZero() {
			return ""
		}
		return fleet.GetName(members, relay)
	}
	converted := &pingJSON{Name: target.Name, Key: target.Key, From: sourceName, Routes: []routeJSON{}, IsReachable: result.Error == "", Error: result.Error}
	for _, route := range result.Routes {
		converted.Routes = append(converted.Routes, routeJSON{route.Address, getRelayName(route.Relay), route.HandshakeDuration, route.Error})
	}
	if converted.IsReachable {
		converted.Relay, converted.RTT = getRelayName(result.Relay), result.RTT
		converted.Health, converted.Note = result.Report.ComputeHealth(), result.Report.Note
	}
	return converted
}

func printPing(in *invocation, result *pingJSON) {
	fmt.Fprintf(in, "%s (%s) from %s\n", result.Name, result.Key.ShortString(), cmp.Or(result.From, "this client"))
	var rows [][]string
	if !slices.ContainsFunc(result.Routes, func(route routeJSON) bool { return route.Relay == "" }) {
		rows = append(rows, []string{"  address", "-", "not tried: no address is known, or one end is relay_only"})
	}
	for _, route := range result.Routes {
		kind, outcome := "  address", "ok, handshake "+units.FormatDuration(route.HandshakeDuration)
		if route.Relay != "" {
			kind = "  relay"
		}
		if route.Error != "" {
			outcome = "failed: " + route.Error
		}
		rows = append(rows, []string{kind, cmp.Or(route.Relay, route.Address), outcome})
	}
	in.printTable(rows)
	switch {
	case !result.IsReachable:
		fmt.Fprintf(in, "Not reachable: %s.\n", result.Error)
	case result.Relay != "":
		fmt.Fprintf(in, "Reachable through %s, round trip %s.\n", result.Relay, units.FormatDuration(result.RTT))
	default:
		fmt.Fprintf(in, "Reachable on a direct connection, round trip %s.\n", units.FormatDuration(result.RTT))
	}
	if result.IsReachable && result.Health != fleet.HealthOK {
		fmt.Fprintf(in, "It is %s.\n", strings.TrimSuffix(result.Health.FormatLabel()+": "+result.Note, ": "))
	}
	switch last := result.LastReport; {
	case last == nil || result.IsReachable:
	case last.ContactAge == nil:
		fmt.Fprintln(in, "No voter that answered has a record of any contact with it.")
	case last.Upstream == "":
		fmt.Fprintf(in, "Its last contact with a voter was %s ago.\n", last.FormatContactAge())
	default:
		fmt.Fprintf(in, "Its last report was %s ago: upstream %s, path %s.\n", last.FormatContactAge(), last.Upstream, last.FormatPath())
	}
}
