package disk

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteNewFile gives the file its name only once it is complete and durable. Where the file system
// allows it, the file has no name before that, so that a killed process leaves nothing behind.
func WriteNewFile(path string, write func(io.Writer) error) error {
	directory := filepath.Dir(path)
	file, link, err := createUnnamedFile(directory)
	if err != nil {
		if file, err = os.CreateTemp(directory, filepath.Base(path)+".*"+TemporarySuffix); err != nil {
			return err
		}
		defer os.Remove(file.Name())
	}
	err = write(file)
	if err == nil {
		err = file.Sync()
	}
	if err == nil && link != nil {
		err = link(path)
	}
	err = errors.Join(err, file.Close())
	if err == nil && link == nil {
		err = linkNewFile(file.Name(), path)
	}
	if err != nil {
		return err
	}
	return SyncDirectory(vfs.Default, directory)
}

// linkNewFile gives the file at oldPath the name newPath. Unlike a rename it fails if newPath exists,
// because another writer may have finished under that name since this one began.
func linkNewFile(oldPath, newPath string) error {
	if os.Link(oldPath, newPath) == nil {
		return nil
	}
	// Either newPath exists, or the file system has no hard links and an empty file must reserve the name.
	placeholder, err := os.OpenFile(newPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return &os.PathError{Op: "create", Path: newPath, Err: os.ErrExist}
	}
	if err != nil {
		return err
	}
	if err := cmp.Or(placeholder.Close(), os.Rename(oldPath, newPath)); err != nil {
		return errors.Join(err, os.Remove(newPath))
	}
	return nil
}
