package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

var flagPattern = regexp.MustCompile(` --([a-z-]+)`)

func TestEveryCommandHasExamplesWithExistingFlags(t *testing.T) {
	root := newRootCommand()
	addCompletion(root)
	for pending := []*cobra.Command{root}; len(pending) > 0; pending = pending[1:] {
		command := pending[0]
		pending = append(pending, command.Commands()...)
		if !command.Hidden {
			require.Contains(t, command.Example, command.CommandPath())
		}
		for _, example := range strings.Split(command.Example, "peerlog ")[1:] {
			line, _, _ := strings.Cut(example, "\n")
			line, _, _ = strings.Cut(line, "|")
			target, _, err := root.Find(strings.Fields(line))
			require.NoError(t, err, line)
			for _, flag := range flagPattern.FindAllStringSubmatch(line, -1) {
				require.NotNil(t, target.Flag(flag[1]), "--%s in %q", flag[1], line)
			}
		}
	}
}

func TestManualNamesOnlyExistingCommandsAndFlags(t *testing.T) {
	pages, err := filepath.Glob("../../docs/*.md")
	require.NoError(t, err)
	// A command starts a line of a code block or a code span, and ends with it or at the next operator of the shell.
	commandPattern := regexp.MustCompile("(?m)(?:^ *|`|\\$ |sudo )peerlog ([a-z][^`|&;<$#\n]*)")
	root, commandCount := newRootCommand(), 0
	for _, path := range append(pages, "../../CHANGELOG.md") {
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range commandPattern.FindAllStringSubmatch(string(page), -1) {
			line, _, _ := strings.Cut(match[1], " -- ")
			command, _, err := root.Find(strings.Fields(line))
			require.NoError(t, err, "%s: peerlog %s", path, line)
			require.NotSame(t, root, command, "%s: peerlog %s", path, line)
			command.InitDefaultHelpFlag()
			for _, flag := range flagPattern.FindAllStringSubmatch(line, -1) {
				require.NotNil(t, command.Flag(flag[1]), "%s: --%s in peerlog %s", path, flag[1], line)
			}
			commandCount++
		}
	}
	require.Greater(t, commandCount, 100)
}

func TestCompletionFollowsPlaceholders(t *testing.T) {
	for line, expected := range map[string]string{
		"member add --role ": fmt.Sprint("voter\nfollower\nleaf\nclient\nrelay\n:", cobra.ShellCompDirectiveNoFileComp),
		"node --log-format ": "text\njson\n:",
		"node --data-dir ":   fmt.Sprint(":", cobra.ShellCompDirectiveFilterDirs),
		"get ":               fmt.Sprint(":", cobra.ShellCompDirectiveNoFileComp),
		"get --config ":      fmt.Sprint(":", cobra.ShellCompDirectiveDefault),
		"backup ":            fmt.Sprint(":", cobra.ShellCompDirectiveDefault),
	} {
		require.Regexp(t, "^"+expected, checkCommand(t, 0, strings.Split("__complete "+line, " ")...), line)
	}
	require.Contains(t, checkCommand(t, 0, "completion", "bash"), "__start_peerlog")
	checkCommand(t, exitUsage, "completion", "tcsh")
}

func TestProgressPrintsOnlyForLongOperations(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, make([]byte, 400), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		progress := startProgress(&output)
		time.Sleep(time.Second)
		_, err := io.CopyN(io.Discard, progress.trackFile("loading", file), 100)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		progress.setStage("writing")
		time.Sleep(4 * time.Second)
		progress.stop()
		require.Equal(t, "[2s] loading "+path+": 25% of 400 B\n[6s] writing\n", output.String())
	})
}
