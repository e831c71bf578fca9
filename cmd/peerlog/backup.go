package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
)

type backupOptions struct {
	configPath, nodeName          string
	nodeConfigPath                string
	isLocal, isVerifyOnly, isJSON bool
	omitsEvents                   bool
	// omittedEntryCount is a result: the entries of the node of nodeConfigPath that are not known to be committed.
	omittedEntryCount uint64
}

func newBackupCommand() *cobra.Command {
	var options backupOptions
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the whole store to a new file, and verify it",
		Long: `Save the whole store to a new file, and verify it.

The backup includes every write that was acknowledged before the command began,
and every appended event that the log retains. The client needs the admin grant.`,
		Example: "  peerlog backup monday.backup\n  peerlog backup --verify monday.backup",
		Args:    requireArguments("FILE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if arguments[0] == "" || arguments[0] == "-" {
				return newUsageError("FILE is %q, expected a path; a backup cannot use standard input or output", arguments[0])
			}
			path, progress := arguments[0], startProgress(command.ErrOrStderr())
			summary, err := runBackup(command.Context(), &options, path, progress)
			progress.stop()
			if err != nil {
				return err
			}
			if options.omittedEntryCount > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "peerlog: the file omits the last %d entries of the node's log, which may "+
					"be acknowledged writes; `peerlog restore --from-node` keeps them\n", options.omittedEntryCount)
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
	flags.BoolVar(&options.isVerifyOnly, "verify", false, "only verify an existing FILE")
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

func saveBackup(ctx context.Context, options *backupOptions, path string, progress *progressReporter) error {
	if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s already exists", path))
	}
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return fmt.Errorf("directory of %s: %w", path, err)
	}
	if options.nodeConfigPath != "" {
		progress.setStage("copying from %s", options.nodeConfigPath)
		_, err := useSalvagedNode(ctx, options.nodeConfigPath, func(replica *backup.Replica, config *node.Config) error {
			lastIndex, _ := replica.Log.Last()
			options.omittedEntryCount = lastIndex - min(lastIndex, replica.Store.Position().RaftIndex)
			return writeBackupFile(path, func(file io.Writer) error { return replica.Save(ctx, config.ClusterID, file) })
		})
		return err
	}
	config, err := loadClientConfig(options.configPath)
	if err != nil {
		return err
	}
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
		if !options.isLocal {
			statuses, waitErr := waitForSalvages(ctx, func() map[identity.Key]node.Status {
				return querySourceStatuses(ctx, requester, request.EventSources)
			})
			if waitErr == nil {
				request.EventSources, waitErr = excludeShorterLogs(request.EventSources, statuses)
			}
			if waitErr != nil {
				return waitErr
			}
			oldestIndexes, votersOldestIndex := getOldestIndexes(statuses)
			request.VotersOldestIndex = votersOldestIndex
			sortByOldestIndex(request.EventSources, oldestIndexes)
			// A node of protocol version 1 waits only for MinLogIndex. This read makes it apply everything acknowledged.
			_, err = requester.OnNode(source.Key).Execute(ctx, &protocol.Request{Kind: protocol.KindListMembers})
		}
		if err == nil || options.isLocal {
			err = writeBackupFile(path, func(file io.Writer) error {
				_, err := backup.Download(ctx, keyed, request, file)
				return err
			})
		}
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

// oldestIndexTimeout is how long a silent voter delays a backup.
const oldestIndexTimeout = 2 * time.Second

