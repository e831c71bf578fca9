package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/archive"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/disk"
)

type restoreOptions struct {
	backupPath, nodeConfigPath, etcdPath string
	eventsPath, directory                string
	logIndex                             uint64
	isJSON, ignoresOtherSurvivors        bool
	acceptsUncompared, acceptsDamage     bool
	// With archiveURL, backupPath is that URL too, because the members are chosen as for any backup.
	archiveURL string
	limit      archive.Limit
	// isNodeDamaged is set for the second attempt, which copies the intact content of the node first.
	isNodeDamaged bool

	// At most one of these chooses the members.
	membersPath, membersNodeConfigPath, clientConfigPath string
	keepsBackupMembers                                   bool
}

type restoreResult struct {
	ClusterID   identity.ClusterID `json:"cluster_id"`
	OldLogIndex uint64             `json:"old_log_index"`
	LogIndex    uint64             `json:"log_index"`
	// MembersOrigin and OldMembersVersion identify the old cluster's list that the new one has.
	MembersOrigin     string               `json:"members_origin,omitempty"`
	OldMembersVersion uint64               `json:"old_members_version,omitempty"`
	Events            *backup.EventSummary `json:"events"`
	Survivors         *survivorComparison  `json:"survivors,omitempty"`
	Leases            []leaseJSON          `json:"leases,omitempty"`
	Damage            *damageJSON          `json:"damage,omitempty"`

	membersReport, damageReport, archiveReport string
}

