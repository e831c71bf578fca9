package configfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// CreatePrivate durably creates the whole file at path or none, and fails with fs.ErrExist if there is one.
// The file has the owner and the mode of modelPath, or, if that is empty, only the caller can read it.
func CreatePrivate(path string, content []byte, modelPath string) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	_, err = file.Write(content)
	if modelPath != "" {
		model, statErr := os.Stat(modelPath)
		if err = errors.Join(err, statErr); err == nil {
			err = errors.Join(copyOwner(file, modelPath), file.Chmod(model.Mode().Perm()))
		}
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Link(file.Name(), path) // a rename would replace the file of a concurrent caller
	}
	if err = errors.Join(err, os.Remove(file.Name())); err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return SyncDirectory(filepath.Dir(path))
}
