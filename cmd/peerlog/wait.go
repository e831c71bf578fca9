package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/server/fleet"
)

const (
	waitPollInterval = 200 * time.Millisecond
	// maxOutageDuration limits each delay in the last pass of wait that a slow link does not explain.
	maxOutageDuration = time.Second
)

func newWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait [NAME...]",
		Short: "Wait until nodes are ready and have caught up; by default all voters",
		Long: `Wait until the cluster has a quorum, and each named node is ready, has applied every
earlier write, and has copied the older log entries that it lacks. A new voter must also
have been promoted. The default is all voters.

Each node must get its own confirmation from a quorum, so one that is cut off never passes. The voters and
followers must be ready at the same time. A leaf needs to be ready only once, so trucks need not be online
together.`,
		Example: `  peerlog wait
  peerlog wait depot-1 truck-7 --timeout 10m`,
		ValidArgsFunction: completeMembers(replicaRoles...),
	}
	timeout := command.Flags().Duration("timeout", 0, "give up after this long, with exit code 1 (default no limit)")
	return bindClient(command, nodeIsFilter, func(ctx context.Context, in *invocation, names []string) error {
		if in.hasFlag("timeout") {
			if *timeout <= 0 {
				return newUsageError("--timeout is %v, expected a positive duration", *timeout)
			}
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		if in.node != "" {
			names = append(names, in.node)
		}
		progress := startProgress(command.ErrOrStderr())
		defer progress.stop()
		return waitForNodes(ctx, in, names, progress)
	})
}

func waitForNodes(ctx context.Context, in *invocation, names []string, progress *progressReporter) error {
	startTime := time.Now()
	var list client.MemberList
	var logIndex uint64
	err := pollUntilReady(ctx, progress, "the cluster", func() (err error) {
		if list, err = in.client.ListMembers(ctx); err == nil {
			logIndex, err = in.client.GetLogIndex(ctx)
		}
		return err
	})
	if err != nil {
		return err
	}
	members, err := selectReplicas(list.Members, names)
	if err != nil {
		return err
	}
	waitForMember := func(member client.Member) error {
		check := func() error { return checkCaughtUp(ctx, in, member, logIndex, startTime) }
		return pollUntilReady(ctx, progress, member.Name, check)
	}
	var readyNames []string
	for _, member := range members {
		if err := waitForMember(member); err != nil {
			return err
		}
		readyNames = append(readyNames, member.Name)
	}
	waitForReports(ctx, members, in.collectView)
	if err := recheckFullReplicas(members, waitForMember); err != nil {
		return err
	}
	in.printResult(map[string]any{"log_index": logIndex, "nodes": readyNames}, "ready at log index %d: %s", logIndex, strings.Join(readyNames, ", "))
	return nil
}

// recheckFullReplicas calls waitForMember for the voters and followers of members until one pass has no outage, because
// one may fail during the wait for another node. A request hides a short outage by its retries, so each node is checked
// twice: a slow link delays both checks, and an outage only one.
// Leaves are exempt, because they need not be online at the same time.
func recheckFullReplicas(members []client.Member, waitForMember func(client.Member) error) error {
	for {
		var outageDuration time.Duration
		for _, member := range members {
			if !member.Role.IsFullReplica() {
				continue
			}
			var durations [2]time.Duration
			for index := range durations {
				startTime := time.Now()
				if err := waitForMember(member); err != nil {
					return err
				}
				durations[index] = time.Since(startTime)
			}
			// A sum would take the retransmissions of many nodes for an outage.
			outageDuration = max(outageDuration, slices.Max(durations[:])-2*slices.Min(durations[:]))
		}
		if outageDuration <= maxOutageDuration {
			return nil
		}
	}
}

// selectReplicas returns the members with names, or with no names the voters.
func selectReplicas(members []client.Member, names []string) (selected []client.Member, err error) {
	if len(names) == 0 {
		return slices.DeleteFunc(members, func(member client.Member) bool { return member.Role != client.RoleVoter }), nil
	}
	for _, name := range names {
		member, err := findMemberByName(members, name)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(replicaRoles, member.Role) {
			return nil, newUsageError("%s is a %s, expected a voter, follower or leaf", name, member.Role)
		}
		selected = append(selected, member)
	}
	return selected, nil
}

// pollUntilReady calls check until it succeeds or ctx ends, and shows its last error as progress.
func pollUntilReady(ctx context.Context, progress *progressReporter, subject string, check func() error) error {
	progress.setStage("waiting for %s", subject)
	for reason := ""; ; {
		err := check()
		if err == nil {
			return nil
		}
		if reason == "" || ctx.Err() == nil { // an interrupted check says less than the one before
			reason = quoteIfNeeded(err.Error())
		}
		progress.setStage("waiting for %s: %s", subject, reason)
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %s", subject, reason)
		case <-time.After(waitPollInterval):
		}
	}
}

// findStorageFailure returns the error that an unreachable node reported to its peers, or nil if none is known.
func findStorageFailure(ctx context.Context, in *invocation, key client.PublicKey) (failure error) {
	if view, keyed, err := collectFleet(ctx, in); err == nil {
		defer keyed.Close()
		if index := slices.IndexFunc(view.Nodes, func(n *fleet.Node) bool { return n.Key == key && n.HasFailed }); index >= 0 {
			failure = errors.New(view.Nodes[index].Note)
		}
	}
	return failure
}

// checkCaughtUp returns nil if member is ready, and has applied every write acknowledged before startTime.
// logIndex only explains a lag: a lease raises no log index, and a lost history can have a higher one.
func checkCaughtUp(
	ctx context.Context, in *invocation, member client.Member, logIndex uint64, startTime time.Time,
) error {
	reply, err := in.client.GetStatus(ctx, member.Key)
	if err != nil {
		return cmp.Or(findStorageFailure(ctx, in, member.Key), err)
	}
	var status node.Status
	if err := json.Unmarshal(reply.Document, &status); err != nil {
		return err
	}
	// An idle leaf learns of the writes outside its prefixes only when it asks, which ConfirmCurrent makes it do.
	isIdleLeaf := status.Feed != nil && status.Feed.PollSeconds > 0
	if !status.IsReady || status.LogIndex < logIndex && !isIdleLeaf {
		return errors.New(cmp.Or(status.FormatNote(), fmt.Sprintf("it is at log index %d of %d", status.LogIndex, logIndex)))
	}
	if status.Backfill != nil && !status.Backfill.IsComplete {
		return errors.New(cmp.Or(status.FormatNote(), "it is checking its log for gaps"))
	}
	if member.Learner {
		if err := checkPromoted(ctx, in, member); err != nil {
			return err
		}
	}
	return in.client.ConfirmCurrent(ctx, member.Key, time.Since(startTime))
}

func checkPromoted(ctx context.Context, in *invocation, member client.Member) error {
	list, err := in.client.ListMembers(ctx)
	if err == nil {
		member, err = findMemberByName(list.Members, member.Name)
	}
	if err == nil && member.Learner {
		return errors.New("it is still a learner")
	}
	return err
}
