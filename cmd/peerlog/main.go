// Command peerlog runs the nodes of a cluster and is its command-line client.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/node"
)

// clientExitTimeout ends a client command that a full output pipe keeps from acting on a signal.
// It leaves a lock the time to stop its command and to be released.
const clientExitTimeout = commandInterruptDelay + 2*commandKillDelay

// duplicateSignalInterval is how long after the first signal another one is ignored.
// timeout(1) signals its child and then its process group, so the child gets the signal twice.
const duplicateSignalInterval = 250 * time.Millisecond

// isClientCommand is set by a command that has nothing on disk to complete or remove before it exits.
var isClientCommand atomic.Bool

func main() {
	runLockSupervisor(os.Args[1:])
	// The first signal cancels the command's context; a second one ends the process.
	cancelSignals := listCancelSignals(os.Args[1:])
	if slices.Contains(cancelSignals, os.Signal(syscall.SIGHUP)) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // a terminal that closes sends it twice
	}
	ctx, stop := signal.NotifyContext(context.Background(), cancelSignals...)
	if os.Getenv("PEERLOG_LOCK_GUARD") != "" {
		// The supervisor of the enclosing lock adds SIGTERM to a signal that the whole job got. SIGKILL follows it.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM)
	}
	context.AfterFunc(ctx, func() {
		time.AfterFunc(duplicateSignalInterval, stop)
		time.Sleep(clientExitTimeout)
		if isClientCommand.Load() {
			os.Exit(exitFailure)
		}
	})
	os.Exit(runCommand(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

// listCancelSignals includes SIGHUP, so that a write whose terminal closes still saves its fence. A node reloads on it.
func listCancelSignals(arguments []string) []os.Signal {
	command, _, _ := newRootCommand().Find(arguments)
	if name := command.Name(); name == "node" || name == "relay" || signal.Ignored(syscall.SIGHUP) {
		return []os.Signal{os.Interrupt, syscall.SIGTERM}
	}
	return []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "peerlog",
		Short: "A replicated log and key-value store whose nodes are addressed by public key",
		Long: `A replicated log and key-value store whose nodes are addressed by public key.

Exit codes: 0 success, 1 other error, 2 usage, 3 key not found or compare failed,
4 write not applied, 5 outcome of the write unknown, 6 request ID used by another write,
7 node removed or diverged.`,
		Example: `  peerlog demo
  peerlog dev --dir /tmp/cluster
  peerlog put --config /tmp/cluster/client-a/client.toml truck/7/route Lyon`,
		Version:       fmt.Sprintf("%s %s/%s", version.Get(), runtime.GOOS, runtime.GOARCH),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	// Cluster commands.
	root.AddCommand(newDevCommand(), newDemoCommand(), newBenchCommand())
	root.AddCommand(newNodeCommand(), newRelayCommand(), newKeygenCommand(), newInitCommand())
	root.AddCommand(newBackupCommand(), newRestoreCommand(), newRecoverCommand(), newWaitCommand())
	root.AddCommand(newRetentionCommand(), newArchiveCommand(), newOutboxCommand())
	root.AddCommand(newJoinCommand(), newKeyCommand(), newNetcheckCommand())

	// Client commands.
	root.AddCommand(newPutCommand(), newGetCommand(), newDelCommand(), newTxnCommand(), newWatchCommand(), newLogCommand())
	root.AddCommand(newLockCommand(), newLeaseCommand(), newMemberCommand(), newStatusCommand(), newPingCommand(), newVerifyCommand())
	root.AddCommand(newClaimCommand(), newScheduleCommand(), newRetryCommand(), newConsumeCommand())
	root.AddCommand(newUndoCommand(), newImportCommand())
	root.AddCommand(&cobra.Command{
		Use: "version", Short: "Print the version", Example: "  peerlog version", Args: cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "peerlog version", root.Version)
		},
	})
	return root
}

// runCommand executes one command line and returns its exit code.
func runCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	addCompletion(root)
	groupCommands(root)
	hasStarted := false
	wrapCommands(root, func() { hasStarted = true })
	command, err := root.ExecuteContextC(ctx)
	if queue, isQueued := command.ErrOrStderr().(*node.LogQueue); isQueued {
		stderr = queue
		defer queue.Flush()
	}
	if err == nil {
		return 0
	}
	if !hasStarted { // cobra has no error type for bad flags, arguments or command names
		err = &exitError{exitUsage, err}
	}
	if message := err.Error(); message != "" {
		if cause := context.Cause(ctx); cause != nil { // names the signal
			message = strings.ReplaceAll(message, context.Canceled.Error(), cause.Error())
		}
		fmt.Fprintln(stderr, "peerlog:", escapeUnprintable(message, "\n\t"))
	}
	code := getExitCode(err)
	if code == exitUsage && err.Error() != "" {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return code
}

// wrapCommands makes each subcommand call onStart once its command line is
// accepted, and makes a missing or unknown subcommand of a group an error.
func wrapCommands(parent *cobra.Command, onStart func()) {
	for _, command := range parent.Commands() {
		wrapCommands(command, onStart)
		command.Flags().VisitAll(requireDecimal)
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				onStart()
				return run(command, arguments)
			}
		} else if command.HasSubCommands() {
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error {
				return newUsageError("%s needs a subcommand", command.Name())
			}
		}
	}
}
