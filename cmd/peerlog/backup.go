package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/disk"
)

type backupOptions struct {
	configPath, nodeName          string
	nodeConfigPath, archiveURL    string
	isLocal, isVerifyOnly, isJSON bool
	omitsEvents                   bool
	acceptsUncompared             bool
}

func newBackupCommand() *cobra.Command {
	var options backupOptions
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the whole store to a new file, and verify it",
		Long: `Save the whole store to a new file, and verify it.

The backup includes every write that was acknowledged before the command began,
and every appended event that the log retains. The client needs the admin grant,
or a registered archive and a read grant for every key.

The command prints which log indexes the events cover. A range that it names as missing is the gap of an
earlier restore, or with --local one that the node lacks. FILE gets its name only once it is complete, and
never replaces a file. An interrupted copy starts again on the next voter. A node sends at most two backups at
once.

Run --from-node on the node's machine, as its user. The file then also has the entries that the node has not
recorded as committed. restore and recover apply those, and --events-from and undo ignore them. An earlier
copy of a voter's replica is refused until you accept its loss by deleting replica.json.`,
		Example: `  peerlog backup monday.backup
  peerlog backup --verify monday.backup
  peerlog backup --archive s3://records/fleet --no-events`,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("archive") {
				return requireArguments()(command, arguments)
			}
			return requireArguments("FILE")(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && (arguments[0] == "" || arguments[0] == "-") {
				return newUsageError("FILE is %q, expected a path; a backup cannot use standard input or output", arguments[0])
			}
			progress := startProgress(command.ErrOrStderr())
			var path string
			var summary backup.Summary
			var err error
			if len(arguments) == 0 {
				path, summary, err = runBackupToArchive(command.Context(), &options, progress)
			} else {
				path = arguments[0]
				summary, err = runBackup(command.Context(), &options, path, progress)
			}
			progress.stop()
			if err != nil {
				return err
			}
			if summary.LogIndex > summary.CommittedLogIndex {
				fmt.Fprintf(command.ErrOrStderr(), "peerlog: the writes after log index %d are not known to be "+
					"committed; a restore applies them, and --events-from ignores them\n", summary.CommittedLogIndex)
			}
			return printSummary(command.OutOrStdout(), options.isJSON, summary,
				"%s: cluster %s, log index %d, %d bytes, created %s, checksum verified\n%s\n",
				path, summary.ClusterID, summary.LogIndex, summary.Bytes, summary.CreationTime.Format(time.RFC3339),
				formatEventSummary(summary.Events, summary.LogIndex))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.configPath, "config", "", "client configuration `file` (default $PEERLOG_CONFIG)")
	flags.StringVar(&options.nodeName, "node", "", "`name` of the voter or follower to copy from (default any voter)")
	flags.BoolVar(&options.isLocal, "local", false, "copy the node's own state, which may lag; works without a quorum")
	flags.BoolVar(&options.omitsEvents, "no-events", false, "omit the appended events, which take a scan of the log")
	flags.StringVar(&options.nodeConfigPath, "from-node", "", "copy the data of the stopped node with this `CONFIG` file")
	for _, other := range []string{"node", "no-events"} {
		command.MarkFlagsMutuallyExclusive("from-node", other)
	}
	addUncomparedFlag(command, &options.acceptsUncompared)
	flags.BoolVar(&options.isVerifyOnly, "verify", false, "only verify an existing FILE")
	flags.StringVar(&options.archiveURL, "archive", "", "add the backup to the archive at this `URL`, instead of FILE")
	for _, other := range []string{"verify", "from-node"} {
		command.MarkFlagsMutuallyExclusive("archive", other)
	}
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	return command
}

// formatEventSummary also names the gap, if any, between each range and the next one or logIndex.
func formatEventSummary(events *backup.EventSummary, logIndex uint64) string {
	if events == nil {
		return "appended events: not included"
	}
	text := fmt.Sprint("appended events: ", events.Count)
	for index, held := range events.Ranges {
		text += fmt.Sprintf(", log indexes %d to %d", held.First, held.Last)
		gapEnd := logIndex
		if index+1 < len(events.Ranges) {
			gapEnd = events.Ranges[index+1].First - 1
		}
		if held.Last < gapEnd {
			text += fmt.Sprintf(", missing %d to %d", held.Last+1, gapEnd)
		}
	}
	return text
}

func runBackup(ctx context.Context, options *backupOptions, path string, progress *progressReporter) (backup.Summary, error) {
	if !options.isVerifyOnly {
		if err := saveBackup(ctx, options, path, progress); err != nil {
			return backup.Summary{}, err
		}
	}
	file, err := os.Open(path)
	if err != nil {
		return backup.Summary{}, err
	}
	defer file.Close()
	summary, err := backup.Verify(progress.trackFile("verifying", file))
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return summary, err
}

