package faultfs

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

const (
	faultsName   = "faults.json"
	failSyncName = "fail-next-sync"

	// PollInterval is the longest delay before an FS sees SetFaults.
	PollInterval = 5 * time.Millisecond
)

// Faults are the lasting faults of a disk. The zero value is a healthy disk.
type Faults struct {
	// StallSyncs blocks file and directory syncs until it is switched off.
	StallSyncs bool `json:"stall_syncs"`
	// StallWrites blocks every modification as well. Reads never block.
	StallWrites bool `json:"stall_writes"`
	// SyncDelay is added to each sync.
	SyncDelay time.Duration `json:"sync_delay"`
	// IsFull fails every write and creation with ENOSPC, and reports no free space.
	IsFull bool `json:"is_full"`
}

// SetFaults replaces the faults of a disk, from any process. They last across restarts.
func SetFaults(options Options, faults Faults) error {
	content, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	return options.applyDefaults().writeControlFile(faultsName, content)
}

// FailNextSync makes the next sync of a file with unsynced data fail with EIO and
// lose that data. Later syncs succeed. Any process may call it.
func FailNextSync(options Options) error {
	return options.applyDefaults().writeControlFile(failSyncName, nil)
}

// IsSyncFailurePending reports whether no sync has failed since FailNextSync.
func IsSyncFailurePending(options Options) bool {
	options = options.applyDefaults()
	return exists(options.FS, options.FS.PathJoin(options.StateDirectory, failSyncName))
}

func (o Options) writeControlFile(name string, content []byte) error {
	if err := o.FS.MkdirAll(o.StateDirectory, 0o700); err != nil {
		return fmt.Errorf("faultfs: %w", err)
	}
	return replaceStateFile(o.FS, o.FS.PathJoin(o.StateDirectory, name), content)
}

// replaceStateFile is atomic across a process kill. The state directory needs no
// sync, because the machine's power stays on.
func replaceStateFile(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path+disk.TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("faultfs: %w", err)
	}
	_, err = file.WriteAt(content, 0)
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("faultfs: %w", err)
	}
	return fileSystem.Rename(path+disk.TemporarySuffix, path)
}

// control caches the faults file.
type control struct {
	mutex    sync.Mutex
	faults   Faults
	readTime time.Time
}

// SetFaults is the function SetFaults with immediate effect on f.
func (f *FS) SetFaults(faults Faults) error {
	f.control.mutex.Lock()
	defer f.control.mutex.Unlock()
	f.control.readTime = time.Time{}
	return SetFaults(f.options, faults)
}

// FailNextSync is the function FailNextSync for f.
func (f *FS) FailNextSync() error { return FailNextSync(f.options) }

func (f *FS) getFaults() Faults {
	c := &f.control
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.readTime) >= PollInterval {
		c.readTime = time.Now()
		var faults Faults
		content, err := disk.ReadFile(f.FS, f.PathJoin(f.options.StateDirectory, faultsName))
		if errors.Is(err, fs.ErrNotExist) || (err == nil && json.Unmarshal(content, &faults) == nil) {
			c.faults = faults
		}
	}
	return c.faults
}

func (f *FS) takeSyncFailure() bool {
	return f.FS.Remove(f.PathJoin(f.options.StateDirectory, failSyncName)) == nil
}

func (f *FS) injectFaults(operation Operation, path string) error {
	if hook := f.options.BeforeOperation; hook != nil {
		if err := hook(operation, path); err != nil {
			return err
		}
	}
	isSync := operation == OperationSync || operation == OperationSyncDirectory
	faults := f.getFaults()
	for ; (faults.StallWrites || (isSync && faults.StallSyncs)) && !f.isPoweredOff.Load(); faults = f.getFaults() {
		time.Sleep(PollInterval)
	}
	if isSync {
		time.Sleep(faults.SyncDelay)
	}
	if faults.IsFull && (operation == OperationCreate || operation == OperationWrite) {
		return syscall.ENOSPC
	}
	return nil
}
