package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/backup"
	"github.com/delvane/peerlog/internal/configfile"
	"github.com/delvane/peerlog/internal/disk"
	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/node"
)

type restoreOptions struct {
	backupPath, nodeConfigPath, membersPath, directory string
	logIndex                                           uint64
	isJSON                                             bool
}

type restoreResult struct {
	ClusterID   identity.ClusterID `json:"cluster_id"`
	OldLogIndex uint64             `json:"old_log_index"`
	LogIndex    uint64             `json:"log_index"`
}

func newRestoreCommand() *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore (--from FILE | --from-node CONFIG) --dir DIR",
		Short: "Create a new cluster from a backup, or from a surviving node after a lost quorum",
		Long: `Create a new cluster from a backup, or from a surviving node after a lost quorum.

Like init, restore writes one directory for each member, under a new cluster ID.
Each voter's directory includes its data. Stop the old cluster's voters first.`,
		Example: "  peerlog restore --from monday.backup --dir restored\n  peerlog restore --from-node voter-3/node.toml --members members.toml --dir restored",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.directory == "" || (options.backupPath == "") == (options.nodeConfigPath == "") {
				return newUsageError("--dir and exactly one of --from and --from-node are required")
			}
			progress := startProgress(command.ErrOrStderr())
			result, err := restoreCluster(command.Context(), &options, progress)
			progress.stop()
			if err != nil {
				return err
			}
			return printSummary(command.OutOrStdout(), options.isJSON, result,
				"restored log index %d as log index %d of the new cluster %s in %s\nA member that kept its key needs its %s beside its configuration file.\n",
				result.OldLogIndex, result.LogIndex, result.ClusterID, options.directory, node.KeyFileName)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.backupPath, "from", "", "backup `FILE`")
	flags.StringVar(&options.nodeConfigPath, "from-node", "", "`CONFIG` file of a stopped voter or follower")
	flags.StringVar(&options.membersPath, "members", "", "TOML `FILE` of the new members, as for init (default the old members and keys)")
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
	if err := os.MkdirAll(filepath.Dir(destination), 0o700); err != nil {
		return result, err
	}
	workDirectory, err := os.MkdirTemp(filepath.Dir(destination), filepath.Base(destination)+".*"+disk.TemporarySuffix)
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(workDirectory)
	source, err := backup.OpenReplica(vfs.Default, filepath.Join(workDirectory, "log"), filepath.Join(workDirectory, "state"))
	if err != nil {
		return result, err
	}
	defer source.Close()
	if err := loadRestoreSource(ctx, options, source, progress); err != nil {
		return result, err
	}
	// No cluster sustains a million writes a second, so the time in microseconds
	// exceeds every index of every earlier history, even one restored from this same source.
	result.OldLogIndex, result.LogIndex = source.Store.Position().LogIndex, cmp.Or(options.logIndex, uint64(time.Now().UnixMicro()))
	if err := source.CheckLogIndex(result.LogIndex); err != nil {
		return result, fmt.Errorf("%w; correct this machine's clock or pass --log-index", err)
	}
	if options.membersPath == "" {
		oldMembers := source.Store.Members().Members()
		if err := node.ValidateFoundingMembers(oldMembers); err != nil {
			return result, fmt.Errorf("cannot reuse the old members: %w; pass --members", err)
		}
		specs = newMemberSpecs(oldMembers)
	}
	clusterDirectory := filepath.Join(workDirectory, "cluster")
	var members *membership.List
	if result.ClusterID, members, err = node.WriteCluster(clusterDirectory, specs); err != nil {
		return result, err
	}
	if err := source.Rebase(members, result.LogIndex); err != nil {
		return result, err
	}
	voters := members.FilterByRole(membership.RoleVoter)
	for index, voter := range voters {
		progress.setStage("writing the data of %s, voter %d of %d", voter.Name, index+1, len(voters))
		if err := writeRestoredVoter(ctx, node.GetConfigPath(clusterDirectory, voter), voter.Key, source); err != nil {
			return result, fmt.Errorf("write the data of %s: %w", voter.Name, err)
		}
	}
	if err := os.Rename(clusterDirectory, destination); err != nil {
		return result, err
	}
	return result, disk.SyncDirectory(vfs.Default, filepath.Dir(destination))
}

func loadRestoreSource(ctx context.Context, options *restoreOptions, destination *backup.Replica, progress *progressReporter) error {
	if options.backupPath != "" {
		file, err := os.Open(options.backupPath)
		if err != nil {
			return err
		}
		defer file.Close()
		if _, err := destination.LoadFile(ctx, progress.trackFile("loading", file)); err != nil {
			return fmt.Errorf("%s: %w", options.backupPath, err)
		}
		return nil
	}
	config, err := node.LoadConfigWith(options.nodeConfigPath, configfile.ReadEnvironment(&node.Config{}))
	if err != nil {
		return err
	}
	if !config.Role.IsFullReplica() {
		return fmt.Errorf("%s configures a %s; only a voter or a follower holds everything", options.nodeConfigPath, config.Role)
	}
	privateKey, err := identity.LoadPrivateKey(config.KeyFile)
	if err != nil {
		return err
	}
	progress.setStage("copying from %s", config.DataDirectory)
	err = useReplica(&config, privateKey.Public(), func(survivor *backup.Replica) error { return destination.CopyFrom(ctx, survivor) })
	if err != nil {
		return fmt.Errorf("copy from %s: %w", config.DataDirectory, err)
	}
	return nil
}

func writeRestoredVoter(ctx context.Context, configPath string, key identity.Key, source *backup.Replica) error {
	config, err := node.LoadConfig(configPath)
	if err != nil {
		return err
	}
	// Without members_file, voters whose data was not copied along cannot found an empty history.
	if err := os.Remove(config.MembersFile); err != nil {
		return err
	}
	saved := config
	saved.KeyFile, saved.DataDirectory, saved.MembersFile = node.KeyFileName, node.DataDirectoryName, ""
	if err := saved.Save(configPath); err != nil {
		return err
	}
	return useReplica(&config, key, func(voter *backup.Replica) error { return voter.CopyFrom(ctx, source) })
}

// useReplica calls use with the storage of a stopped node, under the lock of its data directory.
func useReplica(config *node.Config, key identity.Key, use func(*backup.Replica) error) error {
	directory, err := node.OpenDataDirectory(vfs.Default, config, key)
	if err != nil {
		return err
	}
	defer directory.Close()
	replica, err := backup.OpenReplica(vfs.Default, directory.GetLogPath(), directory.GetStatePath())
	if err != nil {
		return err
	}
	return errors.Join(use(replica), replica.Close())
}
