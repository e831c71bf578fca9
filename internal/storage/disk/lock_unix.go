//go:build unix

package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// TryLock locks an open file or directory, and fails only if another holder has the lock.
// It does nothing where flock is unsupported, as for a directory on NFS or a file in memory.
func TryLock(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return err
	}
	return nil
}

// Unlock undoes TryLock at once. Closing file does not, while a forked child still has its descriptor.
func Unlock(file vfs.File) {
	if file.Fd() != vfs.InvalidFd {
		_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // the last close releases it anyway
	}
}
