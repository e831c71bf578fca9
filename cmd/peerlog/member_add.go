package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/storage/disk"
)

func newMemberAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add (NAME --role ROLE | --file FILE)",
		Short: "Add members",
		Long: `Add members.

With --dir, it writes a directory for each, as init does, and generates a key for each that has none.
An entry of --file that is a member already is skipped, so the command can be repeated.`,
		Example: `  peerlog member add truck-7 --role leaf --read truck/7/ --dir cluster
  peerlog member add voter-8 --role voter --site B --address 10.0.2.8:7100 --dir cluster
  peerlog member add feed-1 --role follower --feed-server --standby-voter --address 10.0.1.11:7100 --dir cluster
  peerlog member add dispatch --role client --key $KEY --read '' --write ''
  peerlog member add --file trucks.toml --dir cluster`,
		Args: requireArguments("[NAME]"),
	}
	member, path := addMemberFlags(command)
	command.Flags().Func("role", "one of `voter|follower|leaf|client|relay`", func(text string) error { return member.Role.UnmarshalText([]byte(text)) })
	directory := command.Flags().String("dir", "", "parent `directory` for each new member's config file and key")
	command.MarkFlagsMutuallyExclusive("file", "role")
	isDryRun := addDryRunFlag(command)
	isForced := command.Flags().Bool("force", false,
		"exceed 20,000 members although a follower or relay is not known to be upgraded")
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		validate := membership.ValidateMembers
		if *directory != "" {
			validate = node.ValidateNewMembers
		}
		members, _, err := loadMembers(*path, arguments, validate)
		if err != nil {
			return err
		}
		if members == nil {
			if !in.hasFlag("role") || !in.hasFlag("key") && *directory == "" {
				return newUsageError("NAME needs --role, and --key or --dir")
			}
			member.Name = arguments[0]
			members = append(members, *member)
			if err := validate(members); err != nil {
				return newUsageError("%w", err)
			}
		}
		change := client.MemberChange{Add: members, Force: *isForced, Intent: encodeIntent("add", members)}
		if *path == "" && !*isDryRun {
			return addMembers(ctx, in, change, *directory)
		}
		return addMissingMembers(ctx, in, change, *directory, *isDryRun)
	})
}

func addMissingMembers(
	ctx context.Context, in *invocation, change client.MemberChange, directory string, isDryRun bool,
) error {
	current, err := listMembersBeforeChange(ctx, in)
	if err != nil {
		return err
	}
	missing, existing, err := splitMissingMembers(current, change.Add)
	if err != nil {
		return err
	}
	var diffs []membership.Diff
	for index := range missing {
		diffs = append(diffs, membership.Diff{After: &missing[index]})
	}
	encoder := node.NewConfigEncoder(in.config.ClusterID, current.Members)
	for _, member := range existing {
		if directory != "" && !isDryRun && isAwaitingConfig(directory, member) {
			if err := writeMemberConfig(in, directory, member, encoder); err != nil {
				return err
			}
		}
	}
	reportPlan(in, diffs, isDryRun)
	if isDryRun {
		return nil
	}
	change.Add = missing
	if len(missing) == 0 {
		return recordNoOpChange(ctx, in, "added", current, change)
	}
	return addMembers(ctx, in, change, directory)
}

// isAwaitingConfig reports whether an earlier call has prepared the directory of member, and then was interrupted.
func isAwaitingConfig(directory string, member client.Member) bool {
	path := node.GetConfigPath(directory, &member)
	_, directoryErr := os.Stat(filepath.Dir(path))
	_, fileErr := os.Lstat(path)
	return directoryErr == nil && errors.Is(fileErr, os.ErrNotExist)
}

