package node

import (
	"cmp"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
)

// hasData reports whether the node has run before. Empty directories, such as mount points, are no data.
func (d *DataDirectory) hasData() (bool, error) {
	names, err := d.fs.List(d.path)
	switch {
	case slices.Contains(names, damagedName), slices.Contains(names, repairRequestName):
		return true, nil
	case slices.Contains(names, replicaName):
		return d.hasFiles(d.join(replicaName))
	default:
		return false, err
	}
}

// installReplica makes the complete replica at sourceName the directory's own. hasData must be false.
// No rename crosses a mount, so the source may have to become incomingName, whose copy each opening resumes.
func (d *DataDirectory) installReplica(sourceName string) error {
	if err := d.getParts().Forget(); err != nil {
		return err
	}
	if !d.exists(replicaName) {
		return d.renameSubdirectory(sourceName, replicaName)
	}
	if err := d.renameSubdirectory(sourceName, incomingName); err != nil {
		return err
	}
	return d.resumeInstall()
}

// resumeInstall finishes the copy of installReplica, if one has begun.
func (d *DataDirectory) resumeInstall() error {
	if _, err := d.fs.Stat(d.join(incomingName)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The previous process may have died before it synced the rename.
	if err := disk.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	if err := store.ReleaseReserve(d.fs, d.join(incomingName, stateName)); err != nil {
		return err
	}
	if err := d.copyTree(d.join(incomingName), d.join(replicaName)); err != nil {
		return err
	}
	return d.discard(incomingName)
}

// copyTree durably copies the file or directory source to target. It skips each file that target has already,
// so a repeated call never reverts one.
func (d *DataDirectory) copyTree(source, target string) error {
	info, err := d.fs.Stat(source)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return d.copyMissingFile(source, target)
	}
	names, err := d.fs.List(source)
	if err := cmp.Or(err, disk.CreateDirectory(d.fs, target)); err != nil {
		return err
	}
	for _, name := range names {
		if err := d.copyTree(d.fs.PathJoin(source, name), d.fs.PathJoin(target, name)); err != nil {
			return err
		}
	}
	return disk.SyncDirectory(d.fs, target) // the previous process may have died before it synced a skipped file's entry
}

func (d *DataDirectory) copyMissingFile(source, target string) error {
	if _, err := d.fs.Stat(target); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	input, err := d.fs.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	return disk.ReplaceFileWith(d.fs, target, func(file vfs.File) error {
		output := disk.NewBulkWriter(file)
		_, err := io.Copy(output, input)
		return cmp.Or(err, output.Flush())
	})
}
