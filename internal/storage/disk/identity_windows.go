package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// isSameFile is always true, because Windows refuses to delete or rename a directory with open files.
func isSameFile(_, _ vfs.FileInfo) bool { return true }