func newRestoreCommand() *cobra.Command {
	var options restoreOptions
	var throughTime timeFlag
	command := &cobra.Command{
		Use:   "restore (--from FILE | --archive URL | --from-node CONFIG | --from-etcd FILE) --dir DIR",
		Short: "Create a new cluster from a backup, a surviving node, an archive or an etcd snapshot",
		Long: `Create a new cluster from a backup, from a surviving node after a lost quorum,
from an archive, or from a snapshot of etcd.

Like init, restore writes one directory for each member, under a new cluster ID.
Each voter's directory includes its data. Stop the old cluster's voters
before the new ones start.

Leave the surviving voters and followers running until restore has finished.
It compares their logs, and fails if one is newer than the backup or the chosen node.

A backup does not know which keys were revoked after it. So restore takes the
members from the newest old node that --config reaches, or from another flag.

Only voters and followers are asked, because a stolen leaf could invent a list. If a running node has a newer
list that it cannot serve, restore exits with 2 and names it: stop it, and pass --members-from-node. If a
relay has a newer list, restore prints the differences: pass --members, or pass --keep-backup-members and
repeat those changes.

If a running node's log reaches further back than the survivor's, restore exits with 1 and names it. Stop that
node too, save its events with "peerlog backup --from-node", and pass that file as --events-from.

Followers, leaves and relays start empty. They can keep their configuration, with the new cluster_id and a
data_dir that has only a leaf's outbox. Clients need only the new cluster_id.`,
		Example: `  peerlog restore --from monday.backup --config admin/client.toml --dir restored
  peerlog restore --archive s3://records/fleet --through-time 2027-01-08T09:30:00Z --dir restored
  peerlog restore --from-node voter-3/node.toml --members members.toml --dir restored
  peerlog restore --from-etcd snapshot.db --members members.toml --dir migrated`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.backupPath = cmp.Or(options.backupPath, options.archiveURL)
			if command.Flags().Changed("through-time") {
				options.limit.Time = throughTime.getTime(time.Now())
			}
			hasLimit := command.Flags().Changed("through-time") || command.Flags().Changed("through-index")
			if hasLimit && (options.archiveURL == "" || options.limit.IsZero()) {
				return newUsageError("--through-time and --through-index require --archive, and a value other than zero")
			}
			if options.directory == "" || cmp.Or(options.backupPath, options.nodeConfigPath, options.etcdPath) == "" {
				return newUsageError("--dir and exactly one of --from, --archive, --from-node and --from-etcd are required")
			}
			if options.etcdPath != "" && options.membersPath == "" {
				return newUsageError("--from-etcd requires --members, because etcd's members have no keys")
			}
			if err := options.checkMemberChoice(); err != nil {
				return err
			}
			progress := startProgress(command.ErrOrStderr())
			result, err := restoreCluster(command.Context(), &options, progress)
			if options.isNodeDamaged = options.nodeConfigPath != "" && isDamage(err); options.isNodeDamaged {
				result, err = restoreCluster(command.Context(), &options, progress)
			}
			progress.stop()
			if err != nil {
				return err
			}
			return printSummary(command.OutOrStdout(), options.isJSON, result,
				"restored log index %d as log index %d of the new cluster %s in %s\n%s\n%s"+
					"A member that kept its key needs its %s beside its configuration file.\n",
				result.OldLogIndex, result.LogIndex, result.ClusterID, options.directory,
				formatEventSummary(result.Events, result.OldLogIndex),
				result.archiveReport+result.damageReport+formatRestoredLeases(result.Leases)+
					result.Survivors.formatReport()+result.membersReport,
				node.KeyFileName)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.backupPath, "from", "", "backup `FILE`")
	flags.StringVar(&options.nodeConfigPath, "from-node", "", "`CONFIG` file of a stopped voter or follower")
	flags.BoolVar(&options.ignoresOtherSurvivors, "ignore-other-survivors", false,
		"do not ask the running nodes whether one has a newer or longer log")
	flags.BoolVar(&options.acceptsDamage, "accept-damage", false,
		"with --from-node, restore without the keys and writes that damage has destroyed")
	flags.StringVar(&options.eventsPath, "events-from", "",
		"with --from-node, a backup `FILE` with the appended events from before that node's log")
	addUncomparedFlag(command, &options.acceptsUncompared)
	flags.StringVar(&options.etcdPath, "from-etcd", "", "`FILE` from etcdctl snapshot save")
	flags.StringVar(&options.archiveURL, "archive", "", "`URL` of an archive with a backup and the log after it")
	flags.Var(&throughTime, "through-time", "with --archive, omit the writes after this `time`, or after this long ago")
	flags.Uint64Var(&options.limit.LogIndex, "through-index", 0, "with --archive, omit the writes after this log `index`")
	command.MarkFlagsMutuallyExclusive("through-time", "through-index")
	command.MarkFlagsMutuallyExclusive("from", "archive", "from-node", "from-etcd")
	command.MarkFlagsMutuallyExclusive("from", "archive", "from-etcd", "events-from")
	flags.StringVar(&options.membersPath, "members", "", "TOML `FILE` of the new members, as for init")
	flags.StringVar(&options.clientConfigPath, "config", "",
		"client configuration `file` with which to ask the old cluster for its members (default $PEERLOG_CONFIG)")
	flags.StringVar(&options.membersNodeConfigPath, "members-from-node", "",
		"`CONFIG` file of a stopped voter or follower whose members to use")
	flags.BoolVar(&options.keepsBackupMembers, "keep-backup-members", false,
		"use the backup's members, even those that were revoked since")
	command.MarkFlagsMutuallyExclusive("members", "config", "members-from-node", "keep-backup-members")
	flags.StringVar(&options.directory, "dir", "", "output `DIR`, which must not exist")
	flags.Uint64Var(&options.logIndex, "log-index", 0, "first log `index` of the new cluster (default the Unix time in microseconds)")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	return command
}