func addMembers(ctx context.Context, in *invocation, change client.MemberChange, directory string) error {
	members := change.Add
	if directory != "" {
		for index := range members {
			if err := prepareMemberDirectory(directory, &members[index]); err != nil {
				return &exitError{exitNotApplied, err}
			}
		}
	}
	list, err := changeMembers(ctx, in, "added", len(members), change)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(members, func(member client.Member) bool { return member.Role == client.RoleFollower }) {
		defer cacheFollowers(ctx, in)
	}
	if directory != "" && list.IsPartial {
		if list, err = in.client.ListMembers(ctx); err != nil {
			return fmt.Errorf("the members were added, but their config files were not written "+
				"(peerlog member config prints them): %w", err)
		}
	}
	if directory != "" {
		encoder, listed := node.NewConfigEncoder(in.config.ClusterID, list.Members), indexMembersByName(list.Members)
		for _, member := range members {
			if added := listed[member.Name]; added.Key != member.Key {
				return &exitError{exitRequestIDConflict, fmt.Errorf("an earlier command with --request-id %s has added %s "+
					"with the key %s, and not the one in %s", in.requestID, member.Name, added.Key, directory)}
			}
			if err := writeMemberConfig(in, directory, member, encoder); err != nil {
				return fmt.Errorf("%s is now a member, but its config file was not written (peerlog member config prints it): %w", member.Name, err)
			}
		}
	}
	if !in.isJSON && slices.ContainsFunc(members, func(member client.Member) bool { return member.Role == client.RoleVoter }) {
		fmt.Fprintln(in, "The new voter is a learner until it has caught up; the cluster then promotes it.")
	}
	return nil
}

// prepareMemberDirectory creates the member's directory, and its key if it has none. A key file
// with no config file is from an attempt that failed, and is reused so that a retry has the
// same payload. One with a config file may be a revoked key, and is never reused.
func prepareMemberDirectory(directory string, member *client.Member) error {
	for _, name := range []string{node.NodeConfigName, node.ClientConfigName} {
		path := filepath.Join(directory, member.Name, name)
		if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
			return cmp.Or(err, fmt.Errorf("%s already exists; a new member needs a new directory", path))
		}
	}
	err := disk.CreateDirectory(vfs.Default, filepath.Join(directory, member.Name))
	if err != nil || !member.Key.IsZero() {
		return err
	}
	keyPath := filepath.Join(directory, member.Name, node.KeyFileName)
	privateKey, err := identity.LoadPrivateKey(keyPath)
	if errors.Is(err, os.ErrNotExist) {
		privateKey = identity.GeneratePrivateKey()
		err = privateKey.Save(keyPath)
	}
	if err == nil {
		member.Key = privateKey.Public()
	}
	return err
}

func writeMemberConfig(in *invocation, directory string, member client.Member, encoder *node.ConfigEncoder) error {
	content, err := encoder.Encode(member)
	if err != nil {
		return err
	}
	path := node.GetConfigPath(directory, &member)
	if err = configfile.WriteFile(path, content); err == nil && !in.isJSON {
		fmt.Fprintln(in, "wrote", path)
	}
	return err
}

func newMemberConfigCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "config NAME",
		Short: "Print a config file for a member, with the current voters and relays as seeds",
		Long: `Print a config file for a member, with the current voters and relays as seeds.

To change the seeds of an existing file and keep its other settings, use update-seeds.`,
		Example:           "  peerlog member config truck-7 > node.toml",
		Args:              requireArguments("NAME"),
		ValidArgsFunction: completeMembers(),
	}
	flags := readFlags | rebuildsConfig
	return bindClient(command, flags, func(ctx context.Context, in *invocation, arguments []string) error {
		list, err := in.client.ListMembers(ctx, getConsistency[client.ConsistencyOption](in)...)
		if err != nil {
			return err
		}
		member, err := findMemberByName(list.Members, arguments[0])
		if err != nil {
			return err
		}
		content, err := node.NewConfigEncoder(in.config.ClusterID, list.Members).Encode(member)
		if err == nil {
			in.printResult(map[string]string{"config": string(content)}, "%s", content)
		}
		return err
	})
}
