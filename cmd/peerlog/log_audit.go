package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/membership"
)

func addMembersFlag(command *cobra.Command, events *eventFlags, kinds *kindFlag) {
	command.Flags().BoolVar(&events.isForMembers, "members", false,
		"print the changes of members and grants instead; needs the admin grant")
	checkArguments := command.Args
	command.Args = func(command *cobra.Command, arguments []string) error {
		if events.isForMembers && len(arguments) > 0 {
			return newUsageError("--members takes no PREFIX")
		}
		kinds.isEventsOnly = kinds.isEventsOnly || events.isForMembers
		return checkArguments(command, arguments)
	}
}

func newStampJSON(event client.Event) jsonform.Stamp {
	return jsonform.NewStamp(event.Time, event.Writer, event.QueuedAt)
}

func appendStamp(line []byte, event client.Event) []byte {
	const unknown = "(unknown)" // no member can have this name
	if event.Time.IsZero() {
		line = append(line, unknown...)
	} else {
		line = event.Time.AppendFormat(line, jsonform.TimeLayout)
	}
	line = appendQuotedIfNeeded(append(line, '\t'), []byte(cmp.Or(event.Writer, unknown)))
	if !event.QueuedAt.IsZero() {
		line = event.QueuedAt.AppendFormat(append(line, "\tqueued at "...), jsonform.TimeLayout)
	}
	return line
}

type memberChangeJSON struct {
	LogIndex uint64        `json:"log_index"`
	Cursor   client.Cursor `json:"cursor"`
	Type     string        `json:"type"`
	Action   string        `json:"action"`
	Name     string        `json:"name"`
	*client.MemberDiff
	jsonform.Stamp
}

func printMemberChange(in *invocation, event client.Event) {
	action, name, details := describeMemberDiff(membership.Diff(*event.Member))
	printed := memberChangeJSON{
		LogIndex:   event.ModIndex,
		Cursor:     event.Cursor,
		Type:       event.Type.String(),
		Action:     action,
		Name:       name,
		MemberDiff: event.Member,
		Stamp:      newStampJSON(event),
	}
	in.printResult(printed, "%d\t%s\t%s\t%s: %s\t%s",
		event.ModIndex, event.Type, quoteIfNeeded(name), action, escapeUnprintable(details, ""), appendStamp(nil, event))
}