// waitForSalvages returns the statuses of nodes once no ready voter is copying entries from its damaged log,
// which may have the only copy of some events. That voter then refuses to send events until it has copied the damaged
// entries from a peer, which gets gapTimeout.
func waitForSalvages(
	ctx context.Context, queryStatuses func() map[identity.Key]node.Status,
) (map[identity.Key]node.Status, error) {
	const salvageTimeout, gapTimeout, pollInterval = time.Minute, 5 * time.Second, 200 * time.Millisecond
	gapDeadline := time.Now().Add(gapTimeout)
	isSalvaging := func(status node.Status) bool { return status.IsReady && status.IsSalvagePending }
	for deadline := time.Now().Add(salvageTimeout); time.Now().Before(deadline); {
		statuses := queryStatuses()
		if slices.ContainsFunc(slices.Collect(maps.Values(statuses)), isSalvaging) {
			gapDeadline = time.Now().Add(gapTimeout)
		} else if !hasLongerIncompleteLog(statuses) || time.Now().After(gapDeadline) {
			return statuses, nil
		}
		if err := syncutil.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("a voter is still copying events from its damaged log after %v\n"+
		"Try again later, or pass --no-events", salvageTimeout)
}

// hasLongerIncompleteLog reports whether no node that is ready and complete has the log that findRequiredLog returns,
// or that of a ready voter.
func hasLongerIncompleteLog(statuses map[identity.Key]node.Status) bool {
	_, requiredIndex := findRequiredLog(statuses)
	for _, status := range statuses {
		if status.Role == membership.RoleVoter && status.IsReady && status.OldestLogIndex > 0 {
			requiredIndex = min(requiredIndex, status.OldestLogIndex)
		}
	}
	for _, status := range statuses {
		if canSendEvents(status) && status.OldestLogIndex <= requiredIndex {
			return false
		}
	}
	return requiredIndex > 0
}

func canSendEvents(status node.Status) bool {
	return status.IsReady && status.OldestLogIndex > 0 && hasCompleteLog(status)
}

func hasCompleteLog(status node.Status) bool {
	return status.Backfill != nil && status.Backfill.IsComplete && !status.Backfill.IsWithheld
}

// findRequiredLog returns the log index that the events of a backup must reach back to, and the voter that retains it.
// The index is 0 if no voter of protocol version 2 has answered.
func findRequiredLog(statuses map[identity.Key]node.Status) (voterName string, requiredIndex uint64) {
	voters := slices.DeleteFunc(slices.Collect(maps.Values(statuses)), func(status node.Status) bool {
		return status.Role != membership.RoleVoter || status.Backfill == nil
	})
	for _, voter := range voters {
		oldestIndex := voter.OldestLogIndex
		if oldestIndex == 0 && voter.LogIndex <= record.InitialLogIndex && !voter.IsSalvagePending { // it is empty
			continue
		}
		if oldestIndex == 0 || voter.IsSalvagePending { // the start of its log is not known yet
			oldestIndex = record.InitialLogIndex + 1
		}
		// A voter that lags has entries that are beyond retention. It must not block every backup.
		for _, other := range voters {
			if canSendEvents(other) && !hasLongerRetention(voter, other) {
				oldestIndex = max(oldestIndex, other.OldestLogIndex)
			}
		}
		if requiredIndex == 0 || oldestIndex < requiredIndex {
			voterName, requiredIndex = cmp.Or(voter.Name, voter.Key.String()), oldestIndex
		}
	}
	return voterName, requiredIndex
}

// hasLongerRetention also returns true if either voter is of a build that does not report its limit.
func hasLongerRetention(voter, other node.Status) bool {
	retention := store.Retention{LimitBytes: voter.Backfill.RetentionLimitBytes}
	otherRetention := store.Retention{LimitBytes: other.Backfill.RetentionLimitBytes}
	return retention.LimitBytes == 0 || retention.HasBudgetBeyond(otherRetention)
}

// findLargerReleasedLog returns the name of a voter of protocol version 1 with more log than source can retain, or "".
// Such a voter reports only the size of its log, which can exceed an equal limit until its next cleaning.
func findLargerReleasedLog(source node.Status, statuses map[identity.Key]node.Status) string {
	if source.Backfill == nil || source.OldestLogIndex <= record.InitialLogIndex+1 {
		return ""
	}
	limitBytes := source.Backfill.RetentionLimitBytes
	for _, status := range statuses {
		isReleasedVoter := status.Role == membership.RoleVoter && status.Backfill == nil
		if isReleasedVoter && limitBytes > 0 && status.LogBytes-limitBytes > limitBytes/4 {
			return status.Name
		}
	}
	return ""
}

// findSilentLongestLog returns one of nodes that has no status, and had a longer log than every voter
// that can send events. The statuses may still name a voter that has just been removed.
// A pending salvage counts as silence, because the damaged log lowers the limit in that node's status.
func findSilentLongestLog(
	nodes []identity.Key, statuses map[identity.Key]node.Status,
) (voter identity.Key, isFound bool) {
	var reports []protocol.LogReport
	for _, status := range statuses {
		if status.Role == membership.RoleVoter && canSendEvents(status) {
			reports = append(reports, protocol.LogReport{
				RetentionLimitBytes: status.Backfill.RetentionLimitBytes, LongerLogs: status.Backfill.LongerLogs,
				UncopiedLogs: status.Backfill.UncopiedLogs,
			})
		}
	}
	for _, candidate := range nodes {
		status, hasStatus := statuses[candidate]
		if (!hasStatus || status.IsSalvagePending) && protocol.HasLongestLog(candidate, reports) {
			return candidate, true
		}
	}
	return identity.Key{}, false
}

// excludeShorterLogs returns those of nodes that have the oldest entries that the voters retain, and fails if none has.
func excludeShorterLogs(nodes []identity.Key, statuses map[identity.Key]node.Status) ([]identity.Key, error) {
	if len(nodes) == 0 {
		return nil, nil
	}
	voterName, requiredIndex := findRequiredLog(statuses)
	if silent, isFound := findSilentLongestLog(nodes, statuses); isFound {
		voterName, requiredIndex = "the voter with the key "+silent.ShortString(), record.InitialLogIndex+1
	}
	nodes = slices.DeleteFunc(nodes, func(key identity.Key) bool {
		if releasedName := findLargerReleasedLog(statuses[key], statuses); releasedName != "" {
			voterName = releasedName
			return true
		}
		if requiredIndex == 0 { // nothing shows that the voters lack what this follower lacks
			return statuses[key].OldestLogIndex > record.InitialLogIndex+1
		}
		return cmp.Or(statuses[key].OldestLogIndex, math.MaxUint64) > requiredIndex
	})
	if len(nodes) == 0 {
		return nil, fmt.Errorf("%w: %s may have the oldest ones, and is down, is not ready or runs protocol version 1\n"+
			"Try again later, or pass --no-events", backup.ErrNoEventSource, voterName)
	}
	return nodes, nil
}

// querySourceStatuses returns the status of each of nodes that answers within oldestIndexTimeout.
func querySourceStatuses(
	ctx context.Context, requester *rpc.Client, nodes []identity.Key,
) map[identity.Key]node.Status {
	ctx, cancel := context.WithTimeout(ctx, oldestIndexTimeout)
	defer cancel()
	statuses := map[identity.Key]node.Status{}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, key := range nodes {
		queries.Go(func() {
			response, err := requester.OnNode(key).Execute(ctx, &protocol.Request{Kind: protocol.KindGetStatus})
			var status node.Status
			if err == nil && json.Unmarshal(response.Status, &status) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[key] = status
			}
		})
	}
	queries.Wait()
	return statuses
}

