//go:build unix

package client

import (
	"os"

	"golang.org/x/sys/unix"
)

// lockFile waits for an exclusive lock, which lasts until file is closed.
func lockFile(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) }

func tryLockFileShared(file *os.File) (isLocked bool) {
	return unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil
}
