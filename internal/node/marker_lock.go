package node

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/wal"
)

var errMarkerInUse = errors.New("another running node uses this file; give each node its own")

// lockMarker fails if marker_file cannot be opened, or if two nodes would overwrite each other's marker.
// A second process with this node's key is left to the transport, which reports it.
func (p *process) lockMarker() (unlock func(), err error) {
	marker, err := wal.OpenMarker(p.options.MarkerFS, p.config.MarkerFile)
	if err != nil {
		return nil, err
	}
	defer marker.Close()
	file, err := cmp.Or(p.options.MarkerFS, vfs.Default).Open(p.config.MarkerFile)
	if err != nil {
		return nil, err
	}
	if disk.TryLock(file) != nil {
		stored, _ := marker.Read()
		if stored.ClusterID != p.config.ClusterID || stored.Key != p.privateKey.GetFirstKey() {
			return nil, errors.Join(errMarkerInUse, file.Close())
		}
	}
	return func() {
		disk.Unlock(file)
		_ = file.Close() // read-only
	}, nil
}
