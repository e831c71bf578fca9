//go:build !linux

package disk

import (
	"errors"
	"os"
)

// createUnnamedFile needs O_TMPFILE, which only Linux has.
func createUnnamedFile(string) (file *os.File, link func(path string) error, err error) {
	return nil, nil, errors.ErrUnsupported
}
