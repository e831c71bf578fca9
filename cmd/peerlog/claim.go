package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
)

type claimJSON struct {
	keyValueJSON
	guardJSON
	IsReplay bool `json:"is_replay,omitempty"`
}

func newClaimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "claim QUEUE_PREFIX CLAIM_PREFIX",
		Short: "Move the first key of a queue under a lease",
		Long: `Move the first key with QUEUE_PREFIX to CLAIM_PREFIX, under a lease, in one write.

It prints the new key, its guard for the --guard flag of a write, its lease and its value, each on a line.
Delete the new key to complete the job. If the lease ends first, the job returns to the queue.
The command does not renew the lease; use "peerlog lease renew". The exit code is 3 if the queue is empty.`,
		Example: `  peerlog claim jobs/ running/ --ttl 1m --json
  peerlog claim jobs/ running/ --lease $lease`,
		Args: requireArguments("QUEUE_PREFIX", "CLAIM_PREFIX"),
	}
	ttl := command.Flags().Duration("ttl", time.Minute, "the TTL of the new lease")
	var lease client.LeaseID
	command.Flags().TextVar(&lease, "lease", lease, "renew and use the lease with this `ID` instead of a new one")
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		switch {
		case *ttl <= 0:
			return newUsageError("--ttl is %v, expected a positive duration", *ttl)
		case in.hasFlag("ttl") && in.hasFlag("lease"):
			return newUsageError("--ttl and --lease exclude each other")
		}
		claimJob := func(id client.RequestID) (*client.Claim, error) {
			if !in.hasFlag("lease") {
				return in.client.Claim(ctx, arguments[0], arguments[1], *ttl, id)
			}
			resumed, err := in.client.ResumeLease(ctx, lease)
			if err != nil {
				return nil, err
			}
			return resumed.Claim(ctx, arguments[0], arguments[1], id)
		}
		var claim *client.Claim
		err := in.runWrite(func(id client.RequestID) (err error) {
			claim, err = claimJob(id)
			if err == nil {
				in.isReplay = &claim.IsReplay
			}
			return err
		})
		if err != nil {
			return err
		}
		guard := fmt.Sprintf("%s=%d", claim.Key, claim.CreateIndex)
		result := claimJSON{keyValueJSON: newKeyValueJSON(claim.KeyValue, true), IsReplay: claim.IsReplay}
		result.guardJSON = newGuardJSON(guard)
		in.printResult(result, "%s\n%s\n%v\n%s",
			quoteIfNeeded(claim.Key), quoteIfNeeded(guard), claim.Lease, quoteIfNeeded(string(claim.Value)))
		return nil
	})
}