// getOldestIndexes returns the oldest log index of each node in statuses,
// and the lowest among the voters whose log is complete, or 0.
func getOldestIndexes(
	statuses map[identity.Key]node.Status,
) (indexes map[identity.Key]uint64, votersOldestIndex uint64) {
	indexes = map[identity.Key]uint64{}
	for key, status := range statuses {
		indexes[key] = status.OldestLogIndex
		if status.Role == membership.RoleVoter && hasCompleteLog(status) {
			votersOldestIndex = min(cmp.Or(votersOldestIndex, status.OldestLogIndex), status.OldestLogIndex)
		}
	}
	return indexes, votersOldestIndex
}

// sortByOldestIndex puts the longest log first, because each node has its own retention limit.
// A node whose oldest index is 0, which means unknown, comes last.
func sortByOldestIndex(nodes []identity.Key, oldestIndexes map[identity.Key]uint64) {
	slices.SortStableFunc(nodes, func(a, b identity.Key) int {
		return cmp.Compare(cmp.Or(oldestIndexes[a], math.MaxUint64), cmp.Or(oldestIndexes[b], math.MaxUint64))
	})
}

// writeBackupFile gives the file its name only once it is complete and durable.
func writeBackupFile(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+disk.TemporarySuffix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	err = write(file)
	if err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := linkNewFile(file.Name(), path); err != nil {
		return err
	}
	return disk.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// linkNewFile gives the file at oldPath the name newPath. Unlike a rename it fails if newPath exists,
// because another backup may have finished under that name since this one began.
func linkNewFile(oldPath, newPath string) error {
	if os.Link(oldPath, newPath) == nil {
		return nil
	}
	// Either newPath exists, or the file system has no hard links and an empty file must reserve the name.
	placeholder, err := os.OpenFile(newPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return &os.PathError{Op: "create", Path: newPath, Err: os.ErrExist}
	}
	if err != nil {
		return err
	}
	if err := cmp.Or(placeholder.Close(), os.Rename(oldPath, newPath)); err != nil {
		return errors.Join(err, os.Remove(newPath))
	}
	return nil
}
