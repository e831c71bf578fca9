package client

import (
	"os"

	"golang.org/x/sys/windows"
)

// lockFileRange locks one byte beyond the content, because a lock of Windows also refuses reads and writes.
func lockFileRange(file *os.File, flags uint32) error {
	return windows.LockFileEx(windows.Handle(file.Fd()), flags, 0, 1, 0, &windows.Overlapped{OffsetHigh: 1})
}

// lockFile waits for an exclusive lock, which lasts until file is closed.
func lockFile(file *os.File) error { return lockFileRange(file, windows.LOCKFILE_EXCLUSIVE_LOCK) }

func tryLockFileShared(file *os.File) (isLocked bool) {
	return lockFileRange(file, windows.LOCKFILE_FAIL_IMMEDIATELY) == nil
}
