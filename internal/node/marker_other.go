//go:build !linux

package node

import (
	"os"
	"path/filepath"
)

// createMarkerDirectory returns a private directory that backups leave out.
func createMarkerDirectory() (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	path := filepath.Join(cache, "peerlog")
	return path, os.MkdirAll(path, 0o700)
}

// listMarkerDirectories returns the directory of the current user, because those of the others are unknown.
func listMarkerDirectories() []string {
	if path, err := createMarkerDirectory(); err == nil {
		return []string{path}
	}
	return nil
}
