package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	var siteRTTs []time.Duration
	command := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a local cluster, one process per node, until interrupted",
		Long: `Run a local cluster, one process per node, until interrupted.

DIR/cluster.json exists from when every node is ready until the stop. A node that dies is not restarted.
If DIR already holds a cluster, it resumes on the same ports and the node counts are ignored.`,
		Example: `  peerlog dev --dir /tmp/cluster
  peerlog dev --dir /tmp/fleet --feed-servers 3 --followers 4 --leaves 20 --site-rtt 20ms,30ms,45ms`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Directory == "" {
				return newUsageError("--dir is required")
			}
			if command.Flags().Changed("site-rtt") && len(siteRTTs) != len(options.SiteRTT) {
				return newUsageError("--site-rtt has %d values, expected 3: A-B, A-C and B-C, as in 20ms,30ms,45ms", len(siteRTTs))
			}
			copy(options.SiteRTT[:], siteRTTs)
			if err := options.Validate(); err != nil {
				return newUsageError("%w", err)
			}
			return runDevCluster(command.Context(), options, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "`directory` for keys, configs, data and logs (required)")
	flags.IntVar(&options.Voters, "voters", 7, "number of voters, spread over sites A, B and C")
	flags.IntVar(&options.FeedServers, "feed-servers", 0, "number of feed servers, which feed the followers and leaves")
	flags.IntVar(&options.StandbyVoters, "standby-voters", 0, "number of the feed servers that may replace a dead voter")
	flags.IntVar(&options.Followers, "followers", 0, "number of followers")
	flags.IntVar(&options.Leaves, "leaves", 0, "number of leaves; leaf-n holds the prefix truck/n/")
	flags.IntVar(&options.Relays, "relays", 2, "number of relays")
	flags.DurationSliceVar(&siteRTTs, "site-rtt", nil, "round-trip times A-B,A-C,B-C to add, as in 20ms,30ms,45ms")
	return command
}

func runDevCluster(ctx context.Context, options devcluster.Options, stdout, stderr io.Writer) error {
	progress := startProgress(stderr)
	progress.setStage("starting the nodes in %s", options.Directory)
	cluster, err := devcluster.Start(ctx, options)
	progress.stop()
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	printDevCluster(stdout, cluster)
	var monitors sync.WaitGroup
	var stderrMutex sync.Mutex
	for _, node := range cluster.Nodes {
		monitors.Go(func() {
			select {
			case <-ctx.Done():
			case <-node.Exited():
				stderrMutex.Lock()
				defer stderrMutex.Unlock()
				fmt.Fprintf(stderr, "%s has exited; see %s. To restart it: peerlog node --config %s\n", node.Name, node.LogPath, node.ConfigPath)
			}
		})
	}
	<-ctx.Done()
	monitors.Wait()
	return errors.Join(os.Remove(cluster.GetManifestPath()), cluster.Stop())
}

func printDevCluster(output io.Writer, cluster *devcluster.Cluster) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSITE\tPID\tHTTP\tETCD\t")
	for _, node := range cluster.Nodes {
		note := ""
		if node.IsRelayOnly {
			note = "relay-only"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\n", node.Name, node.Site, node.PID(), node.HTTPAddress, node.EtcdAddress, note)
	}
	_ = table.Flush()
	action := "Started"
	if cluster.IsResumed {
		action = "Resumed"
	}
	fmt.Fprintf(output, "\n%s the cluster in %s. Press Ctrl-C to stop it.\n  export PEERLOG_CONFIG=%s\n",
		action, cluster.GetManifestPath(), cluster.GetClientConfigPath(devcluster.Sites[0]))
}
