package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// openPseudoTerminal returns the side that a user types into, and the side that programs use.
func openPseudoTerminal(t *testing.T) (master, terminal *os.File) {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		t.Skipf("no pseudo-terminal is available: %v", err)
	}
	t.Cleanup(func() { _ = master.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = terminal.Close() })
	return master, terminal
}

// startSession runs script in a new session, with command as $1. terminal, unless nil, is its controlling terminal.
func startSession(c commandLine, terminal *os.File, script, command string) (stdout *bufio.Reader) {
	reader, writer, err := os.Pipe()
	require.NoError(c.t, err)
	shell := c.newCommand(c.t.Context())
	shell.Path, shell.Args = "/bin/sh", []string{"sh", "-c", script, "sh", command}
	shell.Stdout, shell.Stderr, shell.SysProcAttr = writer, nil, &syscall.SysProcAttr{Setsid: true}
	if terminal != nil {
		shell.Stdin, shell.SysProcAttr.Setctty = terminal, true
	}
	require.NoError(c.t, shell.Start())
	c.t.Cleanup(func() {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
		_ = shell.Wait()
		_ = reader.Close()
	})
	require.NoError(c.t, writer.Close())
	require.NoError(c.t, reader.SetReadDeadline(time.Now().Add(time.Minute)))
	return bufio.NewReader(reader)
}

func TestLockCommandSharesTheTerminalWithItsPipeline(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	const prompt = `read -r answer </dev/tty; echo "answer: $answer"`
	for script, command := range map[string]string{
		`echo input | "$PEERLOG" lock prompt -- sh -c "$1"`:                 prompt,
		`"$PEERLOG" lock pager -- sh -c "$1" | (read -r _; ` + prompt + `)`: `while echo line; do sleep 0.1; done`,
	} {
		master, terminal := openPseudoTerminal(t)
		stdout := startSession(c, terminal, script, command)
		_, err := master.WriteString("yes\n")
		require.NoError(t, err)
		output, err := io.ReadAll(stdout)
		require.NoError(t, err, script)
		require.Equal(t, "answer: yes\n", string(output), script)
	}
}

// The processes of the command share one pipe, so its end shows that they are all gone.
func TestProcessesOutsideTheGroupOfTheCommandAreStopped(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	for name, command := range map[string]string{
		"lost":   `setsid sh -c '"$PEERLOG" del "${PEERLOG_LOCK_GUARD%=*}" >/dev/null & exec sleep 90' & wait`,
		"killed": `setsid sh -c "kill -KILL $PPID; exec sleep 90" & wait`,
		// The substitution ends once the orphan runs and has closed its output.
		"exited": `exec 3>&1; _=$(sh -c 'exec >&3; sleep 90; :' &)`,
	} {
		_, pseudoTerminal := openPseudoTerminal(t)
		for index, terminal := range []*os.File{nil, pseudoTerminal} {
			// The session leader stays, because its exit would send SIGHUP.
			script := fmt.Sprintf(`"$PEERLOG" lock %s-%d -- sh -c "$1"; exec sleep 90 >&-`, name, index)
			output, err := io.ReadAll(startSession(c, terminal, script, "echo running; "+command))
			require.NoError(t, err, script)
			require.Equal(t, "running\n", string(output), script)
		}
	}
}
