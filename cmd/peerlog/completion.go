package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/delvane/peerlog/client"
)

// completionTimeout bounds how long an unreachable cluster blocks the shell.
const completionTimeout = 2 * time.Second

var replicaRoles = []client.Role{client.RoleVoter, client.RoleFollower, client.RoleLeaf}

// addCompletion adds the completion command, which keeps the output that root has now.
func addCompletion(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	completion, _, _ := root.Find([]string{"completion"})
	for _, shell := range completion.Commands() {
		shell.Example = map[string]string{
			"bash": "  source <(peerlog completion bash)", "zsh": "  source <(peerlog completion zsh)", "fish": "  peerlog completion fish | source",
			"powershell": "  peerlog completion powershell | Out-String | Invoke-Expression",
		}[shell.Name()]
	}
	completion.Example = completion.Commands()[0].Example
	registerCompletions(root)
}

// registerCompletions derives what completes an argument or a flag from its placeholder in the help.
func registerCompletions(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		registerCompletions(subcommand)
	}
	words := strings.Fields(command.Use)
	if takesPath := len(words) > 1 && slices.Contains([]string{"FILE", "DIR"}, strings.Trim(words[1], "[].")); command.ValidArgsFunction == nil && !takesPath {
		command.ValidArgsFunction = cobra.NoFileCompletions
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		_ = command.RegisterFlagCompletionFunc(flag.Name, selectFlagCompletion(flag)) // fails only if the flag has one already
	})
}

func selectFlagCompletion(flag *pflag.Flag) cobra.CompletionFunc {
	placeholder, _ := pflag.UnquoteUsage(flag)
	switch placeholder = strings.ToLower(placeholder); {
	case flag.Name == "node":
		return completeMembers(replicaRoles...)
	case strings.Contains(placeholder, "|"):
		return cobra.FixedCompletions(strings.Split(placeholder, "|"), cobra.ShellCompDirectiveNoFileComp)
	case placeholder == "dir" || placeholder == "directory":
		return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
	case placeholder == "file" || placeholder == "config":
		return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault)
	default:
		return cobra.NoFileCompletions
	}
}

// completeMembers completes the names of the members that have one of roles, or with no roles of all.
func completeMembers(roles ...client.Role) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
		members, err := fetchMembersForCompletion(command)
		if err != nil {
			cobra.CompErrorln(err.Error())
		}
		for _, member := range members {
			if strings.HasPrefix(member.Name, prefix) && !slices.Contains(arguments, member.Name) && (len(roles) == 0 || slices.Contains(roles, member.Role)) {
				names = append(names, cobra.CompletionWithDesc(member.Name, member.Role.String()))
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

func fetchMembersForCompletion(command *cobra.Command) ([]client.Member, error) {
	configFlag, _ := command.Flags().GetString("config")
	config, err := loadClientConfig(configFlag)
	if err != nil {
		return nil, err
	}
	cluster, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	list, err := cluster.ListMembers(ctx, client.Local())
	return list.Members, err
}
