package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/tools/undo"
)

type undoOptions struct {
	index                  uint64
	since                  timeFlag
	selection              undo.Selection
	backupPath             string
	isDryRun, skipsChanged bool
	// isSingleKey means that the command names one key, which it then reverts even if it is a consumer's cursor.
	isSingleKey bool
	// hasNoCursors states that no key is the cursor of a consumer unless the log says so.
	hasNoCursors bool
}

func newUndoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "undo KEY (--index INDEX | --from-index INDEX | --since TIME)",
		Short: "Revert the puts and deletes of a key or a range of keys",
		Long: `Revert the puts and deletes of a key or a range of keys, by new writes.

Each key that the selected writes changed gets the value that it had before them, from the log or from --backup.
Nothing is written if such a value is missing, or if a later write has changed one of those keys.

Up to 500 keys or 512 KiB are reverted at once. A value above max_request_bytes cannot be put back, so undo
stops at its key and names it. If a leader's clock has stepped, --since may select no single range of the log;
undo then writes nothing and names an index for --from-index. To return the job of a claim that was deleted by
mistake, undo the job's key at the index of the claim. A schedule counts as a write of its job's key, and is
cancelled if its delay still runs; that needs the grants for peerlog-delayed/KEY.

--dry-run prints one of these for each key:

  - put or delete: the key gets its earlier value, or did not exist.
  - lease-ended: the lease of the earlier value has ended since, so the key ends up deleted. If it is already
    gone, it counts as skipped.
  - lease-bound: a member deleted the key while it had a lease, or undo would delete or recreate a key of a
    live lease, or put back a job whose claim still lasts. It may be a lock or a claim, which only its owner
    can take or release. Nothing is written, unless --skip-changed leaves such keys out.
  - claim-unknown: the key did not exist, but is or may be a job. Its claim is outside your read prefixes, or
    has ended and left the log, or holds a selected put; or the write is a schedule, or comes from a node below
    protocol version 3, which record no earlier claim. Nothing is written, unless --skip-changed leaves such
    keys out. The error names the remedy.
  - cursor: a consumer has saved its position in the key. It is skipped unless you name that key alone.
  - cursor-unknown: a client or leader of version 2 has put a number that may be such a position. Nothing is
    written, unless --skip-changed leaves such keys out or --no-old-cursors reverts them.
  - changed-later: a later write has changed the key. Nothing is written, unless --skip-changed leaves such
    keys as they are.
  - value-missing: the earlier value is older than the log. Nothing is written, unless "--backup FILE" has it.

The backup must be from before the mistake, and the log must reach back to it. So take backups at least twice
within the time that the log covers. It must be of this cluster, or the one from which this cluster was
restored. It is unpacked beside its file. The command may read the whole log on the node, and it holds the
earlier values in memory.`,
		Example: `  peerlog undo --prefix truck/8/ --index 775 --dry-run
  peerlog undo truck/7/route --since 10m
  peerlog undo --prefix truck/ --since 2h --writer planner
  peerlog undo --prefix job/ --from-index 775 --through-index 790 --backup noon.backup`,
		Args: requireArguments("KEY"),
	}
	options, keyFlags, flags := &undoOptions{}, addRangeFlags(command), command.Flags()
	flags.Uint64Var(&options.index, "index", 0, "revert the one write with this log `index`")
	flags.Uint64Var(&options.selection.FirstIndex, "from-index", 0, "revert the writes from this log `index` on")
	flags.Var(&options.since, "since", "revert the writes from this `time` on, or from this long ago")
	flags.Uint64Var(&options.selection.LastIndex, "through-index", 0, "revert no write after this log `index`")
	flags.StringVar(&options.selection.Writer, "writer", "", "revert only the writes of the member with this `name`")
	flags.StringVar(&options.backupPath, "backup", "", "backup `FILE` for the values that are older than the log")
	flags.BoolVar(&options.skipsChanged, "skip-changed", false,
		"leave the keys that a later write has changed, and those that may be locks, claims or cursors")
	flags.BoolVar(&options.hasNoCursors, "no-old-cursors", false,
		"state that no selected key is a cursor that a consumer or leader of version 2 has saved")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "print the changes without making them")
	command.MarkFlagsOneRequired("index", "from-index", "since")
	command.MarkFlagsMutuallyExclusive("index", "from-index", "since")
	command.MarkFlagsMutuallyExclusive("index", "through-index")
	return bindClient(command, 0, func(ctx context.Context, in *invocation, arguments []string) (err error) {
		selection := &options.selection
		if selection.Keys, err = keyFlags.getRange(arguments[0]); err != nil {
			return err
		}
		selection.HolderKeys = getHolderKeys(keyFlags, arguments[0])
		if in.hasFlag("index") {
			selection.FirstIndex, selection.LastIndex = options.index, options.index
		}
		options.isSingleKey = keyFlags.isSingleKey()
		hasNoStart := selection.FirstIndex == 0 && !in.hasFlag("since")
		if hasNoStart || in.hasFlag("through-index") && selection.LastIndex < max(selection.FirstIndex, 1) {
			return newUsageError("log indexes start at 1, and --through-index must not be below --from-index")
		}
		if in.hasFlag("writer") && selection.Writer == "" { // an unset shell variable must not select every writer
			return newUsageError("--writer is empty, expected the name of a member")
		}
		if in.hasFlag("since") {
			if selection.Now, err = getLeaderTime(ctx, in); err != nil && options.since.isAge {
				return &exitError{exitNotApplied, fmt.Errorf("%w; pass a time with its zone, or --from-index", err)}
			}
			selection.Since = options.since.getTime(selection.Now)
		}
		if selection.ReadablePrefixes, err = getReadablePrefixes(ctx, in); err != nil {
			return &exitError{exitNotApplied, err}
		}
		return runUndo(ctx, in, options)
	})
}

