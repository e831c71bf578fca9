package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/tools/recoverer"
)

type recoverOptions struct {
	recoverer.Options
	configPath, voterConfigPath, backupPath string
	newVotersPath, directory                string
	isConfirmed, isDryRun, isJSON           bool
}

func newRecoverCommand() *cobra.Command {
	var options recoverOptions
	command := &cobra.Command{
		Use:   "recover",
		Short: "Resume a cluster that has lost its quorum, or grow one of one or two voters",
		Long: `Resume a cluster that has lost its quorum, or grow one of one or two voters.

Start every surviving voter, follower and relay first. If enough voters have data, recover
declares the absent ones lost, and the cluster continues. Otherwise it makes the voters that
answer a successor cluster, in place, from the newest log that it finds or from a backup.
It says what may be lost, and asks before it changes anything.

Followers, leaves, relays and clients adopt the successor by themselves, also after being
offline. An old voter that returns stops and keeps its data. See docs/recovery.md.

It refuses in these cases:

  - Half of the voters or more do not answer, so they may be a working cluster behind a partition. Make sure
    that each is stopped, and name them all with --stopped. Name each absent standby and demoted voter too,
    because those voters may have promoted it.
  - A voter or follower has newer writes than the backup, or a leaf or a follower of version 2 has newer
    writes than any log. Omit --from, or pass --ignore-other-survivors.
  - A relay has a newer member list than the newest log, so a revoked key would return. It prints the
    differences. Choose a list with "--members-from NAME". A relay is not trusted, so read the differences
    first.
  - No node has a member list that is as new as the backup's. Pass --keep-backup-members, and repeat later
    revocations.
  - No voter answers, because a voter with an empty disk knows no admin. Pass "--as-voter node.toml" with the
    file and key of one voter.
  - No node has a member list, because voters with empty disks know no follower. Add a surviving follower to
    the seeds of the client configuration, with "role = 'follower'". Without one, use a backup.
  - The backup is of a successor that no reachable node and no peer cache knows. Start one of its nodes, or use
    peerlog restore.
  - The key lacks the recover grant, or a node knows it to be removed. Use another key.
  - The backup lacks retained events that the successor cannot copy from a running node. Omit --from, or pass
    --ignore-other-survivors.
  - The node with the newest log lacks space for two copies of the live data, or every voter lacks it for three
    times the backup. Each other voter, also a new one, needs space for one copy, and for the log that it
    lacks. Free that space.
  - The successor's voters cannot reach each other, or a follower that they copy from. Repair the path, or stop
    the node that is cut off.
  - A running voter has version 2. Upgrade it or stop it.

A voter that waits for a repair counts as absent. To keep it as a voter, move its data directory aside and
start it first. The successor's first start needs all of its voters, and each follower that they copy from. If
one is lost meanwhile, run the command again. If the absent voters have returned and elected a leader, that
cancels the recovery, and the nodes that it has retired return.`,
		Example: `  peerlog recover --stopped voter-1,voter-2,voter-3,voter-4
  peerlog recover --from monday.backup --as-voter voter-1/node.toml
  peerlog recover --add-voters new-voters.toml --dir cluster`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.KeepsBackupMembers && options.backupPath == "" {
				return newUsageError("--keep-backup-members requires --from")
			}
			if options.LockTTL <= 0 {
				return newUsageError("--lock-ttl is %v, expected a positive duration", options.LockTTL)
			}
			return runRecover(command, &options)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.configPath, "config", "",
		"client configuration `file` of a member with the recover grant (default $PEERLOG_CONFIG)")
	flags.StringSliceVar(&options.StoppedNames, "stopped", nil,
		"`names` of the absent voters and standbys, which you know to be stopped")
	flags.StringVar(&options.backupPath, "from", "", "backup `FILE` to continue, instead of the newest log")
	flags.BoolVar(&options.IgnoresNewerData, "ignore-other-survivors", false,
		"continue without the newer writes of a reachable node")
	flags.StringVar(&options.MembersFrom, "members-from", "",
		"`name` of the node whose member list to use (default the one with the newest log)")
	flags.BoolVar(&options.KeepsBackupMembers, "keep-backup-members", false,
		"use the backup's members, even those that were revoked since")
	command.MarkFlagsMutuallyExclusive("members-from", "keep-backup-members")
	flags.StringVar(&options.voterConfigPath, "as-voter", "",
		"`CONFIG` file of a voter whose key to connect with, if the voters have lost their member list")
	flags.StringVar(&options.newVotersPath, "add-voters", "", "TOML `FILE` of further voters, as for init")
	flags.StringVar(&options.directory, "dir", "", "`DIR` with a subdirectory for each further voter")
	command.MarkFlagsRequiredTogether("add-voters", "dir")
	flags.Func("supersede", "`ID` of a conflicting successor to replace; repeatable", func(text string) error {
		var id identity.ClusterID
		err := id.UnmarshalText([]byte(text))
		options.Superseded = append(options.Superseded, id)
		return err
	})
	flags.Uint64Var(&options.LogIndex, "log-index", 0,
		"first log `index` of the successor (default the Unix time in microseconds)")
	flags.DurationVar(&options.LockTTL, "lock-ttl", recoverer.DefaultLockTTL,
		"longest TTL that a lock in the lost writes can have, if no earlier lock had a longer one")
	flags.BoolVar(&options.isConfirmed, "yes", false, "do not ask")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "print the proposal and change nothing")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	return command
}

