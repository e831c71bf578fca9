package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

const (
	demoLoadDuration = 10 * time.Second
	demoRatePerCore  = 1000
	demoMaxRate      = 30_000
	demoKeyCount     = 100_000
	demoWriteTimeout = 30 * time.Second
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "demo",
		Short:   "Start a local cluster, kill its leader under load, and verify every acknowledged write",
		Example: "  peerlog demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			directory, err := os.MkdirTemp("", "peerlog-demo-")
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
			return runDemo(command.Context(), directory, command.OutOrStdout())
		},
	}
}

func runDemo(ctx context.Context, directory string, output io.Writer) (err error) {
	coreCount := runtime.GOMAXPROCS(0)
	options := devcluster.Options{
		Directory: directory, Voters: 7, Relays: 2, Followers: min(max(coreCount/4, 2), 4), Leaves: min(max(coreCount/2, 2), 6),
		SiteRTT: devcluster.ReferenceSiteRTT,
	}
	fmt.Fprintf(output, "Starting %d voters in 3 sites (round trips %v), %d relays, %d followers and %d leaves, one process each.\n",
		options.Voters, options.SiteRTT[:], options.Relays, options.Followers, options.Leaves)
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	config, err := client.LoadConfig(cluster.GetClientConfigPath("A"))
	if err != nil {
		return err
	}
	writer, err := client.New(config)
	if err != nil {
		return err
	}
	defer writer.Close()
	generator, err := bench.NewGenerator(ctx, writer, bench.Options{
		Prefix: "truck/", KeyCount: demoKeyCount, ValueBytes: 1024, Seed: rand.Uint64(), WriteTimeout: demoWriteTimeout,
	})
	if err != nil {
		return err
	}

	rate := min(coreCount*demoRatePerCore, demoMaxRate)
	fmt.Fprintf(output, "Writing %d values of 1 KB per second for %s.\n", rate, demoLoadDuration)
	results := make(chan bench.Result, 1)
	go func() { results <- generator.Run(ctx, rate, demoLoadDuration) }()
	killErr := killLeaderAfter(ctx, cluster, demoLoadDuration/2, output)
	result := <-results
	if killErr != nil {
		return killErr
	}
	if err := verifyNodes(ctx, cluster, config, generator, output); err != nil {
		return err
	}
	generator.UpdateViolations(&result)
	printBenchResult(output, &result)
	if result.RefusedCount > 0 {
		fmt.Fprintf(output, "This machine is too slow or too busy for that rate, so %d operations were refused.\n",
			result.RefusedCount)
		result.ErrorCount -= result.RefusedCount
	}
	if err := result.CheckAnswers(); err != nil {
		return err
	}
	fmt.Fprintf(output, "OK: %d writes were acknowledged, none was lost, and the leader's death cost %.0f ms.\n", result.WriteCount, result.LongestGap)
	return nil
}

func killLeaderAfter(ctx context.Context, cluster *devcluster.Cluster, delay time.Duration, output io.Writer) error {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, demoLoadDuration)
	defer cancel()
	leader, err := cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	leader.Kill()
	fmt.Fprintf(output, "Killed the leader, %s in site %s, with SIGKILL.\n", leader.Name, leader.Site)
	if leader, err = cluster.WaitForLeader(ctx); err == nil {
		fmt.Fprintf(output, "%s in site %s leads now.\n", leader.Name, leader.Site)
	}
	return err
}

func verifyNodes(ctx context.Context, cluster *devcluster.Cluster, config client.Config, generator *bench.Generator, output io.Writer) error {
	fmt.Fprintln(output, "Comparing each surviving node with the acknowledged writes:")
	for _, replica := range cluster.FilterByRole(membership.RoleVoter, membership.RoleFollower, membership.RoleLeaf) {
		if err := replica.CheckNotCrashed(); err != nil {
			return err
		}
		if !replica.IsRunning() {
			continue
		}
		config.Node, config.NodeOnly = replica.Name, true
		reader, err := client.New(config)
		if err != nil {
			return err
		}
		keyCount, err := generator.Verify(ctx, replica.Name, reader, replica.GetReadPrefixes())
		if err = errors.Join(err, reader.Close()); err != nil {
			return err
		}
		path := ""
		if replica.IsRelayOnly {
			path = " (relay-only)"
		}
		fmt.Fprintf(output, "  %-10s site %s %6d keys%s\n", replica.Name, replica.Site, keyCount, path)
	}
	return nil
}
