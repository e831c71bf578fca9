package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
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
		"lost":              `setsid sh -c '"$PEERLOG" del "${PEERLOG_LOCK_GUARD%=*}" >/dev/null & exec sleep 90' & wait`,
		"killed":            `setsid sh -c "kill -KILL $LOCK_ID; exec sleep 90" & wait`,
		"killed-supervisor": `setsid sh -c "kill -KILL $PPID; exec sleep 90" & wait`,
		// The substitution ends once the orphan runs and has closed its output.
		"exited": `exec 3>&1; _=$(sh -c 'exec >&3; sleep 90; :' &)`,
		"daemon": `exec 3>&1; _=$(setsid sh -c 'exec >&3; sleep 90; :' &)`,
		// A new process title overwrites the environment that /proc shows.
		"no-environment": `exec 3>&1; _=$(env -i PATH="$PATH" sh -c 'exec >&3; sleep 90; :' &)`,
	} {
		_, pseudoTerminal := openPseudoTerminal(t)
		for index, terminal := range []*os.File{nil, pseudoTerminal} {
			// The session leader stays, because its exit would send SIGHUP.
			const format = `sh -c 'LOCK_ID=$$ exec "$PEERLOG" lock %s-%d -- sh -c "$0"' "$1"; exec sleep 90 >&-`
			script := fmt.Sprintf(format, name, index)
			output, err := io.ReadAll(startSession(c, terminal, script, "echo running; "+command))
			require.NoError(t, err, script)
			require.Equal(t, "running\n", string(output), script)
		}
	}
}

func TestGroupOfTheCommandEndsIfLockAndSupervisorAreKilled(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	// The supervisor reaps the orphan only after its setup. SIGSTOP keeps "peerlog lock" from acting on its death.
	const command = `orphan=$(sh -c 'sleep 0.01 & echo $!'); while kill -0 $orphan; do sleep 0.01; done
		sleep 90 & echo $LOCK_ID $PPID; wait`
	stdout := startSession(c, nil, `LOCK_ID=$$ exec "$PEERLOG" lock dock -- sh -c "$1"`, command)
	var lockID, supervisorID int
	_, err := fmt.Fscanln(stdout, &lockID, &supervisorID)
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(lockID, syscall.SIGSTOP))
	require.NoError(t, syscall.Kill(supervisorID, syscall.SIGKILL))
	require.NoError(t, syscall.Kill(lockID, syscall.SIGKILL))
	_, err = io.ReadAll(stdout)
	require.NoError(t, err)
}

// countKillPipes returns the number of killPipes that the process id has open.
func countKillPipes(id int) int {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", id))
	endCount := 0
	for _, path := range paths {
		info, _ := os.ReadFile(path) // empty if the descriptor was closed
		var position, flags int
		_, err := fmt.Sscanf(string(info), "pos: %d\nflags: %o", &position, &flags)
		if err == nil && flags&unix.O_ASYNC != 0 {
			endCount++
		}
	}
	return endCount / 2
}

func TestScannedDescendantsEndIfLockAndSupervisorAreKilled(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	_, pseudoTerminal := openPseudoTerminal(t)
	const command = `sleep 90 & setsid sh -c "echo $LOCK_ID $PPID; exec sleep 90" & wait`
	// Without a terminal, the targets are two groups. On one, they are a group, two processes and the signalProbe.
	for terminal, expectedPipeCount := range map[*os.File]int{nil: 2, pseudoTerminal: 4} {
		// The other process of the pipeline must survive. It prints a line once all processes of the command are gone.
		const format = `sh -c 'LOCK_ID=$$ exec "$PEERLOG" lock dock-%d -- sh -c "$0"' "$1" | (cat; echo ended)`
		stdout := startSession(c, terminal, fmt.Sprintf(format, expectedPipeCount), command)
		var lockID, supervisorID int
		_, err := fmt.Fscanln(stdout, &lockID, &supervisorID)
		require.NoError(t, err)
		hasScanned := func() bool { return countKillPipes(supervisorID) >= expectedPipeCount }
		require.Eventually(t, hasScanned, 40*time.Second, 10*time.Millisecond)
		require.NoError(t, syscall.Kill(lockID, syscall.SIGSTOP))
		require.NoError(t, syscall.Kill(supervisorID, syscall.SIGKILL))
		require.NoError(t, syscall.Kill(lockID, syscall.SIGKILL))
		requireLine(t, stdout, "ended")
	}
}

