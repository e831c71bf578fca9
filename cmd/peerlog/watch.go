package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
)

// eventFlags select the part of the log that a command prints.
type eventFlags struct {
	fromIndex    uint64
	throughIndex uint64
	limit        uint64
	hasPrevious  bool
}

func addEventFlags(command *cobra.Command, defaultStart string) *eventFlags {
	events, flags := &eventFlags{}, command.Flags()
	flags.Uint64Var(&events.fromIndex, "from-index", 0, "first log `index` to print (default "+defaultStart+")")
	flags.Uint64Var(&events.throughIndex, "through-index", 0, "exit after this log `index`")
	flags.Uint64Var(&events.limit, "limit", 0, "exit after this `number` of events")
	flags.BoolVar(&events.hasPrevious, "previous", false, "with --json, add the version that each event replaced")
	return events
}

type eventJSON struct {
	LogIndex uint64 `json:"log_index"`
	Type     string `json:"type"`
	keyValueJSON
	Previous *keyValueJSON `json:"previous,omitempty"`
}

// follow prints events until the end that the flags set, or until a signal.
func (f eventFlags) follow(ctx context.Context, in *invocation, keys client.Range, options ...client.WatchOption) error {
	currentIndex, err := in.client.GetLogIndex(ctx, getConsistency[client.ConsistencyOption](in)...)
	if err != nil {
		return err
	}
	if !in.hasFlag("from-index") {
		f.fromIndex = currentIndex + 1
	}
	if err := f.print(ctx, in, keys, options...); ctx.Err() == nil {
		return err
	}
	return nil
}

func (f eventFlags) print(ctx context.Context, in *invocation, keys client.Range, options ...client.WatchOption) error {
	if f.fromIndex = max(f.fromIndex, 1); f.throughIndex != 0 && f.throughIndex < f.fromIndex {
		return nil
	}
	options = append(options, client.FromIndex(f.fromIndex), client.ThroughIndex(f.throughIndex))
	if f.hasPrevious {
		options = append(options, client.WithPrevious())
	}
	var count uint64
	for batch, err := range in.client.WatchBatches(ctx, keys, options...) {
		if err != nil {
			return err
		}
		for _, event := range batch.Events {
			printEvent(in, event)
			if count++; count == f.limit {
				return nil
			}
		}
		if err := in.Flush(); err != nil {
			return err
		}
	}
	return nil
}

func printEvent(in *invocation, event client.Event) {
	hasValue := event.Type != client.EventDelete
	printed := eventJSON{LogIndex: event.ModIndex, Type: event.Type.String(), keyValueJSON: newKeyValueJSON(event.KeyValue, hasValue)}
	if event.Previous != nil {
		printed.Previous = new(newKeyValueJSON(*event.Previous, true))
	}
	in.printResult(printed, "%d\t%s\t%s", event.ModIndex, event.Type, formatKeyValue(event.KeyValue, hasValue))
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch KEY",
		Short: "Print the changes of a key or a range of keys",
		Long:  "Print the puts and deletes of a key or a range of keys, one per line, until interrupted.\nIt resumes after a lost connection with no gap or duplicate.",
		Example: `  peerlog watch --prefix truck/7/
  peerlog watch truck/7/route --from-index 18 --limit 1 --json`,
		Args: requireArguments("KEY"),
	}
	selection, events := addRangeFlags(command), addEventFlags(command, "the next one")
	return bindClient(command, readFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		keys, err := selection.getRange(arguments[0])
		if err != nil {
			return err
		}
		return events.follow(ctx, in, keys)
	})
}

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
		return runValueWrite(in, conditions, arguments, func(value []byte, condition client.WriteOption, id client.RequestID) (uint64, error) {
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