// runBackupToArchive returns the URL of the new object.
func runBackupToArchive(
	ctx context.Context, options *backupOptions, progress *progressReporter,
) (string, backup.Summary, error) {
	destination, err := openArchive(options.archiveURL)
	if err != nil {
		return "", backup.Summary{}, err
	}
	config, err := loadClientConfig(options.configPath)
	if err != nil {
		return "", backup.Summary{}, err
	}
	name, summary, err := destination.AddBackup(ctx, config.ClusterID, func(upload backupWriter) error {
		defer progress.setStage("verifying")
		return downloadBackup(ctx, options, config, upload, progress)
	})
	return strings.TrimSuffix(options.archiveURL, "/") + "/" + name, summary, err
}

// backupWriter keeps the output of write only if that succeeds.
type backupWriter = func(write func(io.Writer) error) error

func saveBackup(ctx context.Context, options *backupOptions, path string, progress *progressReporter) error {
	if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s already exists", path))
	}
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return fmt.Errorf("directory of %s: %w", path, err)
	}
	writeFile := func(write func(io.Writer) error) error { return disk.WriteNewFile(path, write) }
	if options.nodeConfigPath != "" {
		progress.setStage("copying from %s", options.nodeConfigPath)
		_, err := useStoppedNode(options.nodeConfigPath, func(replica *backup.Replica, config *node.Config) error {
			if err := checkCompared(replica, config, options.acceptsUncompared); err != nil {
				return err
			}
			return writeFile(func(file io.Writer) error { return replica.Save(ctx, config.ClusterID, file) })
		})
		return err
	}
	config, err := loadClientConfig(options.configPath)
	if err != nil {
		return err
	}
	return downloadBackup(ctx, options, config, writeFile, progress)
}

func downloadBackup(
	ctx context.Context, options *backupOptions, config client.Config, writeFile backupWriter, progress *progressReporter,
) error {
	if options.isLocal {
		addNamedNode(&config, options.nodeName)
	}
	keyed, seeds, err := startClientTransport(config)
	if err != nil {
		return err
	}
	defer keyed.Close()
	requester := rpc.New(rpc.Config{Transport: keyed, Seeds: seeds, OnMembers: keyed.SetMembers, RetryTimeout: config.RetryTimeout.Duration})
	defer requester.Close()
	response, err := requester.Execute(ctx, &protocol.Request{Kind: protocol.KindListMembers, Read: protocol.ReadOptions{Local: options.isLocal}})
	if err != nil {
		return fmt.Errorf("read the member list: %w", err)
	}
	keyed.SetMembers(response.Members)
	sources, err := selectBackupSources(response.Members, options.nodeName)
	if err != nil {
		return err
	}
	request := backup.Request{ClusterID: config.ClusterID, OnProgress: progress.setBytes}
	request.OnEventsStart = func() { progress.setStage("receiving the appended events") }
	if !options.isLocal {
		request.MinLogIndex = response.LogIndex
	}
	var failures error
	for _, source := range sources {
		request.Node = source.Key
		progress.setStage("receiving from %s", source.Name)
		if !options.omitsEvents {
			request.EventSources = listEventSources(response.Members, source)
		}
		if !options.isLocal && !options.omitsEvents {
			if err := selectEventSources(ctx, requester, response.Members, &request); err != nil {
				return fmt.Errorf("%w\nTry again later, or pass --no-events", err)
			}
		}
		err = writeFile(func(file io.Writer) error {
			_, err := backup.Download(ctx, keyed, request, file)
			return err
		})
		if err == nil {
			return nil
		}
		if errors.Is(err, backup.ErrNoEventSource) {
			return fmt.Errorf("%w\nTry again later, or pass --no-events", err)
		}
		failures = errors.Join(failures, fmt.Errorf("backup from %s: %w", source.Name, err))
		if _, isLocalFailure := errors.AsType[*os.PathError](err); isLocalFailure || ctx.Err() != nil || protocol.GetCode(err) == protocol.CodePermissionDenied {
			break
		}
	}
	return failures
}

// selectBackupSources returns the nodes to try, in order.
func selectBackupSources(members *membership.List, nodeName string) ([]*membership.Member, error) {
	if nodeName == "" {
		voters := listFullVoters(members)
		rand.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
		return voters, nil
	}
	member := members.FindByName(nodeName)
	if member == nil || !member.Role.IsFullReplica() {
		return nil, fmt.Errorf("--node %q is not the name of a voter or a follower", nodeName)
	}
	return []*membership.Member{member}, nil
}

// listFullVoters returns the voters that are not learners.
func listFullVoters(members *membership.List) []*membership.Member {
	isLearner := func(voter *membership.Member) bool { return voter.Learner }
	return slices.DeleteFunc(members.FilterByRole(membership.RoleVoter), isLearner)
}

// listEventSources returns source, and then the other voters, in case source lacks some of the log.
func listEventSources(members *membership.List, source *membership.Member) []identity.Key {
	keys := []identity.Key{source.Key}
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		if voter.Key != source.Key {
			keys = append(keys, voter.Key)
		}
	}
	return keys
}
