// Dispatch is a small dispatch application. Each role is one command, and takes the configuration of its client from
// PEERLOG_CONFIG. All but "order" run until they are interrupted.
//
//	dispatch order 42 Lyon   queues a job
//	dispatch assign 1        moves each queued job to the route of truck 1; run one for each truck
//	dispatch deliver 1       runs on truck 1, also offline: reads its route and queues each delivery in the outbox
//	dispatch bill            writes one invoice for each delivery; several share the work
//
// To try it, start "peerlog dev --dir /tmp/cluster --leaves 1". The leaf of truck N is the member leaf-N.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"

	"github.com/delvane/peerlog/client"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runCommand(ctx, os.Getenv("PEERLOG_CONFIG"), os.Args[1:])
	isInterrupted := ctx.Err() != nil
	stop()
	if err != nil && !isInterrupted {
		fmt.Fprintln(os.Stderr, "dispatch:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, configPath string, arguments []string) error {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return fmt.Errorf("PEERLOG_CONFIG: %w", err)
	}
	var run func(*client.Client) error
	switch count := len(arguments); {
	case count == 3 && arguments[0] == "order":
		run = func(cluster *client.Client) error { return orderJob(ctx, cluster, arguments[1], arguments[2]) }
	case count == 2 && arguments[0] == "assign":
		run = func(cluster *client.Client) error { return assignJobs(ctx, cluster, arguments[1]) }
	case count == 2 && arguments[0] == "deliver":
		config.Node = "leaf-" + arguments[1]
		run = func(cluster *client.Client) error { return deliverJobs(ctx, cluster, arguments[1]) }
	case count == 1 && arguments[0] == "bill":
		run = func(cluster *client.Client) error { return billDeliveries(ctx, cluster) }
	default:
		return errors.New("expected order JOB DESTINATION, assign TRUCK, deliver TRUCK or bill")
	}
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return run(cluster)
}
