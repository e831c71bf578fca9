package store

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// installWaitTimeout is how long an install may delay clients' reads, which then fail so that they can try
// another node. A leaf's install takes milliseconds, and one of millions of keys takes seconds.
const installWaitTimeout = 2 * time.Second

// runningInstall is an install that holds, or waits for, the exclusive lock.
type runningInstall struct {
	startTime time.Time
	done      chan struct{}
}

// Reader is the store for one client's request. While a snapshot is installed, its Get, Scan and CountKeys
// fail when the request's context ends, or with protocol.CodeUnavailable after installWaitTimeout.
type Reader struct {
	*Store
	ctx context.Context // nil waits without a limit
}

// WithContext returns the Reader for a request with ctx.
func (s *Store) WithContext(ctx context.Context) Reader { return Reader{Store: s, ctx: ctx} }

// IsInstalling reports whether reads wait for the install of a snapshot.
func (s *Store) IsInstalling() bool { return s.install.Load() != nil }

// announceInstall must precede the install's exclusive lock, and finish must follow its release.
func (s *Store) announceInstall() (finish func()) {
	running := &runningInstall{startTime: time.Now(), done: make(chan struct{})}
	s.install.Store(running)
	return func() {
		s.install.Store(nil)
		close(running.done)
	}
}

// WaitForInstall returns once the install in progress, if there is one, has ended.
func (s Reader) WaitForInstall() error {
	running := s.install.Load()
	if running == nil || s.ctx == nil {
		return nil
	}
	select {
	case <-running.done:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	case <-time.After(installWaitTimeout - time.Since(running.startTime)):
		return protocol.Errorf(protocol.CodeUnavailable, "node is not ready: it is installing a snapshot")
	}
}

// lockShared takes engineMutex for reading unless it returns an error.
func (s Reader) lockShared() error {
	if s.engineMutex.TryRLock() {
		return nil
	}
	if err := s.WaitForInstall(); err != nil {
		return err
	}
	s.engineMutex.RLock()
	return nil
}
