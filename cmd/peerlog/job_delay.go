package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/jsonform"
)

func newScheduleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "schedule KEY [VALUE] --delay DURATION",
		Short: "Put a job into its queue after a delay",
		Long: `Put a job into its queue after a delay. Without VALUE, or with "-", the value is all of standard input.

Until then the job is in the key peerlog-delayed/KEY; delete that to cancel it.
The exit code is 3 if KEY is queued or delayed already.`,
		Example: `  peerlog schedule jobs/remind-7 'call the driver' --delay 10m`,
		Args:    requireArguments("KEY", "[VALUE]"),
	}
	delay := command.Flags().Duration("delay", 0, "the `duration` after which a worker can claim the job")
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		switch {
		case arguments[0] == "":
			return newUsageError("KEY is empty")
		case *delay <= 0:
			return newUsageError("--delay is %v, expected a positive duration", *delay)
		}
		value, err := in.readValue(arguments[1:])
		if err != nil {
			return err
		}
		return runDelay(in, "the job is queued or delayed already", func(id client.RequestID) (client.DelayResult, error) {
			return in.client.PutDelayed(ctx, arguments[0], value, *delay, id)
		})
	})
}

func newRetryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retry GUARD",
		Short: "Return a claimed job to its queue",
		Long: `Return a claimed job to its queue, where it keeps its count of attempts.

GUARD is KEY=TOKEN, as printed by "peerlog claim". The exit code is 3 if the claim has ended.`,
		Example: `  peerlog retry running/7=42 --delay 30s`,
		Args:    requireArguments("GUARD"),
	}
	delay := command.Flags().Duration("delay", 0, "the `duration` after which the job returns (default at once)")
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		key, token, err := jsonform.ParseGuard(arguments[0])
		switch {
		case err != nil:
			return newUsageError("GUARD %v", err)
		case *delay < 0:
			return newUsageError("--delay is %v, expected a positive duration", *delay)
		}
		return runDelay(in, "the claim has ended", func(id client.RequestID) (client.DelayResult, error) {
			return in.client.RetryClaim(ctx, key, token, *delay, id)
		})
	})
}

// runDelay adds compareMeaning to a failed compare of write.
func runDelay(in *invocation, compareMeaning string, write func(client.RequestID) (client.DelayResult, error)) error {
	return in.runWrite(func(id client.RequestID) error {
		result, err := write(id)
		in.isReplay = &result.IsReplay
		if errors.Is(err, client.ErrCompareFailed) {
			return fmt.Errorf("%w: %s", err, compareMeaning)
		}
		if err == nil {
			printed := writeJSON{LogIndex: result.LogIndex, RequestID: string(id), IsReplay: result.IsReplay}
			in.printResult(printed, "committed at log index %d", result.LogIndex)
		}
		return err
	})
}
