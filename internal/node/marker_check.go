package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func getDefaultMarkerPath(directory string, clusterID identity.ClusterID, firstKey identity.Key) string {
	return filepath.Join(directory, fmt.Sprintf("%s-%s.marker", clusterID, firstKey))
}

// IsBehindMarker reports whether the marker of the stopped node of config shows a committed entry after the end of log.
// On the disk alone, a last sector that has become zero equals one that was never written. It returns false if the
// node has no marker from this boot.
func IsBehindMarker(config *Config, log *wal.Log) bool {
	privateKey, err := identity.LoadPrivateKey(config.KeyFile)
	if err != nil {
		return false
	}
	path, firstKey := config.MarkerFile, privateKey.GetFirstKey()
	if path == "" {
		directory, err := createMarkerDirectory()
		if err != nil {
			return false
		}
		path = getDefaultMarkerPath(directory, config.ClusterID, firstKey)
	}
	if _, err := os.Stat(path); err != nil { // OpenMarker would create it
		return false
	}
	file, err := wal.OpenMarker(nil, path)
	if err != nil {
		return false
	}
	defer file.Close()
	marker, isPresent := file.Read()
	if !isPresent || marker.ClusterID != config.ClusterID || marker.Key != firstKey {
		return false
	}
	committedIndex := marker.LastIndex // a follower holds only committed entries
	if marker.Term != 0 {              // only a voter's marker has a term
		committedIndex = marker.Commit
	}
	lastIndex, _ := log.Last()
	return lastIndex < committedIndex
}
