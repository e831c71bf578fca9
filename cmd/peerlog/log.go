package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/network/rpc"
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
	conditions, isQueued := addGuardFlag(command), addQueueFlag(command)
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		if *isQueued {
			return in.queueValueWrite(ctx, "TOPIC", conditions, arguments, func(value []byte) client.Op {
				return client.OpAppend(arguments[0], value)
			})
		}
		return runValueWrite(in, "TOPIC", conditions, arguments, func(value []byte, condition client.WriteOption, id client.RequestID) (uint64, error) {
			return in.client.Append(ctx, arguments[0], value, condition, id, client.ReportReplay(in.isReplay))
		})
	})
}

func newLogReadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "read [PREFIX]",
		Short: "Print the puts, deletes and appended events up to the current index",
		Long: `Print the puts, deletes and appended events up to the current index.

Each line has the log index, the type, the key, the value, the leader's time and the writer. The writer is
(cluster) for a change that the leader made itself, and (unknown) for one that version 1 logged or served.

With no start it prints all that is retained, and says on standard error where the log starts. A missing range
after that is an error that names the next available index. If --node lacks a range, a read with no start and
no --local gets it from the voters. --since fails if the log does not reach back that far.
--until waits for the earlier writes that have yet to commit, except in a local read or with --max-staleness.`,
		Example: `  peerlog log read truck/7/ --from-index 18
  peerlog log read truck/7/ --since 10m
  peerlog log read truck/7/ --since 7d --until 6d
  peerlog log read invoice/ --archive s3://records/fleet --since 90d
  peerlog log read --members`,
		Args: requireArguments("[PREFIX]"),
	}
	events, kinds := addEventFlags(command, "the oldest available"), addKindFlag(command)
	addMembersFlag(command, events, kinds)
	pattern := addPatternFlag(command)
	var until timeFlag
	command.Flags().Var(&until, "until", "omit the events from this `time` on, or from this long ago")
	bindClient(command, readFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		keys, match, err := pattern.selectKeys(in, arguments)
		if err != nil {
			return err
		}
		events.selection = []client.WatchOption{match}
		if in.hasFlag("until") {
			events.endTime = until.resolveForRead(ctx, in, "until")
		}
		if mayLag := in.isLocal || in.hasFlag("max-staleness"); in.hasFlag("until") && !mayLag {
			if err := waitForWritesBefore(ctx, in, events.endTime); err != nil {
				return err
			}
		}
		currentIndex, err := in.client.GetLogIndex(ctx, getConsistency[client.ConsistencyOption](in)...)
		if err != nil {
			return err
		}
		if startIndex := max(events.fromIndex, events.cursor.LogIndex()); startIndex > currentIndex+1 {
			return fmt.Errorf("the start, log index %d, is in the future; the next index is %d", startIndex, currentIndex+1)
		}
		if events.throughIndex == 0 || events.throughIndex > currentIndex {
			events.throughIndex = currentIndex
		}
		events.endsWithinLog = true
		if in.hasFlag("from-index") || in.hasFlag("cursor") || in.hasFlag("since") {
			return events.print(ctx, in, keys, kinds.getOption())
		}
		printer := eventPrinter{flags: *events, in: in, keys: keys, hasNoPrefix: strings.Join(arguments, "") == ""}
		if in.hasFlag("node") && !in.isLocal {
			ctx = printer.allowGapsFromVoters(ctx)
		}
		return printer.printRetained(ctx, kinds.isEventsOnly)
	})
	return archiveRead{events: events, kinds: kinds, pattern: pattern, until: &until}.addArchiveFlag(command)
}

// allowGapsFromVoters completes the log of a follower or leaf, which starts at its snapshot, and notes each gap once.
func (p *eventPrinter) allowGapsFromVoters(ctx context.Context) context.Context {
	var notedIndex uint64
	return rpc.WithGapsFromVoters(ctx, func(availableIndex uint64) {
		if availableIndex > notedIndex {
			notedIndex = availableIndex
			p.printNote("%s lacks a range before log index %d, so a voter serves it; --local prints only what %[1]s holds",
				p.in.node, availableIndex)
		}
	})
}

// kindFlag selects the types of event that a log command prints.
type kindFlag struct{ isEventsOnly bool }

func addKindFlag(command *cobra.Command) *kindFlag {
	kinds := &kindFlag{}
	command.Flags().BoolVar(&kinds.isEventsOnly, "events-only", false, "print appended events, and no puts or deletes")
	return kinds
}

func (k *kindFlag) getOption() client.WatchOption {
	if k.isEventsOnly {
		return client.OnlyAppended()
	}
	return client.WithAppended()
}

func newLogFollowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "follow [PREFIX]",
		Short:   "Print the puts, deletes and appended events until interrupted",
		Example: `  peerlog log follow truck/7/ --from-index 18 --json`,
		Args:    requireArguments("[PREFIX]"),
	}
	events, kinds := addEventFlags(command, "the next one"), addKindFlag(command)
	addProgressFlag(command, events)
	addMembersFlag(command, events, kinds)
	pattern := addPatternFlag(command)
	startsAtOldest := command.Flags().Bool("from-oldest", false, "start at the oldest event that the log retains")
	command.MarkFlagsMutuallyExclusive("from-oldest", "from-index", "cursor", "since")
	return bindClient(command, readFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		keys, match, err := pattern.selectKeys(in, arguments)
		if err != nil {
			return err
		}
		events.selection = []client.WatchOption{match}
		if *startsAtOldest {
			events.fromIndex = 1
			return events.follow(ctx, in, keys, kinds.getOption(), client.FromOldest())
		}
		return events.follow(ctx, in, keys, kinds.getOption())
	})
}
