package disk

import (
	"crypto/rand"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	probeName = "probe"
	// probeBytes of random data are too many for a file system to keep in its cached metadata.
	probeBytes = 4096
)

// ProbeDirectory returns nil if the device of directory can write, sync and read a file. That tells a bad
// sector from an outage, which may affect only reads. Calls for one directory must not overlap.
func ProbeDirectory(fileSystem vfs.FS, directory string) (err error) {
	path, content := fileSystem.PathJoin(directory, probeName), make([]byte, probeBytes)
	_, _ = rand.Read(content) // it never fails
	if err := ReplaceFile(fileSystem, path, content); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fileSystem.Remove(path)) }()
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	evictCachedPages(file)
	_, err = io.ReadFull(file, content)
	return err
}
