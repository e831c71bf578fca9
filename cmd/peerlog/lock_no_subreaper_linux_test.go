package main

import (
	"bytes"
	"os/exec"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// runWithoutSubreaper runs command under a filter that keeps it from becoming a subreaper, as on macOS.
func runWithoutSubreaper(t *testing.T, command *exec.Cmd) (exitCode int, stderr string) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the system call
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_PRCTL, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: 16}, // its first argument
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.PR_SET_CHILD_SUBREAPER, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EINVAL)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	var output bytes.Buffer
	command.Stderr = &output
	filterErr := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread ends with this goroutine, and its filter with it
		_ = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
		_, _, errno := unix.Syscall(
			unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program)))
		if errno != 0 {
			filterErr <- errno
			return
		}
		_ = command.Run() // the exit code is the result
		filterErr <- nil
	}()
	if err := <-filterErr; err != nil {
		t.Skipf("seccomp is not available: %v", err)
	}
	return command.ProcessState.ExitCode(), output.String()
}

func TestLockRefusesACommandWhoseDaemonsItCannotTrack(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	exitCode, stderr := runWithoutSubreaper(t, c.newCommand(t.Context(), "lock", "dock", "--", "true"))
	require.Equal(t, exitUsage, exitCode, stderr)
	require.Contains(t, stderr, "pass --no-daemons")

	command := c.newCommand(t.Context(), "lock", "dock", "--no-daemons", "--", "sh", "-c", "exit 9")
	exitCode, stderr = runWithoutSubreaper(t, command)
	require.Equal(t, 9, exitCode, stderr)
}
