package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func addDryRunFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("dry-run", false, "print the changes without making them")
}

func listMembersBeforeChange(ctx context.Context, in *invocation) (client.MemberList, error) {
	if err := in.client.FenceAbandonedWrites(ctx); err != nil { // a command that finds no diff sends no other write
		return client.MemberList{}, &exitError{exitNotApplied, err}
	}
	list, err := in.client.ListMembers(ctx)
	if err != nil {
		return list, &exitError{exitNotApplied, err}
	}
	return list, nil
}

// diffMember compares the fields that an admin sets.
func diffMember(before, after client.Member) (diff membership.Diff, isChanged bool) {
	after = after.AdoptClusterState(&before)
	isChanged = !bytes.Equal(before.Append(nil), after.Append(nil))
	return membership.Diff{Before: &before, After: &after}, isChanged
}

func listUpdateDiffs(current client.MemberList, updates []client.Member) (diffs []membership.Diff, err error) {
	listed := indexMembersByName(current.Members)
	for _, updated := range updates {
		before, err := listed.find(updated.Name)
		if err != nil {
			return nil, &exitError{exitNotApplied, err}
		}
		if diff, isChanged := diffMember(before, updated); isChanged {
			diffs = append(diffs, diff)
		}
	}
	return diffs, nil
}

// splitMissingMembers fails if one of members exists with other fields. One with no key matches any key.
func splitMissingMembers(
	current client.MemberList, members []client.Member,
) (missing, existing []client.Member, err error) {
	listed := indexMembersByName(current.Members)
	for _, member := range members {
		before, err := listed.find(member.Name)
		if err != nil {
			missing = append(missing, member)
			continue
		}
		member.Key = cmp.Or(member.Key, before.Key)
		if diff, isChanged := diffMember(before, member); isChanged {
			_, _, details := describeMemberDiff(diff)
			err := fmt.Errorf("%s is a member already, and differs: %s; use `peerlog member update`", member.Name, details)
			return nil, nil, &exitError{exitNotApplied, err}
		}
		existing = append(existing, before)
	}
	return missing, existing, nil
}

// reportPlan prints diffs, which are the result of a dry run.
func reportPlan(in *invocation, diffs []membership.Diff, isDryRun bool) {
	for _, diff := range diffs {
		action, name, details := describeMemberDiff(diff)
		if isDryRun {
			in.printResult(client.MemberDiff(diff), "%s %s: %s", action, name, details)
		} else {
			fmt.Fprintf(in.command.ErrOrStderr(), "%s %s: %s\n", action, name, details)
		}
	}
}

// encodeIntent returns the input of a command as its client.MemberChange.Intent. The change itself also depends on the
// current members and on generated keys, so it differs when the command is repeated.
func encodeIntent(input ...any) string {
	encoded, err := json.Marshal(input)
	invariants.Assert(err == nil, "the input of a member change has no JSON encoding: %v", err)
	return string(encoded)
}

// listSetFields tells a flag with a zero value, such as --admin=false, from an omitted one.
func listSetFields(in *invocation) []string {
	return slices.DeleteFunc(slices.Clone(memberFieldFlags), func(name string) bool { return !in.hasFlag(name) })
}

// recordNoOpChange ends a command whose change leaves the members of current as they are. With --request-id it still
// sends change: if the cluster did not record the ID, a repetition would revert the changes made in between.
func recordNoOpChange(
	ctx context.Context, in *invocation, verb string, current client.MemberList, change client.MemberChange,
) error {
	if in.requestID == "" {
		printChangeSummary(in, verb, 0, current)
		return nil
	}
	_, err := changeMembers(ctx, in, verb, 0, change)
	return err
}

// applyMemberUpdate sends change, in which diffCount members differ from those of current.
func applyMemberUpdate(
	ctx context.Context, in *invocation, current client.MemberList, change client.MemberChange, diffCount int,
) error {
	if diffCount > 0 {
		_, err := changeMembers(ctx, in, "updated", len(change.Update), change)
		return err
	}
	change.Expected = nil
	listed := indexMembersByName(current.Members)
	for _, updated := range change.Update {
		member, err := listed.find(updated.Name)
		if err != nil {
			return err
		}
		change.Expected = append(change.Expected, member) // so it reverts no concurrent change
	}
	return recordNoOpChange(ctx, in, "updated", current, change)
}

// checkGrantsAreStated refuses an entry of the file at path that would remove a grant only by omitting its field.
func checkGrantsAreStated(path string, content []byte, diffs []membership.Diff) error {
	if path == "" {
		return nil
	}
	var file struct {
		Members []map[string]any `json:"members" toml:"members"`
	}
	var err error
	if node.IsJSONMembersFile(content) {
		err = json.Unmarshal(content, &file)
	} else {
		err = configfile.Decode(path, content, &file)
	}
	if err != nil {
		return err
	}
	stated := map[string]map[string]any{}
	for _, entry := range file.Members {
		fields := map[string]any{}
		for key, value := range entry {
			fields[strings.ToLower(key)] = value // as the decoder does
		}
		stated[fmt.Sprint(fields["name"])] = fields
	}
	for _, diff := range diffs {
		before := diff.Before
		isGranted := map[string]bool{
			"read":          len(before.Read) > 0,
			"write":         len(before.Write) > 0,
			"admin":         before.Admin,
			"recover":       before.Recover,
			"feed_server":   before.FeedServer,
			"standby_voter": before.StandbyVoter,
		}
		for _, field := range []string{"read", "write", "admin", "recover", "feed_server", "standby_voter"} {
			if isGranted[field] && stated[before.Name][field] == nil {
				return newUsageError("%s: the entry of %s omits %s, which would remove that grant; "+
					"repeat its value, or set it to [] or false", path, before.Name, field)
			}
		}
	}
	return nil
}

// memberIndex finds the members of a file in a list without a scan for each.
type memberIndex map[string]client.Member

func indexMembersByName(members []client.Member) memberIndex {
	index := make(memberIndex, len(members))
	for _, member := range members {
		index[member.Name] = member
	}
	return index
}

func (x memberIndex) find(name string) (client.Member, error) {
	if member, isListed := x[name]; isListed {
		return member, nil
	}
	return findMemberByName(nil, name) // for its error
}