// getHolderKeys returns the keys that hold the selected ones while they are delayed jobs.
func getHolderKeys(keyFlags *rangeFlags, key string) protocol.KeyRange {
	holder := []byte(protocol.DelayedJobPrefix + key)
	switch {
	case keyFlags.isPrefix:
		return protocol.NewPrefixRange(holder)
	case keyFlags.isSingleKey():
		return protocol.KeyRange{Key: holder}
	default:
		return protocol.KeyRange{Key: holder, End: []byte(protocol.DelayedJobPrefix + keyFlags.end)}
	}
}

// getReadablePrefixes returns the read grants of the member that in uses.
func getReadablePrefixes(ctx context.Context, in *invocation) ([]string, error) {
	privateKey, err := identity.LoadPrivateKey(in.config.KeyFile)
	if err != nil {
		return nil, err
	}
	list, err := in.client.ListMembers(ctx)
	for _, member := range list.Members {
		if member.Key == privateKey.Public() {
			return member.GetReadPrefixes(), nil
		}
	}
	return nil, err
}

func runUndo(ctx context.Context, in *invocation, options *undoOptions) error {
	if err := in.client.FenceAbandonedWrites(ctx); err != nil { // the plan must include each that applies
		return &exitError{exitNotApplied, err}
	}
	plan, err := undo.NewPlan(ctx, in.client, options.selection)
	if err == nil && options.backupPath != "" && plan.CountUnresolved() > 0 {
		err = resolveFromBackup(ctx, in, plan, options.backupPath)
	}
	if err == nil {
		err = plan.CheckLeases(ctx, in.client)
	}
	if err != nil {
		return &exitError{exitNotApplied, err}
	}
	if plan.HasUnreadableDelays {
		in.command.PrintErrf("peerlog: this member or its node cannot read %s, so a scheduled job may stay\n",
			options.selection.HolderKeys)
	}
	steps := plan.ListSteps()
	for _, step := range steps {
		step.IsCursor = step.IsCursor && !options.isSingleKey
		step.MayBeCursor = step.MayBeCursor && !options.isSingleKey && !options.hasNoCursors
	}
	if options.isDryRun {
		for _, step := range steps {
			action := describeUndoStep(step)
			in.printResult(map[string]string{"action": action, "key": step.Key}, "%s\t%s", action, quoteIfNeeded(step.Key))
		}
	}
	keyCount := len(steps)
	steps = slices.DeleteFunc(steps, func(step *undo.Step) bool {
		if step.IsCursor && !options.isDryRun {
			fmt.Fprintf(in.command.ErrOrStderr(), "peerlog: key %q is a consumer's cursor, and stays; "+
				"to repeat its events, undo that key alone\n", step.Key)
		}
		return step.IsCursor
	})
	if options.skipsChanged {
		steps = slices.DeleteFunc(steps, func(step *undo.Step) bool {
			return step.IsChangedLater || step.IsLeaseBound || step.MayBeCursor ||
				step.ClaimProblem != undo.NoClaimProblem
		})
	}
	if err := checkUndoSteps(steps, plan); err != nil || options.isDryRun {
		return err
	}
	steps = slices.DeleteFunc(steps, (*undo.Step).IsNoOp)
	appliedCount, err := undo.Apply(ctx, in.client, steps)
	if err != nil {
		code := getExitCode(err)
		if appliedCount > 0 {
			code = exitUnknownOutcome
		}
		flags := fmt.Sprintf("--from-index %d --through-index %d --skip-changed", plan.FirstIndex, plan.LastIndex)
		if writer := options.selection.Writer; writer != "" {
			flags += " --writer " + writer
		}
		return &exitError{code, fmt.Errorf("%w\n%d of %d keys are reverted. To continue, pass %s",
			err, appliedCount, len(steps), flags)}
	}
	skippedCount := keyCount - appliedCount
	in.printResult(map[string]int{"reverted": appliedCount, "skipped": skippedCount},
		"reverted %d, skipped %d", appliedCount, skippedCount)
	return nil
}

