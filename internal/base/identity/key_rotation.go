package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/delvane/peerlog/internal/base/configfile"
)

// A rotation keeps the current key file and the next one side by side until the cluster has confirmed the next key.
// One rename then ends it, so at every instant the device holds the key that the member list has.

// maxFormerKeys bounds a key file. The first key always remains.
const maxFormerKeys = 16

// GetFormerKeys returns the keys that rotations have replaced by k, the first one first.
func (k PrivateKey) GetFormerKeys() []Key { return k.formerKeys }

// GetFirstKey returns the key from before any rotation. It names the files of a node, which so need no change.
func (k PrivateKey) GetFirstKey() Key {
	if len(k.formerKeys) > 0 {
		return k.formerKeys[0]
	}
	return k.Public()
}

// KeyRotation replaces the key in one file.
type KeyRotation struct {
	Current, Next  PrivateKey
	path, nextPath string
}

// BeginKeyRotation returns the unfinished rotation of the key file at path, or else stores a new next key.
func BeginKeyRotation(path string) (*KeyRotation, error) {
	rotation, err := loadKeyRotation(path)
	if rotation == nil || !errors.Is(err, fs.ErrNotExist) {
		return rotation, err
	}
	next := GeneratePrivateKey()
	next.formerKeys = append(slices.Clone(rotation.Current.formerKeys), rotation.Current.Public())
	if len(next.formerKeys) > maxFormerKeys {
		next.formerKeys = slices.Delete(next.formerKeys, 1, 2)
	}
	next.rotationProof = rotation.Current.signRotation(next.Public())
	rotation.Next, err = loadOrCreateKey(rotation.nextPath, next, rotation.path)
	return rotation, err
}

// FindKeyRotation returns the unfinished rotation of the key file at path, or nil.
func FindKeyRotation(path string) (*KeyRotation, error) {
	rotation, err := loadKeyRotation(path)
	switch {
	case err == nil:
		return rotation, nil
	case rotation != nil && errors.Is(err, fs.ErrNotExist):
		return nil, nil
	default:
		return nil, err
	}
}

// loadKeyRotation returns a rotation with the error if only the next key is unreadable.
func loadKeyRotation(path string) (*KeyRotation, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	current, err := LoadPrivateKey(path)
	if err != nil {
		return nil, err
	}
	// The name has the current key, so that a late Commit cannot install the next key of a later rotation.
	rotation := &KeyRotation{Current: current, path: path, nextPath: path + ".after-" + current.Public().ShortString()}
	rotation.Next, err = LoadPrivateKey(rotation.nextPath)
	return rotation, err
}

// Commit replaces the current key by the next. Several processes may call it.
func (r *KeyRotation) Commit() error {
	stored, err := LoadPrivateKey(r.path)
	if err == nil && stored.Public() == r.Current.Public() {
		if err = os.Rename(r.nextPath, r.path); err == nil || errors.Is(err, fs.ErrNotExist) {
			stored, err = LoadPrivateKey(r.path)
		}
	}
	if err != nil {
		return err
	}
	if next := r.Next.Public(); stored.Public() != next && !slices.Contains(stored.formerKeys, next) {
		return fmt.Errorf("key file %s holds %s, expected the member's new key %s from %s",
			r.path, stored.Public().ShortString(), next.ShortString(), r.nextPath)
	}
	return configfile.SyncDirectory(filepath.Dir(r.path))
}

// LoadOrGeneratePrivateKey returns the key at path, which it first creates if there is none.
func LoadOrGeneratePrivateKey(path string) (PrivateKey, error) {
	return loadOrCreateKey(path, GeneratePrivateKey(), "")
}

// loadOrCreateKey stores candidate unless path exists. The file gets the owner and mode of modelPath, if that is set.
func loadOrCreateKey(path string, candidate PrivateKey, modelPath string) (PrivateKey, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		content, err := candidate.encode()
		if err == nil {
			err = configfile.CreatePrivate(path, content, modelPath)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return PrivateKey{}, err
		}
	}
	return LoadPrivateKey(path)
}
