package disk

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Monitor is a file system that tracks its writes and syncs in progress, so that
// a hung disk is noticed whichever file it holds up.
type Monitor struct {
	vfs.FS

	mutex      sync.Mutex
	startTimes []time.Time // oldest first
	syncError  error
}

// TakeSyncError returns the first sync that has failed with EIO since the last call, or nil. The caller of that
// sync may have gone on without its file, but the device has failed for every other file too.
func (m *Monitor) TakeSyncError() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.syncError
	m.syncError = nil
	return err
}

func (m *Monitor) runSync(sync func() error) error {
	defer m.endOperation(m.beginOperation())
	err := sync()
	if errors.Is(err, syscall.EIO) {
		m.mutex.Lock()
		m.syncError = cmp.Or(m.syncError, err)
		m.mutex.Unlock()
	}
	return err
}

// GetBusyDuration returns the age of the oldest write or sync in progress, or 0.
func (m *Monitor) GetBusyDuration() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.startTimes) == 0 {
		return 0
	}
	return time.Since(m.startTimes[0])
}

func (m *Monitor) beginOperation() (startTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	startTime = time.Now()
	m.startTimes = append(m.startTimes, startTime)
	return startTime
}

func (m *Monitor) endOperation(startTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := slices.IndexFunc(m.startTimes, startTime.Equal)
	m.startTimes = slices.Delete(m.startTimes, index, index+1)
}

// Create implements vfs.FS.
func (m *Monitor) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.wrapFile(m.FS.Create(name, category))
}

// OpenReadWrite implements vfs.FS.
func (m *Monitor) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return m.wrapFile(m.FS.OpenReadWrite(name, category, options...))
}

// OpenDir implements vfs.FS.
func (m *Monitor) OpenDir(name string) (vfs.File, error) { return m.wrapFile(m.FS.OpenDir(name)) }

func (m *Monitor) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &monitoredFile{file: file, monitor: m}, nil
}

// monitoredFile does not embed vfs.File, so a method that the interface gains cannot bypass the monitor unnoticed.
type monitoredFile struct {
	file    vfs.File
	monitor *Monitor
}

func (f *monitoredFile) Write(data []byte) (int, error) {
	defer f.monitor.endOperation(f.monitor.beginOperation())
	return f.file.Write(data)
}

func (f *monitoredFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.monitor.endOperation(f.monitor.beginOperation())
	return f.file.WriteAt(data, offset)
}

func (f *monitoredFile) Sync() error { return f.monitor.runSync(f.file.Sync) }

func (f *monitoredFile) SyncData() error { return f.monitor.runSync(f.file.SyncData) }

// SyncTo waits for writeback or is an fdatasync. Either can consume the error that a later sync would report.
func (f *monitoredFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.monitor.runSync(func() (err error) {
		isFullSync, err = f.file.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f *monitoredFile) Preallocate(offset, length int64) error {
	return f.monitor.runSync(func() error { return f.file.Preallocate(offset, length) })
}

// The methods below change nothing on the disk.

func (f *monitoredFile) Read(data []byte) (int, error) { return f.file.Read(data) }

func (f *monitoredFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.file.ReadAt(data, offset)
}

func (f *monitoredFile) Prefetch(offset, length int64) error { return f.file.Prefetch(offset, length) }

func (f *monitoredFile) Stat() (vfs.FileInfo, error) { return f.file.Stat() }

func (f *monitoredFile) Fd() uintptr { return f.file.Fd() }

func (f *monitoredFile) Close() error { return f.file.Close() }

// Truncate implements Truncater if the wrapped file does. RemoveInSteps depends on it.
func (f *monitoredFile) Truncate(size int64) error {
	truncater, ok := f.file.(Truncater)
	if !ok {
		return errors.ErrUnsupported
	}
	defer f.monitor.endOperation(f.monitor.beginOperation())
	return truncater.Truncate(size)
}