func describeUndoStep(step *undo.Step) string {
	switch {
	case step.IsCursor:
		return "cursor"
	case step.IsChangedLater:
		return "changed-later"
	case step.IsUnresolved:
		return "value-missing"
	case step.IsLeaseBound:
		return "lease-bound"
	case step.ClaimProblem != undo.NoClaimProblem:
		return "claim-unknown"
	case step.MayBeCursor:
		return "cursor-unknown"
	case step.HasLostLease:
		return "lease-ended"
	case step.Earlier == nil:
		return "delete"
	default:
		return "put"
	}
}

func checkUndoSteps(steps []*undo.Step, plan *undo.Plan) error {
	for _, step := range steps {
		switch {
		case step.IsChangedLater:
			return &exitError{exitNotApplied, fmt.Errorf("a later write has changed key %q; --dry-run lists "+
				"all such keys, and --skip-changed reverts the others", step.Key)}
		case step.IsLeaseBound:
			return &exitError{exitNotApplied, newLeaseBoundError(step)}
		case step.ClaimProblem != undo.NoClaimProblem:
			return &exitError{exitNotApplied, newUnknownClaimError(step)}
		case step.MayBeCursor:
			return &exitError{exitNotApplied, fmt.Errorf("key %q may be the cursor of a consumer, which version 2 does "+
				"not mark, and which would repeat its effects; --dry-run lists all such keys, --skip-changed reverts "+
				"the others, and --no-old-cursors reverts them too", step.Key)}
		case step.IsUnresolved:
			return &exitError{exitNotApplied, fmt.Errorf("the earlier value of key %q is older than the log; pass --backup "+
				"with a backup whose log index is from %d to %d, or with the restored one if the log begins with a restore",
				step.Key, plan.SearchedIndex-1, plan.FirstIndex-1)}
		}
	}
	return nil
}

func newLeaseBoundError(step *undo.Step) error {
	if step.IsJobClaimed {
		return fmt.Errorf("a live claim holds the job of key %q, which returns unless it is completed; "+
			"--dry-run lists all such keys, and --skip-changed reverts the others", step.Key)
	}
	remedy := "which only its owner can take or release"
	switch {
	case !step.IsCancelledDelay && (step.Earlier == nil || step.Earlier.Lease == 0):
	case strings.HasPrefix(step.Key, protocol.DelayedJobPrefix):
		remedy += "; to return a cancelled job, schedule it again"
	default:
		remedy += fmt.Sprintf("; to return the job of a deleted claim, undo the job's key with --index %d",
			step.Earlier.CreateIndex)
	}
	return fmt.Errorf("key %q has or had a lease, so it may be a lock or a claim, %s; "+
		"--dry-run lists all such keys, and --skip-changed reverts the others", step.Key, remedy)
}

