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

// hasLatestToken reports whether the path holds the volume that the node used last, or a copy since its last opening.
func (s *volumeStatus) hasLatestToken() bool {
	return slices.ContainsFunc(s.volumeTokens.tokens, func(token string) bool {
		return slices.Contains(s.recordedTokens.tokens, token)
	})
}

// renewToken syncs both new files before it deletes an old one, so hasLatestToken stays true after a power loss.
func (d *DataDirectory) renewToken(status *volumeStatus) error {
	token := rand.Text()
	for _, files := range []tokenFiles{status.volumeTokens, status.recordedTokens} {
		if err := disk.ReplaceFile(d.fs, d.fs.PathJoin(files.directory, files.prefix+token), nil); err != nil {
			return err
		}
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
