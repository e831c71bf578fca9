package main

import (
	"slices"

	"github.com/spf13/cobra"
)

var commandGroups = []struct {
	title string
	names []string
}{
	{"Data commands:", []string{
		"put", "get", "del", "txn", "watch", "log", "consume", "lease", "lock", "claim", "schedule", "retry", "import",
		"outbox",
	}},
	{"Deployment commands:", []string{"init", "keygen", "join", "key", "netcheck", "node", "relay"}},
	{"Administration commands:", []string{
		"status", "ping", "wait", "member", "retention", "verify", "backup", "archive", "restore",
	}},
	{"Development commands:", []string{"demo", "dev", "bench"}},
}

// groupCommands sorts the subcommands into the sections of root's help.
func groupCommands(root *cobra.Command) {
	for _, group := range commandGroups {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, command := range root.Commands() {
			if slices.Contains(group.names, command.Name()) {
				command.GroupID = group.title
			}
		}
	}
}