func TestCloseOfAKillPipeSparesItsTarget(t *testing.T) {
	target := exec.CommandContext(t.Context(), "sleep", "90")
	require.NoError(t, target.Start())
	pipes := map[int]killPipe{}
	updateKillPipes(pipes, map[int]bool{target.Process.Pid: true})
	require.Len(t, pipes, 1)
	updateKillPipes(pipes, nil)
	require.Empty(t, pipes)
	require.NoError(t, target.Process.Signal(syscall.SIGTERM))
	require.EqualError(t, target.Wait(), "signal: terminated")
}

func TestKillTargetsOmitSharedGroupsAndNestedSupervisors(t *testing.T) {
	members := []processEntry{
		{id: 10, groupID: 5},
		{id: 11, groupID: 11},
		{id: 12, groupID: 11},
		{id: 14, groupID: 13}, // whose leader has exited since the last scan
		{id: 15, groupID: 15, name: supervisorName},
		{id: 16, groupID: 16, isSupervised: true},
	}
	targets := selectKillTargets(members, 0, map[int]killPipe{-13: {}})
	require.Equal(t, map[int]bool{10: true, -11: true, -13: true}, targets)
}

func requireLine(t *testing.T, stdout *bufio.Reader, expected string) {
	t.Helper()
	line, err := stdout.ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, expected+"\n", line)
}

func writeInput(t *testing.T, master *os.File, input string) {
	t.Helper()
	_, err := master.WriteString(input)
	require.NoError(t, err)
}

const (
	interruptCharacter = "\x03" // Ctrl-C
	suspendCharacter   = "\x1a" // Ctrl-Z
)

func TestInterruptLetsTheCommandAndNestedLocksCleanUp(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	master, terminal := openPseudoTerminal(t)
	// The shell between the two locks dies at once. The session leader stays, because its exit would send SIGHUP.
	const script = `trap : INT
		"$PEERLOG" lock outer --ttl 1h -- sh -c '"$PEERLOG" lock inner --ttl 1h -- sh -c "$0"; :' "$1"
		echo exited; exec sleep 90`
	const command = `trap 'sleep 0.2 && echo cleaned; exit' INT; echo running; while :; do sleep 0.1; done`
	stdout := startSession(c, terminal, script, command)
	requireLine(t, stdout, "running")
	writeInput(t, master, interruptCharacter)
	requireLine(t, stdout, "cleaned")
	requireLine(t, stdout, "exited")
	c.requireOutput("", "lease", "list")
}

func TestCommandOfANestedLockGetsOneSIGTERM(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	const command = `trap 'trap - TERM; sleep 0.2 && echo cleaned; exit 143' TERM
		echo running; while :; do sleep 0.1; done`
	holder, readLine := c.start("lock", "outer", "--", "sh", "-c", `"$PEERLOG" lock inner -- sh -c "$0"`, command)
	require.Equal(t, "running", readLine())
	require.NoError(t, holder.Process.Signal(syscall.SIGTERM))
	require.Equal(t, "cleaned", readLine())
	require.EqualError(t, holder.Wait(), "exit status 143")
}

func TestLockIgnoresADuplicateSIGTERM(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	const command = `trap 'sleep 0.2; exit 143' TERM; echo running; while :; do sleep 0.1; done`
	holder, readLine := c.start("lock", "dock", "--ttl", "1h", "--", "sh", "-c", command)
	require.Equal(t, "running", readLine())
	startTime := time.Now()
	for range 10 { // the pauses keep the kernel from merging the signals
		_ = holder.Process.Signal(syscall.SIGTERM)
		time.Sleep(time.Millisecond)
	}
	elapsed := time.Since(startTime)
	err := holder.Wait()
	if elapsed >= duplicateSignalInterval {
		t.Skipf("sending the signals took %v, which exceeds duplicateSignalInterval", elapsed)
	}
	require.EqualError(t, err, "exit status 143")
	c.requireOutput("", "lease", "list")
}

