package main

import (
	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/testkit/chaos"
)

// inventoryFlags names a cluster on other machines.
type inventoryFlags struct{ path, clusterDirectory string }

func (f *inventoryFlags) addTo(command *cobra.Command) {
	command.Flags().StringVar(&f.path, "inventory", "", "inventory of a test cluster whose nodes and faults something else runs")
	command.Flags().StringVar(&f.clusterDirectory, "cluster-dir", "", `directory of that cluster's keys and configs, which "chaos init" writes`)
	command.MarkFlagsRequiredTogether("inventory", "cluster-dir")
}

func newInitCommand(exitCode *int) *cobra.Command {
	var external inventoryFlags
	command := &cobra.Command{
		Use: "init --inventory FILE --cluster-dir DIR", Short: "Write the keys and configs of a test cluster on other machines", Args: cobra.NoArgs,
		Long: `Write the keys and configs of a test cluster on other machines, one directory for each host.

Unlike "peerlog init", it opens each node's HTTP listener, which has no authentication, and its
etcd listener, which requires a client certificate, to the network.`,
		RunE: func(*cobra.Command, []string) error {
			cluster, err := chaos.LoadExternalCluster(external.path, external.clusterDirectory)
			if err != nil {
				return err
			}
			if err = cluster.WriteFiles(); err != nil {
				*exitCode = exitViolation
			}
			return err
		},
	}
	external.addTo(command)
	command.MarkFlagsOneRequired("inventory")
	return command
}
