package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
)

// handlerExitTimeout is how long the command of consume may run after its standard input has closed.
const handlerExitTimeout = 2 * time.Second

func newConsumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "consume GROUP PREFIX [-- COMMAND...]",
		Short: "Handle events as a member of a consumer group",
		Long: `Handle the events of PREFIX as a member of a consumer group, until interrupted.

COMMAND gets each event as one line of JSON, and answers it with one line: a transaction as for "peerlog txn",
or {} for none. That transaction applies exactly once, together with the group's cursor. It commits before
COMMAND gets the next event of that partition. With --batch-commits it may commit later, which is much faster, but
COMMAND must then not read or write the keys of its replies by other means.
Without COMMAND, the events are printed, and some are repeated after a crash.`,
		Example: `  peerlog consume billing 'truck/*/done/' --match --from-oldest -- \
      jq -c --unbuffered '{then: [{op: "append", key: "invoice", value: .value}]}'`,
		Args: func(command *cobra.Command, arguments []string) error {
			if dashIndex := command.ArgsLenAtDash(); dashIndex >= 0 {
				arguments = arguments[:dashIndex]
			}
			return requireArguments("GROUP", "PREFIX")(command, arguments)
		},
	}
	var group client.Group
	flags := command.Flags()
	flags.IntVar(&group.PartitionCount, "partitions", 16, "the `number` of partitions, which all members must agree on")
	flags.IntVar(&group.KeySegmentCount, "key-segments", 0,
		"keep the keys that share this `number` of leading segments in one partition (default the whole key)")
	flags.DurationVar(&group.TTL, "ttl", 10*time.Second, "the time after which the others take over from this member")
	fromIndex := flags.Uint64("from-index", 1, "the log `index` at which a new group starts")
	startsAtOldest := flags.Bool("from-oldest", false, "start a new group at the oldest event that the log retains")
	skipIndex := flags.Uint64("skip-gaps-before", 0,
		"continue after the ranges that the log lacks before this `index`, which a compaction error names")
	batchesCommits := flags.Bool("batch-commits", false, "pass later events to COMMAND while its replies commit")
	command.MarkFlagsMutuallyExclusive("from-index", "from-oldest")
	pattern, kinds := addPatternFlag(command), addKindFlag(command)
	return bindClient(command, 0, func(ctx context.Context, in *invocation, arguments []string) error {
		keys, match, err := pattern.selectKeys(in, arguments[1:2])
		if err != nil {
			return err
		}
		options := []client.WatchOption{match, kinds.getOption(), client.FromIndex(*fromIndex)}
		options = append(options, client.SkipGapsBefore(*skipIndex))
		if *startsAtOldest {
			options = append(options, client.FromOldest())
		}
		if *batchesCommits {
			options = append(options, client.WithBatchedCommits())
		}
		group.Name = arguments[0]
		err = consumeEvents(ctx, in, arguments[2:], func(ctx context.Context, handle eventHandler) error {
			return in.client.ConsumeGroup(ctx, group, keys, handle, options...)
		})
		if ctx.Err() != nil {
			return nil // a signal is the only way to end it
		}
		return err
	})
}

type eventHandler = func(client.Event) ([]client.Op, error)

// consumeEvents calls consume with a handler that passes the events to commandLine, or prints them if that is empty.
func consumeEvents(
	ctx context.Context, in *invocation, commandLine []string, consume func(context.Context, eventHandler) error,
) error {
	if len(commandLine) == 0 {
		return consume(ctx, serializeHandler(func(event client.Event) ([]client.Op, error) {
			printEvent(in, event)
			return nil, in.Flush() // before the cursor passes the event
		}))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	process := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	events, err := process.StdinPipe()
	if err != nil {
		return err
	}
	replies, replyWriter := io.Pipe()
	process.Stdout, process.Stderr = replyWriter, in.command.ErrOrStderr()
	process.WaitDelay = handlerExitTimeout
	process.Cancel = func() error { return errors.Join(events.Close(), replies.Close()) }
	if err := process.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = process.Wait() // ProcessState has the result
		cause := fmt.Errorf("the command %q has ended: %v", commandLine[0], process.ProcessState)
		cancel(cause)
		replyWriter.CloseWithError(cause)
	}()
	handler := lineHandler{events: events, replies: bufio.NewReader(replies)}
	err = consume(ctx, serializeHandler(handler.handleEvent))
	cancel(err)
	<-exited
	return context.Cause(ctx)
}

func serializeHandler(handle eventHandler) eventHandler {
	var mutex sync.Mutex
	return func(event client.Event) ([]client.Op, error) {
		mutex.Lock()
		defer mutex.Unlock()
		return handle(event)
	}
}

// lineHandler exchanges one line with a process for each event.
type lineHandler struct {
	events  io.Writer
	replies *bufio.Reader
}

func (h lineHandler) handleEvent(event client.Event) ([]client.Op, error) {
	if _, err := h.events.Write(append(encodeJSON(newEventJSON(event)), '\n')); err != nil {
		return nil, fmt.Errorf("pass the event at log index %d to the command: %w", event.ModIndex, err)
	}
	reply, err := h.replies.ReadBytes('\n')
	if err != nil {
		return nil, err
	}
	txn, err := client.ParseTxn(reply)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the command's reply to the event at log index %d: %w", event.ModIndex, err)
	case len(txn.If) > 0:
		return []client.Op{client.OpTxn(txn)}, nil
	default:
		return txn.Then, nil
	}
}
