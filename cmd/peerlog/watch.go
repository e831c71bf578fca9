package main

import (
	"context"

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
