package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
)

func newLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "log",
		Short: "Append to the log, read it or follow it",
		Example: `  peerlog log append truck/7/delivered '{"job": 42}'
  peerlog log follow truck/7/`,
	}
	command.AddCommand(newLogAppendCommand(), newLogReadCommand(), newLogFollowCommand())
	return command
}

func newLogAppendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "append TOPIC [VALUE]",
		Short:   "Append an event that changes no key",
		Long:    "Append an event that changes no key. Without VALUE, or with \"-\", the value is all of standard input.",
		Example: `  peerlog log append truck/7/delivered '{"job": 42}'`,
		Args:    requireArguments("TOPIC", "[VALUE]"),
	}
	conditions := addGuardFlag(command)
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		return runValueWrite(in, "TOPIC", conditions, arguments, func(value []byte, condition client.WriteOption, id client.RequestID) (uint64, error) {
			return in.client.Append(ctx, arguments[0], value, condition, id)
		})
	})
}

func getOptionalPrefix(arguments []string) client.Range {
	if len(arguments) == 0 {
		return client.Prefix("")
	}
	return client.Prefix(arguments[0])
}

func newLogReadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "read [PREFIX]",
		Short:   "Print the puts, deletes and appended events up to the current index",
		Example: `  peerlog log read truck/7/ --from-index 18`,
		Args:    requireArguments("[PREFIX]"),
	}
	events := addEventFlags(command, "the oldest available")
	return bindClient(command, readFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		keys := getOptionalPrefix(arguments)
		currentIndex, err := in.client.GetLogIndex(ctx, getConsistency[client.ConsistencyOption](in)...)
		if err != nil {
			return err
		}
		if events.throughIndex == 0 || events.throughIndex > currentIndex {
			events.throughIndex = currentIndex
		}
		if !in.hasFlag("from-index") {
			events.fromIndex = findOldestIndex(ctx, in.client, keys)
		}
		return events.print(ctx, in, keys, client.WithAppended())
	})
}

// findOldestIndex leaves every other error to the read that follows.
func findOldestIndex(ctx context.Context, cluster *client.Client, keys client.Range) (oldestIndex uint64) {
	for _, err := range cluster.WatchBatches(ctx, keys, client.FromIndex(1), client.ThroughIndex(1)) {
		if typed, ok := errors.AsType[*client.Error](err); ok {
			oldestIndex = typed.OldestIndex
		}
	}
	return oldestIndex
}

func newLogFollowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "follow [PREFIX]",
		Short:   "Print the puts, deletes and appended events until interrupted",
		Example: `  peerlog log follow truck/7/ --from-index 18 --json`,
		Args:    requireArguments("[PREFIX]"),
	}
	events := addEventFlags(command, "the next one")
	return bindClient(command, readFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		return events.follow(ctx, in, getOptionalPrefix(arguments), client.WithAppended())
	})
}
