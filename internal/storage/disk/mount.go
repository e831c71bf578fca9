package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// IsMountPoint reports whether path is a directory on another mount than its parent.
// Such a directory cannot be renamed or removed, and no rename moves a file out of it.
func IsMountPoint(fileSystem vfs.FS, path string) bool {
	info, err := fileSystem.Stat(path)
	if err != nil || !info.IsDir() {
		return false
	}
	parent, err := fileSystem.Stat(fileSystem.PathDir(path))
	return err == nil && info.DeviceID() != parent.DeviceID() || isMountRoot(path, info)
}