func runRecover(command *cobra.Command, options *recoverOptions) error {
	ctx := command.Context()
	config, err := options.loadTransportConfig()
	if err != nil {
		return err
	}
	progress := startProgress(command.ErrOrStderr())
	survey, err := takeSurvey(ctx, options, config, progress)
	progress.stop()
	if err != nil {
		return err
	}
	if options.backupPath == "" && options.newVotersPath == "" && len(options.Superseded) == 0 {
		if declaration := recoverer.ProposeDeclaration(survey); declaration != nil {
			return runDeclaration(command, options, declaration)
		}
		if cancellation, err := recoverer.ProposeCancellation(survey); err != nil {
			return err
		} else if cancellation != nil {
			return runCancellation(command, options, config, cancellation)
		}
	}
	return runSuccession(command, options, config, survey)
}

func runCancellation(
	command *cobra.Command, options *recoverOptions, config transport.Config, cancellation *recoverer.Cancellation,
) error {
	output, names := command.OutOrStdout(), recoverer.FormatNames(cancellation.ResumedNodes)
	text := fmt.Sprintf("The cluster has a leader, so the recovery that has retired %s can be cancelled.\n", names)
	if options.isDryRun {
		return printSummary(output, options.isJSON, cancellation, "%s", text)
	}
	fmt.Fprint(command.ErrOrStderr(), text)
	if !options.isConfirmed {
		if err := askForConfirmation(command); err != nil {
			return err
		}
	}
	if err := cancellation.Run(command.Context(), config); err != nil {
		return err
	}
	return printSummary(output, options.isJSON, cancellation,
		"these nodes have returned from an interrupted recovery: %s\n", names)
}

func runDeclaration(command *cobra.Command, options *recoverOptions, declaration *recoverer.Declaration) error {
	ctx, output := command.Context(), command.OutOrStdout()
	text := "Every voter takes part, so the cluster recovers by itself.\n"
	if len(declaration.LostVoters) > 0 {
		text = fmt.Sprintf("The cluster can continue if these voters are declared lost: %s. They remain members.\n"+
			"ACKNOWLEDGED WRITES MAY BE LOST if more than %d of the other voters have an old or empty disk.\n",
			strings.Join(declaration.LostVoters, ", "), declaration.ToleratedDiskCount)
	}
	if options.isDryRun {
		return printSummary(output, options.isJSON, declaration, "%s", text)
	}
	fmt.Fprint(command.ErrOrStderr(), text)
	if len(declaration.LostVoters) > 0 && !options.isConfirmed {
		if err := askForConfirmation(command); err != nil {
			return err
		}
	}
	config, err := loadClientConfig(options.configPath)
	if err != nil {
		return err
	}
	admin, err := client.New(config)
	if err != nil {
		return err
	}
	defer admin.Close()
	progress := startProgress(command.ErrOrStderr())
	err = declaration.Run(ctx, admin, progress.setStage)
	progress.stop()
	if err != nil {
		return err
	}
	return printSummary(output, options.isJSON, declaration, "the cluster has a leader again\n")
}

