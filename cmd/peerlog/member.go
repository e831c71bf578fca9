package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func newMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "member",
		Short: "List and change the members",
		Long: `List and change the members. A change needs the admin grant, is atomic, and may add or remove at most one voter.

--file takes the output of list --json, or TOML:

  [[members]]
  name = "truck-7"
  key = "64 hexadecimal digits, from peerlog keygen"
  role = "leaf"
  read = ["truck/7/"]`,
		Example: `  peerlog member list
  peerlog member add truck-7 --role leaf --read truck/7/ --dir cluster`,
	}
	command.AddCommand(newMemberListCommand(), newMemberAddCommand(), newMemberUpdateCommand(), newMemberRemoveCommand())
	command.AddCommand(newMemberConfigCommand(), newMemberUpdateSeedsCommand(), newMoveLeaderCommand())
	command.AddCommand(newMemberTokenCommand(), newMemberHoldCommand())
	return command
}

func newMemberListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print the members", Example: "  peerlog member list --role voter", Args: requireArguments()}
	var role client.Role
	command.Flags().Func("role", "print only the role `voter|follower|leaf|client|relay`", func(text string) error { return role.UnmarshalText([]byte(text)) })
	return bindClient(command, readFlags, func(ctx context.Context, in *invocation, _ []string) error {
		list, err := in.client.ListMembers(ctx, getConsistency[client.ConsistencyOption](in)...)
		if err != nil {
			return err
		}
		list.Members = slices.DeleteFunc(list.Members, func(member client.Member) bool { return role != 0 && member.Role != role })
		if in.isJSON {
			in.printJSON(list)
			return nil
		}
		rows := [][]string{{"NAME", "ROLE", "SITE", "KEY", "ADDRESSES", "GRANTS"}}
		for _, member := range list.Members {
			rows = append(rows, []string{
				member.Name, member.FormatRole(), cmp.Or(member.Site, "-"), member.Key.String(),
				cmp.Or(strings.Join(member.Addresses, ","), "-"), formatGrants(member),
			})
		}
		in.printTable(rows)
		if list.IsPartial {
			fmt.Fprintln(in.command.ErrOrStderr(), "This list may omit leaves and clients. An admin gets all from a voter.")
		}
		return nil
	})
}

func formatGrants(member client.Member) string {
	var grants []string
	if member.Admin {
		grants = append(grants, "admin")
	}
	if member.Recover {
		grants = append(grants, "recover")
	}
	for _, prefix := range member.Read {
		grants = append(grants, "read="+strconv.Quote(prefix))
	}
	for _, prefix := range member.Write {
		grants = append(grants, "write="+strconv.Quote(prefix))
	}
	return strings.Join(grants, " ")
}

// memberFieldFlags are the flags that each set one field of a member.
var memberFieldFlags = []string{
	"key", "site", "address", "read", "write", "admin", "recover", "feed-server", "standby-voter",
}

// addMemberFlags returns the member that the flags fill, and the path of --file.
func addMemberFlags(command *cobra.Command) (*client.Member, *string) {
	member, flags := &client.Member{}, command.Flags()
	flags.Func("key", "public `key`", func(text string) error { return member.Key.UnmarshalText([]byte(text)) })
	flags.StringVar(&member.Site, "site", "", "`name` of the site")
	flags.StringArrayVar(&member.Addresses, "address", nil, "dial hint, as `host:port` or a wss:// URL; repeatable")
	flags.StringArrayVar((*[]string)(&member.Read), "read", nil, "`prefix` that a client may read or a leaf holds, '' for all keys; repeatable")
	flags.StringArrayVar((*[]string)(&member.Write), "write", nil, "`prefix` that the member may write, '' for all keys; repeatable")
	flags.BoolVar(&member.Admin, "admin", false, "permit member changes and backups")
	flags.BoolVar(&member.Recover, "recover", false,
		"permit peerlog recover (default: every admin client, while no member has this grant)")
	flags.BoolVar(&member.FeedServer, "feed-server", false, "let this follower feed the other followers and the leaves")
	flags.BoolVar(&member.StandbyVoter, "standby-voter", false, "let this feed server replace a dead voter")
	path := flags.String("file", "", "TOML or JSON `file` of members, instead of NAME")
	for _, name := range memberFieldFlags {
		command.MarkFlagsMutuallyExclusive("file", name)
	}
	return member, path
}

