package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// directoryStore keeps each object in a file that only its owner can read.
type directoryStore struct{ root string }

func (d directoryStore) getPath(name string) string {
	return filepath.Join(d.root, filepath.FromSlash(name))
}

func (d directoryStore) Create(ctx context.Context, name string, content []byte) error {
	return d.Upload(ctx, name, func(file io.Writer) error {
		_, err := file.Write(content)
		return err
	})
}

func (d directoryStore) Replace(ctx context.Context, name string, content []byte) error {
	temporaryName := name + "." + rand.Text() + disk.TemporarySuffix // another process may replace name too
	if err := d.Create(ctx, temporaryName, content); err != nil {
		return err
	}
	if err := os.Rename(d.getPath(temporaryName), d.getPath(name)); err != nil {
		return errors.Join(err, os.Remove(d.getPath(temporaryName)))
	}
	return disk.SyncDirectory(vfs.Default, filepath.Dir(d.getPath(name)))
}

func (d directoryStore) Upload(_ context.Context, name string, write func(io.Writer) error) error {
	if err := disk.CreateDirectory(vfs.Default, filepath.Dir(d.getPath(name))); err != nil {
		return err
	}
	return disk.WriteNewFile(d.getPath(name), write)
}

func (d directoryStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return os.Open(d.getPath(name))
}

func (d directoryStore) List(_ context.Context, directory string) ([]string, error) {
	names, err := vfs.Default.List(d.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}
