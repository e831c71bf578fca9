package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

const markerDirectoryPrefix = "/dev/shm/peerlog-"

// listMarkerDirectories returns the results of createMarkerDirectory for all users.
func listMarkerDirectories() []string {
	paths, _ := filepath.Glob(markerDirectoryPrefix + "*") // the pattern is valid
	return paths
}

// createMarkerDirectory returns a private directory in memory. Its files survive
// a service restart, but no copy or rollback of a disk includes them.
func createMarkerDirectory() (string, error) {
	path := fmt.Sprint(markerDirectoryPrefix, os.Geteuid())
	return path, createPrivateDirectory(path, os.Geteuid())
}

// createPrivateDirectory returns errForeignMarkerDirectory if another user than userID created path first.
func createPrivateDirectory(path string, userID int) error {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if ownerID := int(info.Sys().(*syscall.Stat_t).Uid); ownerID != userID {
		return fmt.Errorf("%w: %s has the owner %d", errForeignMarkerDirectory, path, ownerID)
	}
	if !info.IsDir() || info.Mode().Perm()&0o077 != 0 {
		return fmt.Errorf("%s is not a directory with the mode 0700; remove it or set marker_file", path)
	}
	return nil
}