// loadMembers returns the members in the file at path, or nil if the command names members instead.
// It also returns the file's content, because a pipe can be read only once.
func loadMembers(
	path string, arguments []string, validate func([]client.Member) error,
) (members []client.Member, content []byte, err error) {
	if (path == "") == (len(arguments) == 0) {
		return nil, nil, newUsageError("expected either NAME or --file")
	}
	if path == "" {
		return nil, nil, nil
	}
	if content, err = configfile.ReadFile(path); err != nil {
		return nil, nil, err
	}
	members, err = node.DecodeMembersFile(path, content, validate)
	return members, content, err
}

// changeMembers applies change, which changes changeCount members, prints a summary and returns the new list.
func changeMembers(
	ctx context.Context, in *invocation, verb string, changeCount int, change client.MemberChange,
) (list client.MemberList, err error) {
	err = in.runWrite(func(id client.RequestID) (err error) {
		list, err = in.client.ChangeMembers(ctx, change, id)
		if in.isReplay != nil {
			*in.isReplay = list.IsReplay
		}
		return err
	})
	if err == nil {
		printChangeSummary(in, verb, changeCount, list)
	}
	return list, err
}

func printChangeSummary(in *invocation, verb string, changeCount int, list client.MemberList) {
	if list.IsReplay { // the earlier command may have found another changeCount
		in.printResult(list, "%s earlier; that left the member list at version %d", verb, list.Version)
		return
	}
	in.printResult(list, "%s %d; the member list is at version %d", verb, changeCount, list.Version)
}

func newMemberUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "update NAME | --file FILE",
		Short: "Change the key, site, addresses or grants of members",
		Long: `Change the key, site, addresses or grants of members.

Each flag replaces its field and leaves the others. An entry of --file replaces the whole member,
and must state each of read, write, admin, recover, feed_server and standby_voter that the member has.
It prints what changes, and does nothing if the members already are as given.
A new key takes over the member's leases and request IDs. For a stolen key, add --end-leases,
which also frees the member's locks and claims.
To change a role, or the key of a voter, add a new member and remove the old one.`,
		Example: `  peerlog member update truck-7 --key $NEW_KEY
  peerlog member update truck-7 --read truck/7/ --read depot/north/
  peerlog member update dispatch --clear write --admin=false`,
		Args:              requireArguments("[NAME]"),
		ValidArgsFunction: completeMembers(),
	}
	changes, path := addMemberFlags(command)
	cleared := command.Flags().StringSlice("clear", nil, "`fields` to empty: address, read or write")
	command.MarkFlagsMutuallyExclusive("file", "clear")
	isForced := command.Flags().Bool("force", false, "take the admin grant from the last admin")
	endsLeases := command.Flags().Bool("end-leases", false,
		"end the leases of a client or leaf whose key changes, which deletes their keys")
	isDryRun := addDryRunFlag(command)
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		members, content, err := loadMembers(*path, arguments, membership.ValidateMembers)
		change := client.MemberChange{Update: members}
		if err == nil && members == nil {
			change, err = mergeMember(ctx, in, arguments[0], changes, *cleared)
		}
		if err != nil {
			return err
		}
		change.Force, change.EndsLeases = *isForced, *endsLeases
		change.Intent = encodeIntent("update",
			arguments, members, changes, listSetFields(in), *cleared, *isForced, *endsLeases)
		current, err := listMembersBeforeChange(ctx, in)
		if err != nil {
			return err
		}
		diffs, err := listUpdateDiffs(current, change.Update)
		if err == nil {
			err = checkGrantsAreStated(*path, content, diffs)
		}
		if err != nil {
			return err
		}
		reportPlan(in, diffs, *isDryRun)
		reportRotations(in, diffs, *endsLeases)
		if *isDryRun {
			return nil
		}
		return applyMemberUpdate(ctx, in, current, change, len(diffs))
	})
}