// restoreCluster builds the cluster beside its destination, so that a failure
// leaves no voter that could start with part of the data.
func restoreCluster(ctx context.Context, options *restoreOptions, progress *progressReporter) (result restoreResult, err error) {
	destination := filepath.Clean(options.directory)
	if _, err := os.Lstat(destination); !errors.Is(err, os.ErrNotExist) {
		return result, cmp.Or(err, fmt.Errorf("%s already exists; a restored cluster needs a new directory", destination))
	}
	var specs []node.MemberSpec
	if options.membersPath != "" {
		if specs, err = loadMemberSpecs(options.membersPath); err != nil {
			return result, err
		}
	}
	if err := disk.CreateDirectory(vfs.Default, filepath.Dir(destination)); err != nil {
		return result, err
	}
	workDirectory, removeWorkDirectory, err := createWorkDirectory(destination)
	if err != nil {
		return result, err
	}
	defer removeWorkDirectory()
	source, err := backup.OpenReplica(vfs.Default, filepath.Join(workDirectory, "log"), filepath.Join(workDirectory, "state"))
	if err != nil {
		return result, err
	}
	defer source.Close()
	oldClusterID, err := loadRestoreSource(ctx, options, source, workDirectory, &result, progress)
	if err != nil {
		return result, err
	}
	// No cluster sustains a million writes a second, so the time in microseconds
	// exceeds every index of every earlier history, even one restored from this same source.
	result.OldLogIndex, result.LogIndex = source.Store.Position().LogIndex, cmp.Or(options.logIndex, uint64(time.Now().UnixMicro()))
	if err := source.CheckLogIndex(result.LogIndex); err != nil {
		return result, fmt.Errorf("%w; correct this machine's clock or pass --log-index", err)
	}
	if result.Events, err = source.SummarizeEvents(ctx); err != nil {
		return result, err
	}
	if err := result.Survivors.checkNoOlderEvents(result.Events); err != nil {
		return result, err
	}
	if options.membersPath == "" {
		progress.setStage("looking for the newest member list")
		restored := memberSource{list: source.Store.Members(), origin: cmp.Or(options.backupPath, options.nodeConfigPath)}
		newest, err := findNewestMembers(ctx, options, oldClusterID, restored, source.Store.Position())
		if err != nil {
			return result, err
		}
		result.MembersOrigin, result.OldMembersVersion = newest.origin, newest.list.Version()
		result.membersReport = formatMemberSource(newest, restored.list)
		oldMembers := newest.list.Members()
		if err := node.ValidateRestoredMembers(oldMembers); err != nil {
			return result, fmt.Errorf("cannot reuse the old members: %w; pass --members", err)
		}
		specs = newMemberSpecs(oldMembers)
	}
	if options.backupPath != "" && !options.ignoresOtherSurvivors {
		progress.setStage("comparing the backup with the logs of the survivors")
		versionErr := make(chan error, 1)
		go func() { versionErr <- checkBackupSurvivorVersions(ctx, options, oldClusterID, source.Store.Members()) }()
		var writesErr error
		if options.limit.IsZero() { // otherwise the later writes are meant to be lost
			result.Survivors, writesErr = checkNoNewerWrites(ctx, options, oldClusterID, source)
		}
		if err := errors.Join(writesErr, <-versionErr); err != nil {
			return result, err
		}
	}
	progress.setStage("writing the directories of %d members", len(specs))
	clusterDirectory := filepath.Join(workDirectory, "cluster")
	var members *membership.List
	origin := restoreOrigin{oldClusterID: oldClusterID, oldLogIndex: result.OldLogIndex, firstLogIndex: result.LogIndex}
	baseID := origin.embedDigest(identity.NewClusterID())
	if result.ClusterID, members, err = node.WriteClusterWithID(clusterDirectory, specs, baseID); err != nil {
		return result, err
	}
	source.OriginClusterID = oldClusterID
	if err := source.Rebase(members, result.LogIndex); err != nil {
		return result, err
	}
	if options.etcdPath == "" { // imported leases continue
		if result.Leases, err = listRestoredLeases(source.Store); err != nil {
			return result, err
		}
	}
	voters := listFullVoters(members) // a learner starts empty, and counts toward no quorum until it has caught up
	progress.setStage("writing the data of the voters")
	if err := writeRestoredVoters(ctx, clusterDirectory, voters, source, nil); err != nil {
		return result, fmt.Errorf("write the data of the voters: %w", err)
	}
	if err := os.Rename(clusterDirectory, destination); err != nil {
		return result, err
	}
	return result, disk.SyncDirectory(vfs.Default, filepath.Dir(destination))
}

