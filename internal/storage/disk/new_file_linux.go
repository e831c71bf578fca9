package disk

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// createUnnamedFile returns a file in directory that vanishes at its close, unless link has given it a path.
// link fails if that path exists.
func createUnnamedFile(directory string) (file *os.File, link func(path string) error, err error) {
	file, err = os.OpenFile(directory, os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	descriptorPath := fmt.Sprint("/proc/self/fd/", file.Fd())
	if _, err := os.Stat(descriptorPath); err != nil { // /proc is not mounted
		file.Close()
		return nil, nil, err
	}
	link = func(path string) error {
		if err := unix.Linkat(unix.AT_FDCWD, descriptorPath, unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err != nil {
			return &os.PathError{Op: "create", Path: path, Err: err}
		}
		return nil
	}
	return file, link, nil
}
