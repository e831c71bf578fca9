package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/jsonform"
)

// unlimitedWait is 100 years.
const unlimitedWait = "876000h"

func newClaimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "claim QUEUE_PREFIX CLAIM_PREFIX",
		Short: "Move the first key of a queue under a lease",
		Long: `Move the first key with QUEUE_PREFIX to CLAIM_PREFIX, under a lease, in one write.

It prints the new key, its guard for the --guard flag of a write, its lease and its value, each on a line.
Delete the new key to complete the job. If the lease ends first, the job returns to the queue.
The command does not renew the lease; use "peerlog lease renew". The exit code is 3 if the queue is empty.
With --json it also prints the attempt, which counts the claims of the job.`,
		Example: `  peerlog claim jobs/ running/ --ttl 1m --json
  peerlog claim jobs/ running/ --lease $lease
  peerlog claim jobs/ running/ --wait --max-attempts 5 --dead-letter dead/`,
		Args: requireArguments("QUEUE_PREFIX", "CLAIM_PREFIX"),
	}
	ttl := command.Flags().Duration("ttl", time.Minute, "the TTL of the new lease")
	var lease client.LeaseID
	command.Flags().TextVar(&lease, "lease", lease, "renew and use the lease with this `ID` instead of a new one")
	maxWait := command.Flags().Duration("wait", 0, "wait for a job; with --wait=`DURATION` for at most that long")
	command.Flags().Lookup("wait").NoOptDefVal = unlimitedWait
	maxAttempts := command.Flags().Uint64("max-attempts", 0,
		"move a job that has had this `number` of claims to --dead-letter, instead of claiming it again")
	deadLetterPrefix := command.Flags().String("dead-letter", "", "the `prefix` of the jobs that exceed --max-attempts")
	command.MarkFlagsRequiredTogether("max-attempts", "dead-letter")
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		switch {
		case *ttl <= 0:
			return newUsageError("--ttl is %v, expected a positive duration", *ttl)
		case in.hasFlag("ttl") && in.hasFlag("lease"):
			return newUsageError("--ttl and --lease exclude each other")
		case *maxWait < 0:
			return newUsageError("--wait is %v, expected a positive duration", *maxWait)
		case in.hasFlag("max-attempts") && (*maxAttempts == 0 || *deadLetterPrefix == ""):
			return newUsageError("--max-attempts must be at least 1, and --dead-letter must not be empty")
		}
		claimJob := func(id client.RequestID) (*client.Claim, error) {
			options := []client.ClaimOption{id, client.MaxWait(*maxWait), client.MaxAttempts(*maxAttempts, *deadLetterPrefix)}
			if !in.hasFlag("lease") {
				return in.client.Claim(ctx, arguments[0], arguments[1], *ttl, options...)
			}
			resumed, err := in.client.ResumeLease(ctx, lease)
			if err != nil {
				return nil, err
			}
			return resumed.Claim(ctx, arguments[0], arguments[1], options...)
		}
		var claim *client.Claim
		write := func(id client.RequestID) (err error) {
			claim, err = claimJob(id)
			if err == nil {
				in.isReplay = &claim.IsReplay
			} else if failure, isTyped := errors.AsType[*client.Error](err); isTyped {
				in.isReplay = &failure.IsReplay
			}
			return err
		}
		var err error
		if in.requestID == "" && (*maxWait > 0 || *maxAttempts > 0) {
			err = write("") // these need a session anyway, and a generated ID could expire during the wait
		} else {
			err = in.runWrite(write)
		}
		if err != nil {
			return err
		}
		guard := jsonform.FormatGuard(claim.Key, claim.CreateIndex)
		result := jsonform.NewClaim(convertToRecord(claim.KeyValue), claim.Attempt, claim.IsReplay)
		in.printResult(result, "%s\n%s\n%v\n%s",
			quoteIfNeeded(claim.Key), quoteIfNeeded(guard), claim.Lease, quoteIfNeeded(string(claim.Value)))
		return nil
	})
}
