package node

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// createMarkerDirectory returns a private directory in memory. Its files survive
// a service restart, but no copy or rollback of a disk includes them.
func createMarkerDirectory() (string, error) {
	path := fmt.Sprintf("/dev/shm/peerlog-%d", os.Geteuid())
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return "", err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return "", err
	}
	if !info.IsDir() || info.Mode().Perm()&0o077 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return "", fmt.Errorf("%s is not a private directory of user %d", path, os.Geteuid())
	}
	return path, nil
}