// mergeMember returns the update that gives the member name the fields of changes that a flag set or cleared.
func mergeMember(
	ctx context.Context, in *invocation, name string, changes *client.Member, cleared []string,
) (change client.MemberChange, err error) {
	for _, field := range cleared {
		if !slices.Contains([]string{"address", "read", "write"}, field) || in.hasFlag(field) {
			return change, newUsageError(
				"--clear has %q, expected address, read or write, and not also as a flag", field)
		}
	}
	var member client.Member
	list, err := in.client.ListMembers(ctx)
	if err == nil {
		member, err = findMemberByName(list.Members, name)
	}
	if err != nil {
		return change, &exitError{exitNotApplied, err}
	}
	change.Expected = []client.Member{member}
	hasChange := false
	for field, replace := range map[string]func(){
		"key":           func() { member.Key = changes.Key },
		"site":          func() { member.Site = changes.Site },
		"address":       func() { member.Addresses = changes.Addresses },
		"read":          func() { member.Read = changes.Read },
		"write":         func() { member.Write = changes.Write },
		"admin":         func() { member.Admin = changes.Admin },
		"recover":       func() { member.Recover = changes.Recover },
		"feed-server":   func() { member.FeedServer = changes.FeedServer },
		"standby-voter": func() { member.StandbyVoter = changes.StandbyVoter },
	} {
		if in.hasFlag(field) || slices.Contains(cleared, field) {
			replace()
			hasChange = true
		}
	}
	if !hasChange {
		return change, newUsageError("no flag names a field to change")
	}
	change.Update = []client.Member{member}
	return change, nil
}

func findMemberByName(members []client.Member, name string) (client.Member, error) {
	index := slices.IndexFunc(members, func(member client.Member) bool { return member.Name == name })
	if index < 0 {
		return client.Member{}, fmt.Errorf("no member has the name %q", name)
	}
	return members[index], nil
}

func newMemberRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME... | --file FILE",
		Short: "Remove members, and close their connections",
		Long: `Remove members, and close their connections.

The removal of a voter is refused until a majority of the remaining voters has copied the
older log entries, which peerlog wait waits for. That of the last admin or relay is refused too.`,
		Example:           `  peerlog member remove truck-7 truck-8`,
		ValidArgsFunction: completeMembers(),
	}
	path := command.Flags().String("file", "", "TOML or JSON `file` of members, instead of NAME")
	isForced := command.Flags().Bool("force", false,
		"remove the last admin or relay, one of three voters, or a voter whose older events are then lost")
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, names []string) error {
		members, _, err := loadMembers(*path, names, func([]client.Member) error { return nil }) // only the names matter
		if err != nil {
			return err
		}
		for _, member := range members {
			names = append(names, member.Name)
		}
		_, err = changeMembers(ctx, in, "removed", len(names), client.MemberChange{Remove: names, Force: *isForced})
		return err
	})
}

func newMoveLeaderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "move-leader [NAME]",
		Short:             "Hand the leadership to a voter; without NAME the leader chooses one",
		Example:           `  peerlog member move-leader voter-2`,
		ValidArgsFunction: completeMembers(client.RoleVoter),
		Args:              requireArguments("[NAME]"),
	}
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		err := in.client.MoveLeaderWithID(ctx, strings.Join(arguments, ""), client.RequestID(in.requestID))
		if err == nil {
			in.printResult(map[string]bool{"moved": true}, "moved the leadership")
		}
		return err
	})
}