func newUnknownClaimError(step *undo.Step) error {
	const advice = "--dry-run lists all such keys, and --skip-changed reverts the others"
	switch step.ClaimProblem {
	case undo.ClaimHoldsSelectedPut:
		return fmt.Errorf("log index %d has claimed a selected put of key %q, which may return as a job; "+
			"delete that claim, or run undo after it has ended; %s", step.ClaimIndex, step.Key, advice)
	case undo.ClaimReplacedLiveClaim:
		return fmt.Errorf("log index %d has claimed a selected put of key %q, so the job of an earlier claim cannot return; "+
			"run undo after the earlier claim has ended; %s", step.ClaimIndex, step.Key, advice)
	case undo.ClaimNotFound:
		return fmt.Errorf("key %q is a job whose claim has left the log or is outside your read prefixes; run undo as a "+
			"member that may read every key, put the job again, or use del if it is complete; %s", step.Key, advice)
	case undo.ClaimMayPrecedeSchedule:
		return fmt.Errorf("the schedule at log index %d may have replaced a claimed job, because the earlier log has a "+
			"claim of its key or is incomplete; use del on key %q, and put the claimed job again if there was one; %s",
			step.ClaimIndex, step.Key, advice)
	case undo.ClaimIsOtherDelay:
		return fmt.Errorf("a put of key %q would cancel the job that log index %d has scheduled; "+
			"schedule that job again afterwards, and first delete its key under %s; %s",
			step.Key, step.ClaimIndex, protocol.DelayedJobPrefix, advice)
	case undo.ClaimOrDelayUnreadable:
		return fmt.Errorf("the job %q has entered its queue at log index %d from a claim or a schedule that you or your "+
			"node cannot read; run undo as a member that may read every key; %s", step.Key, step.ClaimIndex, advice)
	default:
		return fmt.Errorf("key %q may be a claimed job, because log index %d comes from a node below protocol version 3; "+
			"put the job again, or use del if the key is no job; %s", step.Key, step.ClaimIndex, advice)
	}
}

// resolveFromBackup unpacks the backup beside its file, where there is more likely room for it than in /tmp.
func resolveFromBackup(ctx context.Context, in *invocation, plan *undo.Plan, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	directory, removeDirectory, err := createWorkDirectory(path)
	if err != nil {
		return err
	}
	defer removeDirectory()
	replica, err := backup.OpenReplica(vfs.Default, filepath.Join(directory, "log"), filepath.Join(directory, "state"))
	if err != nil {
		return err
	}
	defer replica.Close()
	summary, err := replica.LoadFile(ctx, file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	backupIndex := replica.Store.Position().LogIndex
	if summary.ClusterID != in.config.ClusterID {
		origin := restoreOrigin{oldClusterID: summary.ClusterID, oldLogIndex: backupIndex, firstLogIndex: plan.SearchedIndex}
		if !origin.matchesClusterID(in.config.ClusterID) {
			return fmt.Errorf("%s is from the cluster %s, not %s. It is usable only if this cluster was restored from it, "+
				"and the log reaches back to that restore", path, summary.ClusterID, in.config.ClusterID)
		}
		backupIndex = origin.firstLogIndex - 1 // the restore's own changes are in the log
	}
	return plan.ResolveFromBackup(backupIndex, func(key string) (*client.KeyValue, error) {
		stored, exists, err := replica.Store.Get([]byte(key), store.Query{})
		if !exists {
			return nil, err
		}
		return &client.KeyValue{
			Key: key, Value: slices.Clone(stored.Value), CreateIndex: stored.CreateIndex, Lease: client.LeaseID(stored.Lease),
		}, nil
	})
}
