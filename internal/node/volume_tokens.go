package node

import (
	"crypto/rand"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// Each volume that a node has used at a path has the same label, and so does each copy. A random token identifies
// the latest one. It ends the name of an empty file on the volume and of one in the data directory,
// and each opening of the replica renews it.
const tokenRecordPrefix = "token-"

// formerTokenPrefix replaces tokenRecordPrefix while another volume is at the path, until the node is ready on it.
const formerTokenPrefix = "former-token-"

// tokenFiles lists the tokens in one directory. An interrupted renewal leaves several.
type tokenFiles struct {
	directory, prefix string
	tokens            []string
}

func findTokenFiles(directory, prefix string, names []string) tokenFiles {
	files := tokenFiles{directory: directory, prefix: prefix}
	for _, name := range names {
		if token, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix {
			files.tokens = append(files.tokens, token)
		}
	}
	return files
}

func (f tokenFiles) intersects(other tokenFiles) bool {
	return slices.ContainsFunc(f.tokens, func(token string) bool { return slices.Contains(other.tokens, token) })
}

// hasLatestToken reports whether the path holds the volume that the node used last, or a copy since its last opening.
func (s *volumeStatus) hasLatestToken() bool { return s.volumeTokens.intersects(s.recordedTokens) }

// hasFormerToken reports whether the path holds a volume on whose substitutes the node has never been ready.
func (s *volumeStatus) hasFormerToken() bool { return s.volumeTokens.intersects(s.formerTokens) }

// isOutdated reports whether the node has run on a later version of the volume.
func (s *volumeStatus) isOutdated() bool {
	hasRecord := len(s.recordedTokens.tokens)+len(s.formerTokens.tokens) > 0
	return hasRecord && len(s.volumeTokens.tokens) > 0 && !s.hasLatestToken() && !s.hasFormerToken()
}

// retireTokens removes the recorded tokens. They become former ones, unless they are those of a substitute.
func (d *DataDirectory) retireTokens(status *volumeStatus) error {
	if len(status.formerTokens.tokens) == 0 && !d.isRepairing() {
		for _, token := range status.recordedTokens.tokens {
			err := disk.ReplaceFile(d.fs, d.join(status.formerTokens.prefix+token), nil)
			if err != nil && !disk.IsFull(err) {
				return err
			}
		}
	}
	if err := d.removeTokens(status.recordedTokens); err != nil {
		return err
	}
	status.recordedTokens.tokens = nil
	return nil
}

// removeFormerTokens runs when the node is ready, which outdates the volumes that it used before.
func (d *DataDirectory) removeFormerTokens() error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	return d.removeTokens(findTokenFiles(d.path, formerTokenPrefix, names))
}

// renewToken syncs both new files before it deletes an old one, so hasLatestToken stays true after a power loss.
func (d *DataDirectory) renewToken(status *volumeStatus) error {
	token := rand.Text()
	for _, files := range []tokenFiles{status.volumeTokens, status.recordedTokens} {
		if err := disk.ReplaceFile(d.fs, d.fs.PathJoin(files.directory, files.prefix+token), nil); err != nil {
			return err
		}
	}
	if status.hasFormerToken() { // the volume has returned
		return d.removeTokens(status.recordedTokens, status.formerTokens, status.volumeTokens)
	}
	return d.removeTokens(status.recordedTokens, status.volumeTokens)
}

func (d *DataDirectory) removeTokens(lists ...tokenFiles) error {
	for _, files := range lists {
		if len(files.tokens) == 0 {
			continue
		}
		for _, token := range files.tokens {
			if err := d.fs.Remove(d.fs.PathJoin(files.directory, files.prefix+token)); err != nil {
				return err
			}
		}
		if err := disk.SyncDirectory(d.fs, files.directory); err != nil {
			return err
		}
	}
	return nil
}
