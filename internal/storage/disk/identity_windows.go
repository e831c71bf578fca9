package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// isSameFile is always true, because Windows refuses to delete or rename a directory with open files.
func isSameFile(_, _ vfs.FileInfo) bool { return true }

// HasSameInode is always true, like isSameFile.
func HasSameInode(_, _ vfs.FileInfo) bool { return true }

// HasOtherLinks is always false, because the result of Stat has no link count on Windows.
func HasOtherLinks(vfs.FileInfo) bool { return false }