// loadRestoreSource fills destination, and returns the ID of the cluster that the data is from.
func loadRestoreSource(
	ctx context.Context, options *restoreOptions, destination *backup.Replica, workDirectory string,
	result *restoreResult, progress *progressReporter,
) (identity.ClusterID, error) {
	if options.etcdPath != "" {
		progress.setStage("loading %s", options.etcdPath)
		if err := destination.LoadEtcdSnapshot(ctx, options.etcdPath); err != nil {
			return identity.ClusterID{}, fmt.Errorf("%s: %w", options.etcdPath, err)
		}
		return identity.ClusterID{}, nil
	}
	if options.archiveURL != "" {
		source, err := openArchive(options.archiveURL)
		if err != nil {
			return identity.ClusterID{}, err
		}
		progress.setStage("loading %s", options.archiveURL)
		restored, err := source.Restore(ctx, destination, options.limit)
		if err != nil {
			return identity.ClusterID{}, fmt.Errorf("%s: %w", options.archiveURL, err)
		}
		result.archiveReport = restored.Description + "\n"
		return restored.ClusterID, nil
	}
	if options.backupPath == "" {
		if options.isNodeDamaged {
			return loadDamagedSurvivor(ctx, options, destination, workDirectory, result, progress)
		}
		return useStoppedNode(options.nodeConfigPath, func(survivor *backup.Replica, config *node.Config) error {
			return copySurvivor(ctx, options, destination, survivor, config, result, progress)
		})
	}
	file, err := os.Open(options.backupPath)
	if err != nil {
		return identity.ClusterID{}, err
	}
	defer file.Close()
	if _, err := file.Seek(0, io.SeekStart); err == nil { // a pipe can be read only once
		if err := destination.ScanFile(ctx, progress.trackFile("scanning", file)); err != nil {
			return identity.ClusterID{}, fmt.Errorf("%s: %w", options.backupPath, err)
		}
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return identity.ClusterID{}, err
		}
	}
	summary, err := destination.LoadFileWithTail(ctx, progress.trackFile("loading", file))
	if err != nil {
		return identity.ClusterID{}, fmt.Errorf("%s: %w", options.backupPath, err)
	}
	return summary.ClusterID, nil
}

func copySurvivor(
	ctx context.Context, options *restoreOptions, destination, survivor *backup.Replica, config *node.Config,
	result *restoreResult, progress *progressReporter,
) (err error) {
	if err := checkCompared(survivor, config, options.acceptsUncompared); err != nil {
		return err
	}
	if !options.ignoresOtherSurvivors {
		progress.setStage("comparing the logs of the other survivors")
		if result.Survivors, err = compareSurvivors(ctx, options, config, survivor); err != nil {
			return err
		}
	}
	progress.setStage("copying from %s", options.nodeConfigPath)
	if options.eventsPath == "" {
		if err := result.Survivors.checkNoOlderEvents(&backup.EventSummary{}); err != nil { // before the long copy
			return err
		}
		return destination.CopyFrom(ctx, survivor)
	}
	file, err := os.Open(options.eventsPath)
	if err != nil {
		return err
	}
	defer file.Close()
	return destination.CopyWithOlderEvents(ctx, survivor, config.ClusterID, file)
}

// useStoppedNode calls use with the storage of the voter or follower that configPath describes.
func useStoppedNode(
	configPath string, use func(*backup.Replica, *node.Config) error,
) (identity.ClusterID, error) {
	return useNodeConfig(configPath, func(config *node.Config, key identity.Key) error {
		return useReplica(config, key, func(replica *backup.Replica) error { return use(replica, config) })
	})
}

