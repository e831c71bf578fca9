package node

import (
	"cmp"
	"errors"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// isMarkerDirectoryUnusable reports whether err says that no marker can be created in the default directory.
func isMarkerDirectoryUnusable(err error) bool {
	return errors.Is(err, errForeignMarkerDirectory) || errors.Is(err, syscall.EROFS) || disk.IsFull(err)
}

// keepMarkerInMemory needs the file system to have no marker of this node. One that is no longer updated
// could later verify an old copy of the disk.
func (p *process) keepMarkerInMemory(cause error) {
	p.logger.Warn("keeping no marker, so each restart is treated as a reboot; "+
		"make the directory writable for this user, or set marker_file", "error", cause)
	p.options.MarkerFS = vfs.NewMem()
}

// checkMarkerSpace precedes each opening of the marker. Another program may fill its file system at any time.
func (p *process) checkMarkerSpace() {
	fileSystem := cmp.Or(p.options.MarkerFS, vfs.Default)
	if info, err := fileSystem.Stat(p.config.MarkerFile); err == nil && info.Size() > 0 {
		return // it is overwritten in place
	}
	if err := disk.ProbeDirectory(fileSystem, filepath.Dir(p.config.MarkerFile)); isMarkerDirectoryUnusable(err) {
		p.keepMarkerInMemory(err)
	}
}
