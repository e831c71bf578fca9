package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/testkit/chaos"
)

func newSettleCommand(exitCode *int) *cobra.Command {
	var directory string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "settle",
		Short: "Wait until the host's CPUs and disk are idle, and exit with 3 if they stay busy",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			err := chaos.WaitForQuietHost(ctx, directory)
			if errors.Is(err, context.DeadlineExceeded) {
				*exitCode = exitHostStall
			}
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "a directory on the disk to probe (default: the temporary directory)")
	command.Flags().DurationVar(&timeout, "timeout", 15*time.Second, "the longest wait")
	return command
}