// useNodeConfig calls use with the configuration and the key of the voter or follower that configPath describes.
func useNodeConfig(configPath string, use func(*node.Config, identity.Key) error) (identity.ClusterID, error) {
	config, err := node.LoadConfigWith(configPath, configfile.ReadEnvironment(&node.Config{}))
	if err != nil {
		return identity.ClusterID{}, err
	}
	if config.Role == membership.RoleLeaf {
		return identity.ClusterID{}, fmt.Errorf("%s configures a leaf, expected a voter or a follower; "+
			"docs/recovery.md says how to read the diverged replica of a leaf", configPath)
	}
	if !config.Role.IsFullReplica() {
		return identity.ClusterID{}, fmt.Errorf("%s configures a %s, expected a voter or a follower", configPath, config.Role)
	}
	privateKey, err := identity.LoadPrivateKey(config.KeyFile)
	if err != nil {
		return identity.ClusterID{}, err
	}
	if err := use(&config, privateKey.GetFirstKey()); err != nil {
		return identity.ClusterID{}, fmt.Errorf("read %s: %w", config.DataDirectory, err)
	}
	return config.ClusterID, nil
}

// writeRestoredVoters adds the replica of each of unopened to opened, and then fills them all from source.
func writeRestoredVoters(
	ctx context.Context, clusterDirectory string, unopened []*membership.Member, source *backup.Replica,
	opened []*backup.Replica,
) error {
	if len(unopened) == 0 {
		return source.CopyRebasedTo(ctx, opened, (*backup.Replica).Close)
	}
	return useRestoredVoter(node.GetConfigPath(clusterDirectory, unopened[0]), unopened[0].Key,
		func(voter *backup.Replica) error {
			return writeRestoredVoters(ctx, clusterDirectory, unopened[1:], source, append(opened, voter))
		})
}

// useRestoredVoter calls use with the empty replica that a new voter adopts at its first start.
func useRestoredVoter(configPath string, key identity.Key, use func(*backup.Replica) error) error {
	config, err := node.LoadConfig(configPath)
	if err != nil {
		return err
	}
	// Without a permit, voters whose data was not copied along cannot found an empty history.
	if config.PermitFile != "" { // a promoted standby has none
		if err := os.Remove(config.PermitFile); err != nil {
			return err
		}
	}
	saved := config
	saved.KeyFile, saved.DataDirectory, saved.PermitFile = node.KeyFileName, node.DataDirectoryName, ""
	if err := saved.Save(configPath); err != nil {
		return err
	}
	config.DataDirectory = filepath.Join(config.DataDirectory, node.RestoredName)
	return useReplica(&config, key, use)
}

// useReplica calls use with the storage of a stopped node, under the lock of its data directory.
func useReplica(config *node.Config, key identity.Key, use func(*backup.Replica) error) error {
	directory, err := node.OpenDataDirectory(vfs.Default, config, key)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := directory.AdoptRestoredReplica(*config); err != nil {
		return err
	}
	if err := cmp.Or(directory.CheckNoRepairRequest(), directory.CheckLogPresent()); err != nil {
		return err
	}
	replica, err := backup.OpenReplica(vfs.Default, directory.GetLogPath(), directory.GetStatePath())
	if err != nil {
		return err
	}
	if replica.Store.IsRepairing() {
		return errors.Join(node.ErrRepairing, replica.Close())
	}
	if directory.IsVoter(config.Role) {
		if err := directory.CheckLatestLog(replica.Log); err != nil {
			return errors.Join(err, replica.Close())
		}
	}
	if err := directory.CheckLogEnd(config, replica.Log); err != nil {
		return errors.Join(err, replica.Close())
	}
	return errors.Join(use(replica), replica.Close())
}
