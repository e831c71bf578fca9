package client

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/delvane/peerlog/internal/base/configfile"
)

const (
	// sharedFenceSuffix ends the name of a sharedFenceFile.
	sharedFenceSuffix = ".fence"
	// mirrorSuffix ends that file if it only makes the commands of version 2 exclude the writes of a linked fence. They
	// ignore the white space. This version does not raise such an epoch, which would refuse the writes of live commands.
	mirrorSuffix = "\n\n"
)

// sharedFenceFile is the path of the file with the epoch of the fence that all commands of protocol version 2 share.
//
// Those commands take no lock, and rename a new file to that path at any time. So this version reads and changes the
// file through one descriptor. A rename or a removal could drop a fence that such a command has saved since the read.
type sharedFenceFile string

// parseSharedEpoch returns 0 if content has no epoch.
func parseSharedEpoch(content []byte) (epoch uint64, isMirror bool) {
	epoch, _ = strconv.ParseUint(strings.TrimSpace(string(content)), 10, 63)
	return epoch, strings.HasSuffix(string(content), mirrorSuffix)
}

// readEpoch returns 0 if the file is missing or unreadable.
func (path sharedFenceFile) readEpoch() (epoch uint64, isMirror bool) {
	content, _ := os.ReadFile(string(path))
	return parseSharedEpoch(content)
}

// markRecorded keeps later commands of this version from raising the shared fence, unless its epoch has changed.
// It only appends, so it cannot undo a concurrent raiseEpoch.
func (path sharedFenceFile) markRecorded(epoch uint64) error {
	file, err := os.OpenFile(string(path), os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if current, isMirror := parseSharedEpoch(content); err == nil && current == epoch && !isMirror {
		_, err = file.WriteString(mirrorSuffix)
	}
	return errors.Join(err, file.Close())
}

// raiseEpoch makes the next command of version 2 send at least epoch. A concurrent call can lower it again.
func (path sharedFenceFile) raiseEpoch(epoch uint64) error {
	// The content has a fixed length, so that the shorter of two concurrent writes leaves no digit of the other.
	formatContent := func(current uint64, isMirror bool) []byte {
		raised := max(current, epoch)
		if current != 0 && !isMirror { // a command of version 2 has an abandoned write too
			return fmt.Appendf(nil, "%20d\n", raised)
		}
		return fmt.Appendf(nil, "%19d%s", raised, mirrorSuffix)
	}
	file, err := os.OpenFile(string(path), os.O_RDWR|os.O_CREATE, 0o644)
	if errors.Is(err, fs.ErrPermission) { // a command of another user has created it
		return configfile.Replace(string(path), formatContent(path.readEpoch()), 0o644)
	}
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err == nil {
		content = formatContent(parseSharedEpoch(content))
		_, err = file.WriteAt(content, 0)
		err = errors.Join(err, file.Truncate(int64(len(content))), file.Sync())
	}
	return errors.Join(err, file.Close(), configfile.SyncDirectory(filepath.Dir(string(path))))
}