func runSuccession(
	command *cobra.Command, options *recoverOptions, config transport.Config, survey *recoverer.Survey,
) error {
	ctx, output := command.Context(), command.OutOrStdout()
	proposal, err := proposeSuccessor(ctx, options, config, survey)
	if choice, isChoice := errors.AsType[*recoverer.MemberChoiceError](err); isChoice {
		return newUsageError("%s", strings.TrimSpace(choice.Text+"\n"+formatDiffs(choice.Diffs)))
	} else if err != nil {
		return err
	}
	if !options.isDryRun || options.newVotersPath == "" { // the new voters need not run for a dry run
		if err := proposal.CheckConnected(ctx, config); err != nil {
			return err
		}
	}
	if options.isDryRun {
		return printSummary(output, options.isJSON, proposal, "%s", formatProposal(proposal))
	}
	fmt.Fprint(command.ErrOrStderr(), formatProposal(proposal))
	if !options.isConfirmed {
		if err := askForConfirmation(command); err != nil {
			return err
		}
	}
	progress := startProgress(command.ErrOrStderr())
	execution := recoverer.Execution{Config: config, SetStage: progress.setStage}
	execution.OpenBackup = func() (io.ReadCloser, error) {
		progress.setStage("sending %s", options.backupPath)
		return os.Open(options.backupPath)
	}
	err = execution.Run(ctx, proposal)
	progress.stop()
	if err != nil {
		return err
	}
	return printSummary(output, options.isJSON, proposal, "succession %d accepts writes from log index %d, with %s\n",
		proposal.Number, proposal.LogIndex, strings.Join(proposal.Voters, ", "))
}

// loadTransportConfig also sets the signer, which is the client's key even if a voter's key connects.
func (o *recoverOptions) loadTransportConfig() (transport.Config, error) {
	clientConfig, err := loadClientConfig(o.configPath)
	if err != nil {
		return transport.Config{}, err
	}
	cache := transport.NewClientCache(clientConfig.PeerCacheFile, clientConfig.KeyFile, clientConfig.ClusterID)
	config, err := newClientTransportConfig(clientConfig, cache)
	if o.Signer = config.PrivateKey; err != nil || o.voterConfigPath == "" {
		return config, err
	}
	voterConfig, err := node.LoadConfigWith(o.voterConfigPath, configfile.ReadEnvironment(&node.Config{}))
	if err != nil {
		return config, err
	}
	// Voters with empty disks know no succession, and only the client's own key can read its cache.
	if config.Succession.Adopted, err = recoverer.ReadCachedChain(config); err != nil {
		return config, err
	}
	config.PeerCache = nil
	config.Seeds = append(config.Seeds, voterConfig.Seeds...)
	config.PrivateKey, err = identity.LoadPrivateKey(voterConfig.KeyFile)
	return config, err
}

// takeSurvey verifies the backup first, so that the survey is fresh.
func takeSurvey(
	ctx context.Context, options *recoverOptions, config transport.Config, progress *progressReporter,
) (*recoverer.Survey, error) {
	if options.backupPath != "" {
		file, err := os.Open(options.backupPath)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
			return nil, cmp.Or(err, newUsageError("--from reads %s twice, so it must be a regular file", options.backupPath))
		}
		summary, err := backup.Verify(progress.trackFile("verifying", file))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", options.backupPath, err)
		}
		options.Backup = &summary
	}
	if options.KeepsBackupMembers {
		// Voters with empty disks name no follower or promoted standby, which may have newer writes than the backup.
		members := options.Backup.GetMembers()
		voters, followers := members.FilterByRole(membership.RoleVoter), members.FilterByRole(membership.RoleFollower)
		for _, replica := range slices.Concat(voters, followers) {
			// In the role of a voter, the seed would count as a member of the current voter list.
			seed := transport.Seed{Key: replica.Key, Role: membership.RoleFollower, Addresses: replica.Addresses}
			if !slices.ContainsFunc(config.Seeds, func(other transport.Seed) bool { return other.Key == seed.Key }) {
				config.Seeds = append(slices.Clip(config.Seeds), seed)
			}
		}
	}
	progress.setStage("asking the voters, followers and relays")
	return recoverer.TakeSurvey(ctx, config, options.Backup)
}