func TestSignalOnATerminalDeliversOneSIGTERM(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	const innerLock = `"$PEERLOG" lock inner --ttl 1h -- `
	// A second SIGTERM ends the cleanup. The loop forks nothing, so that no process can miss the first one.
	const command = `trap '' HUP; trap 'trap - TERM; sleep 0.2 && echo cleaned; exit' TERM
		echo $LOCK_ID; while :; do :; done`
	for name, test := range map[string]struct {
		launcher  string
		signal    syscall.Signal
		isToGroup bool
	}{
		"job":                {"", syscall.SIGTERM, true},
		"lock":               {"", syscall.SIGTERM, false},
		"job, other session": {"setsid -w ", syscall.SIGTERM, true},
		"nested job":         {innerLock, syscall.SIGTERM, true},
		"nested job, SIGHUP": {innerLock, syscall.SIGHUP, true},
		"outer lock":         {innerLock, syscall.SIGTERM, false},
	} {
		t.Log(name)
		_, terminal := openPseudoTerminal(t)
		script := `LOCK_ID=$$ exec "$PEERLOG" lock outer --ttl 1h -- ` + test.launcher + `sh -c "$1"`
		// Unlike an ignored SIGHUP, as under nohup, a handled one is not inherited.
		hangups := make(chan os.Signal, 1)
		signal.Notify(hangups, syscall.SIGHUP)
		stdout := startSession(c, terminal, script, command)
		signal.Stop(hangups)
		var targetID int
		_, err := fmt.Fscanln(stdout, &targetID)
		require.NoError(t, err)
		if test.isToGroup {
			targetID = -targetID
		}
		require.NoError(t, syscall.Kill(targetID, test.signal))
		output, err := io.ReadAll(stdout)
		require.NoError(t, err)
		require.Equal(t, "cleaned\n", string(output))
		c.requireOutput("", "lease", "list")
	}
}

func TestSuspendedLockReturnsTheTerminalAndResumes(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	const lock = `"$PEERLOG" lock pager --ttl 1h -- sh -c "$1"`
	const command = `echo running; read -r answer; echo "answer: $answer"`
	const withJobControl = `set -m; ` + lock + `; echo suspended; fg >/dev/null; echo "exit code $?"`
	for script, expectedLines := range map[string][]string{
		withJobControl: {"suspended", "answer: yes", "exit code 0"},
		// No shell could resume this job, so the kernel must not suspend it.
		lock + `; echo "exit code $?"`: {"answer: yes", "exit code 0"},
	} {
		master, terminal := openPseudoTerminal(t)
		// The supervisor leaves the session just after it has started the command.
		const waitForSupervisor = `until [ "$(cut -d ' ' -f 6 /proc/$PPID/stat)" = $PPID ]; do sleep 0.01; done; `
		stdout := startSession(c, terminal, script, waitForSupervisor+command)
		requireLine(t, stdout, "running")
		writeInput(t, master, suspendCharacter+"yes\n")
		for _, expected := range expectedLines {
			requireLine(t, stdout, expected)
		}
	}
}

func TestWorkerOfAStoppedBackgroundJobEndsWithTheLease(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	master, terminal := openPseudoTerminal(t)
	const script = `set -m; "$PEERLOG" lock dock -- sh -c "$1" & read -r _; fg >/dev/null; echo "exit code $?"`
	// The read sends SIGTTIN to the job, which the worker has left.
	const command = `echo $(setsid sh -c 'trap "" TERM; echo $$; exec sleep 90 >&-' &); read -r _ </dev/tty`
	stdout := startSession(c, terminal, script, command)
	line, err := stdout.ReadString('\n')
	require.NoError(t, err)
	workerID, err := strconv.Atoi(strings.TrimSpace(line))
	require.NoError(t, err)
	c.run(0, "lock", "dock", "--wait", "1m", "--", "true")
	require.Eventually(t, func() bool { return syscall.Kill(workerID, 0) != nil }, 30*time.Second, 10*time.Millisecond)
	writeInput(t, master, "\n")
	requireLine(t, stdout, "exit code 1")
}

func TestLockCommandInheritsDescriptorsAndIgnoredSignals(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	const script = `trap '' HUP; "$PEERLOG" lock dock -- sh -c "$1" 3>&1 >/dev/null`
	requireLine(t, startSession(c, nil, script, `kill -HUP $$; echo running >&3`), "running")
}
