package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/state/kv"
)

func newMemberHoldCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hold DURATION",
		Short: "Keep the leader from replacing voters during maintenance",
		Long: `Keep the leader from replacing, demoting or restoring voters for DURATION, such as 2h.

A hold replaces the previous one, so 0 ends it. It survives a change of the leader.
The leader still finishes or reverses a replacement that it has begun.`,
		Example: "  peerlog member hold 2h\n  peerlog member hold 0",
		Args:    requireArguments("DURATION"),
	}
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		duration, err := time.ParseDuration(arguments[0])
		if err != nil || duration < 0 || duration > kv.MaxReplacementHold {
			return newUsageError("DURATION is %q, expected 0 to %v, with a unit", arguments[0], kv.MaxReplacementHold)
		}
		err = in.runWrite(func(id client.RequestID) error { return in.client.HoldVoters(ctx, duration, id) })
		if err != nil {
			return err
		}
		result := map[string]float64{"seconds": duration.Seconds()}
		if duration == 0 {
			in.printResult(result, "ended the hold")
		} else {
			in.printResult(result, "the leader replaces no voter for %v", duration)
		}
		return nil
	})
}