func proposeSuccessor(
	ctx context.Context, options *recoverOptions, config transport.Config, survey *recoverer.Survey,
) (_ *recoverer.Proposal, err error) {
	var newVoters *recoverer.NewVoters
	if options.newVotersPath != "" {
		if newVoters, err = recoverer.LoadNewVoters(options.newVotersPath, options.directory); err != nil {
			return nil, err
		}
		options.NewVoters = newVoters.Members
	}
	options.Now = time.Now()
	proposal, err := recoverer.Propose(survey, &options.Options)
	if err != nil || newVoters == nil || options.isDryRun {
		return proposal, err
	}
	if err := newVoters.WriteDirectories(config.ClusterID, proposal); err != nil {
		return nil, err
	}
	if err := recoverer.CheckRunning(ctx, config, newVoters.Members); err != nil {
		return nil, fmt.Errorf("%w\nStart each new voter from its directory in %s, and run this command again",
			err, options.directory)
	}
	return proposal, nil
}

func formatProposal(proposal *recoverer.Proposal) string {
	var text strings.Builder
	addLine := func(names []string, format string) {
		if len(names) > 0 {
			fmt.Fprintf(&text, format+"\n", recoverer.FormatNames(names))
		}
	}
	source := "the backup"
	if proposal.Source != "" {
		source = "the log of " + proposal.Source
	}
	fmt.Fprintf(&text, "Succession %d continues %s, which ends at log index %d.\n",
		proposal.Number, source, proposal.OldLogIndex)
	addLine(proposal.Voters, "Its voters are %s.")
	addLine(proposal.RemovedVoters, "These voters are removed for good: %s.")
	fmt.Fprintf(&text, "The other members are version %d of the list, from %s.\n",
		proposal.OldMembersVersion, proposal.MembersOrigin)
	if !proposal.HasEveryParentWrite() {
		fmt.Fprintf(&text,
			"ANY ACKNOWLEDGED WRITE AFTER LOG INDEX %d MAY BE LOST, and so may any later revocation of a key.\n",
			cmp.Or(proposal.CommittedLogIndex, proposal.OldLogIndex))
		if proposal.CommittedLogIndex == 0 {
			text.WriteString("So may the last writes before it, because version 3 does not report which have committed.\n")
		}
	}
	for _, id := range proposal.Superseded {
		fmt.Fprintf(&text, "EVERY WRITE THAT SUCCESSOR %s HAS ACKNOWLEDGED IS LOST, and so is each of its revocations "+
			"of a key.\n", id)
	}
	if proposal.MayLoseWrites {
		fmt.Fprintf(&text, "No lock or claim is granted for %g s, or for the longest TTL of an earlier one. "+
			"If a lost one may have a longer TTL, pass it as --lock-ttl.\n", proposal.MinLockEmbargoSeconds)
	} else {
		text.WriteString("Every voter takes part, so no acknowledged write is lost.\n")
	}
	text.WriteString("Discard every earlier image of a voter's disk, which would start the old cluster again.\n")
	addLine(proposal.NewerNodes, "These nodes have newer data, which they keep aside: %s.")
	addLine(proposal.OlderEventNodes, "THE SUCCESSOR LACKS OLDER EVENTS that these nodes hold: %s.")
	addLine(proposal.SilentFollowers, "These followers did not answer, and may have newer data: %s.")
	addLine(proposal.SilentLeaves, "These leaves did not answer, and may have newer data: %s.")
	addLine(proposal.OutdatedNodes, "These nodes cannot adopt the successor until they are upgraded: %s.")
	text.WriteString("Every lease, lock and watch ends. Clients of version 2 cannot connect until they are upgraded.\n")
	return text.String()
}

func askForConfirmation(command *cobra.Command) error {
	const expectedAnswer = "recover"
	fmt.Fprintf(command.ErrOrStderr(), "Type %q to continue: ", expectedAnswer)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // the end of the input is a refusal
		answers <- strings.TrimSpace(answer)
	}()
	select {
	case answer := <-answers:
		if answer == expectedAnswer {
			return nil
		}
	case <-command.Context().Done():
	}
	return fmt.Errorf("nothing was changed; answer %q, or pass --yes", expectedAnswer)
}
