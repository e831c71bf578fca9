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

func TestEveryCommandHasExamplesWithExistingFlags(t *testing.T) {
	root := newRootCommand()
	addCompletion(root)
	flagPattern := regexp.MustCompile(` --([a-z-]+)`)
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
