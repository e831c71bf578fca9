package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// processFenceFormat is the end of the name of a processFenceFile, with the fence's ID.
const processFenceFormat = ".writer-%x"

// The size of a processFenceFile is its state.
const (
	// processStartingBytes means that the process may not have its lock yet, and has sent no write.
	processStartingBytes = iota
	// processWritingBytes means that the process has ended without Close, unless the file is locked.
	processWritingBytes
	// processEndedBytes means that it had ended by the time of the file's last change.
	processEndedBytes
)

// processFenceFile stands for a process that may have a write in flight. It exists and is locked from before the first
// write until Close. So a file with no lock is that of a killed process, whose fence the next one raises to
// protocol.FinalFenceEpoch.
type processFenceFile struct {
	path   string
	create sync.Once
	file   *os.File // nil before the first write, or if the directory cannot be used
}

// prepareWrite ignores an error: a command must work with a read-only directory, and fenceFiles.save reports it if an
// outcome is unknown.
func (p *processFenceFile) prepareWrite() {
	p.create.Do(func() {
		file, err := os.OpenFile(p.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
		if err != nil {
			return
		}
		p.file = file
		if lockFile(file) == nil && file.Truncate(processWritingBytes) == nil {
			_ = errors.Join(file.Sync(), configfile.SyncDirectory(filepath.Dir(p.path)))
		}
	})
}

// close follows the last write. It keeps the file unless the fences of the abandoned writes are saved.
func (p *processFenceFile) close(isSaved bool) {
	p.create.Do(func() {})
	if p.file == nil {
		return
	}
	if isSaved {
		_ = p.file.Truncate(processStartingBytes) // Windows removes no open file
		defer os.Remove(p.path)
	}
	_ = p.file.Close() // after any error here, the file only costs the next process one commit
	p.file = nil
}

// readProcessFence reports whether suffix names the processFenceFile of a killed process whose writes may still apply.
func readProcessFence(cachePath, suffix string) (fence protocol.Fence, isKilled bool) {
	fence.Epoch = protocol.FinalFenceEpoch
	if _, err := fmt.Sscanf(suffix, processFenceFormat, &fence.ID); err != nil {
		return fence, false
	}
	path := cachePath + suffix
	if isFileLocked(path) {
		return fence, false
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return fence, false
	case info.Size() == processWritingBytes:
		// A process that has taken its lock since the first test has this size too.
		if isFileLocked(path) {
			return fence, false
		}
		_ = os.Truncate(path, processEndedBytes) // otherwise it stays until its fence is raised
		return fence, true
	case time.Since(info.ModTime()) > protocol.FenceRetention:
		_ = os.Remove(path)
		return fence, false
	default:
		return fence, info.Size() != processStartingBytes
	}
}

// isFileLocked reports true for a file that cannot be opened, so that no live process is taken for a killed one.
func isFileLocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return true
	}
	defer file.Close()
	return !tryLockFileShared(file)
}
