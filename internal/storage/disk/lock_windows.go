package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// TryLock does nothing, because Windows has no flock, and refuses to delete a lock file that is open.
func TryLock(vfs.File) error { return nil }

// Unlock undoes TryLock.
func Unlock(vfs.File) {}
