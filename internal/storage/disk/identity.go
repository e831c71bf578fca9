package disk

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDetached reports that a path no longer names the file that this process opened.
// Writes and syncs of such a file succeed, but no later process would find their data.
var ErrDetached = errors.New("was deleted or replaced while the node was running")

// CheckAttached returns ErrDetached unless path still names the file or directory that opened describes.
func CheckAttached(fileSystem vfs.FS, path string, opened vfs.FileInfo) error {
	current, err := fileSystem.Stat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("%s %w", path, ErrDetached)
	case err != nil:
		return err
	case !isSameFile(opened, current):
		return fmt.Errorf("%s %w", path, ErrDetached)
	default:
		return nil
	}
}
