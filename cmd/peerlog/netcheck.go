package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/netcheck"
)

func newNetcheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "netcheck",
		Short: "Test each path from this machine to the cluster",
		Long: `Test each path from this machine to the cluster, and say why the others fail. It needs no cluster.

It tries every address in the config file and the peer cache, with the member's key and dial_proxy.
The node may be running. The exit code is 1 if no path leads to a quorum.`,
		Example: "  peerlog netcheck --config /var/lib/peerlog/truck-7/node.toml",
		Args:    requireArguments(),
	}
	configFlag := command.Flags().String("config", "", "node or client configuration `file` (default $PEERLOG_CONFIG)")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		member, err := loadCheckedMember(*configFlag)
		if err != nil {
			return err
		}
		report, err := member.Check(command.Context())
		if err != nil {
			return err
		}
		printed := newOutput(command.OutOrStdout(), *isJSON)
		if *isJSON {
			printed.printJSON(report)
		} else {
			printNetcheck(&printed, report)
		}
		if !report.IsReachable {
			err = newSilentError(exitFailure)
		}
		return errors.Join(err, printed.Flush())
	}
	return command
}

func loadCheckedMember(configFlag string) (netcheck.Member, error) {
	path, err := getConfigPath(configFlag, "node or client")
	if err != nil {
		return netcheck.Member{}, err
	}
	if node.IsNodeConfig(path) {
		config, err := node.LoadConfigWith(path, configfile.ReadEnvironment(&node.Config{}))
		return netcheck.NewNode(config), err
	}
	config, err := loadClientConfig(path)
	return netcheck.NewClient(config), err
}

func printNetcheck(printed *output, report *netcheck.Report) {
	rows := [][]string{{"ROLE", "KEY", "ADDRESS", "RESULT"}}
	workingCount, remoteCount := 0, 0
	for _, path := range report.Paths {
		result := path.Error
		if result == "" {
			result = "ok, handshake " + units.FormatDuration(path.HandshakeDuration)
		}
		rows = append(rows, []string{path.Role.String(), path.Key.ShortString(), path.Address, result})
		if !path.IsLocal() {
			remoteCount++
		}
		if path.ReachesCluster() {
			workingCount++
		}
	}
	printed.printTable(rows)
	if report.IsReachable {
		fmt.Fprintf(printed, "The cluster is reachable through %d of %d addresses.\n", workingCount, remoteCount)
	} else {
		fmt.Fprintln(printed, "The cluster is not reachable.")
	}
	for _, line := range report.ListAdvice() {
		fmt.Fprintln(printed, line)
	}
}
