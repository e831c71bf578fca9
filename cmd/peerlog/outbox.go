package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/format/jsonform"
)

func addQueueFlag(command *cobra.Command) (isQueued *bool) {
	return command.Flags().Bool("queue", false,
		"store the write in the outbox of the client's leaf, or of --node, which uploads it when it is online")
}

type queuedJSON struct {
	QueuedID string `json:"queued_id"`
}

// queueTxn uses no generated request ID: the outbox applies each write once without one.
func (in *invocation) queueTxn(ctx context.Context, txn client.Txn) error {
	id, err := in.client.Outbox().Queue(ctx, txn, client.RequestID(in.requestID))
	switch {
	case err == nil:
		in.printResult(queuedJSON{QueuedID: id}, "queued as %s", id)
	case errors.Is(err, client.ErrUnknownOutcome) && in.requestID != "":
		return fmt.Errorf("%w\nRepeat the command with --request-id %s, which applies the write once", err, in.requestID)
	}
	return err
}

// queueValueWrite is runValueWrite with --queue.
func (in *invocation) queueValueWrite(
	ctx context.Context, keyName string, conditions *conditionFlags, arguments []string, newOp func([]byte) client.Op,
) error {
	compares, value, err := readValueWrite(in, keyName, conditions, arguments)
	if err != nil {
		return err
	}
	return in.queueTxn(ctx, client.Txn{If: compares, Then: []client.Op{newOp(value)}})
}

func newOutboxCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "outbox",
		Short: "List, flush or dismiss the writes that are queued on a leaf",
		Example: `  peerlog log append truck/7/scan '{"parcel": 42}' --queue
  peerlog outbox list
  peerlog outbox flush --timeout 1m`,
	}
	command.AddCommand(newOutboxListCommand(), newOutboxFlushCommand(), newOutboxDismissCommand())
	return command
}

func newOutboxListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "Print the pending and the rejected writes",
		Long: `Print the pending and the rejected writes of this member, or for an admin those of every member.

With --json, "txn" has each write in the form that 'peerlog txn' reads.`,
		Example: `  peerlog outbox list
  peerlog outbox list --rejected --json`,
		Args: requireArguments(),
	}
	isRejectedOnly := command.Flags().Bool("rejected", false, "omit the pending writes")
	return bindClient(command, 0, func(ctx context.Context, in *invocation, _ []string) error {
		outbox := in.client.Outbox()
		for write, err := range outbox.List(ctx) {
			if err != nil {
				return err
			}
			if write.Err != nil || !*isRejectedOnly {
				in.printResult(write, "%s", formatQueuedWrite(&write))
			}
		}
		status, err := outbox.GetStatus(ctx)
		if err == nil && !in.isJSON {
			err = in.Flush()
			in.command.PrintErrln(formatOutboxStatus(status))
		}
		return err
	})
}

func formatQueuedWrite(write *client.QueuedWrite) string {
	var changes []string
	for _, change := range write.Changes {
		changes = append(changes, change.Type.String()+" "+quoteIfNeeded(change.Key))
	}
	state := "pending"
	if write.Err != nil {
		state = "rejected: " + escapeUnprintable(write.Err.Error(), "")
	}
	queuedAt := "(unknown)"
	if !write.QueuedAt.IsZero() {
		queuedAt = write.QueuedAt.Format(jsonform.TimeLayout)
	}
	return strings.Join([]string{
		write.ID, queuedAt, quoteIfNeeded(cmp.Or(write.Writer, "(unknown)")), strings.Join(changes, ", "), state,
	}, "\t")
}

func formatOutboxStatus(status client.OutboxStatus) string {
	line := fmt.Sprintf("the outbox has %d pending and %d rejected writes, in %s of %s", status.PendingCount,
		status.RejectedCount, units.FormatBytes(float64(status.UsedBytes)), units.FormatBytes(float64(status.LimitBytes)))
	if status.Delay != "" {
		line += "; they wait because: " + escapeUnprintable(status.Delay, "")
	}
	return line
}

func newOutboxFlushCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "flush",
		Short: "Wait until the queued writes have applied or are rejected",
		Long: `Wait until each write that is queued now has applied or is rejected.

The exit code is 3 if the outbox then holds rejected writes, and 1 after the timeout.`,
		Example: `  peerlog outbox flush --timeout 10m`,
		Args:    requireArguments(),
	}
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait; 0 is no limit")
	return bindClient(command, 0, func(ctx context.Context, in *invocation, _ []string) error {
		if *timeout < 0 {
			return newUsageError("--timeout is %v, expected 0 or more", *timeout)
		}
		status, err := flushOutbox(ctx, in.client, *timeout)
		if err != nil {
			return err
		}
		in.printResult(status, "flushed; %s", formatOutboxStatus(status))
		if status.RejectedCount > 0 {
			return newSilentError(exitNoMatch)
		}
		return nil
	})
}

// flushOutbox has no time limit if timeout is 0.
func flushOutbox(ctx context.Context, caller *client.Client, timeout time.Duration) (client.OutboxStatus, error) {
	flushCtx, cancel := context.WithTimeout(ctx, cmp.Or(timeout, math.MaxInt64))
	defer cancel()
	status, err := caller.Outbox().Flush(flushCtx)
	if errors.Is(err, context.DeadlineExceeded) {
		if status, statusErr := caller.Outbox().GetStatus(ctx); statusErr == nil {
			return status, fmt.Errorf("after %v, %s", timeout, formatOutboxStatus(status))
		}
	}
	return status, err
}

func newOutboxDismissCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "dismiss ID...",
		Short:   "Delete rejected writes",
		Long:    "Delete rejected writes. The exit code is 3 if the outbox has no rejected write with an ID.",
		Example: `  peerlog outbox dismiss 1204.7 1204.8`,
		Args:    cobra.MinimumNArgs(1),
	}
	return bindClient(command, 0, func(ctx context.Context, in *invocation, ids []string) error {
		for _, id := range ids {
			if err := in.client.Outbox().Dismiss(ctx, id); err != nil {
				return err
			}
			in.printResult(queuedJSON{QueuedID: id}, "dismissed %s", id)
		}
		return nil
	})
}
