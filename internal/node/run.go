package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/recovery"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/parts"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	// shutdownTimeout leaves room within the promised 10 s for the process to exit.
	shutdownTimeout = 8 * time.Second
	// reopenDelay is the wait before storage that failed is opened again.
	reopenDelay = time.Second
)

// Options are the parts of a node's environment that a config file does not set.
type Options struct {
	// FS holds the data directory. The default is the operating system's.
	FS vfs.FS
	// MarkerFS holds the marker file. The default is the operating system's.
	MarkerFS vfs.FS
	// Network defaults to TCP, through dial_proxy if that is set.
	Network transport.Network
	// Logger defaults to slog.Default; RunFile logs to LogQueue at log_level.
	Logger *slog.Logger
	// NetworkChanges delivers new advertise_addresses when the local network changes.
	NetworkChanges <-chan []string
	// ConfirmsVoters is described at consensus.Config.ConfirmsVoters.
	ConfirmsVoters bool
	// SegmentBytes and TailBytes replace wal.Options.SegmentBytes and
	// consensus.Config.TailBytes, so that a test reaches compaction with little data.
	SegmentBytes int64
	TailBytes    int
	// ComparisonPassDuration replaces comparison.DefaultPassDuration, so that a test sees many passes.
	ComparisonPassDuration time.Duration
	// LogQueue is the destination of the logger that RunFile creates. The default queues for standard error.
	LogQueue *LogQueue
	// Overrides are the flags and variables that RunFile applies to the file.
	Overrides configfile.Overrides

	// isHTTPOptional is set with the default http_address, which only one node of a machine can have.
	isHTTPOptional bool
}

// process is what outlives the instances of one node.
type process struct {
	config     Config
	options    Options
	logger     *slog.Logger
	privateKey identity.PrivateKey
	disk       *disk.Monitor
	directory  *DataDirectory
	limits     share.Registry
	sockets    socketLimits
	// startLocation is data_dir, or its nearest ancestor, as the process found it. It is nil after the first opening.
	startLocation   *pinnedDirectory
	hasTriedOpening bool
	// hasOpenedStorage is set once the last instance has started, so a reopening may not show its failure again.
	hasOpenedStorage bool
	loggedRefusal    string // of beginRepair
	// populatedPaths are the replica's directories that have had files, until the node itself removes the replica.
	populatedPaths []string

	// successions is the record with which the current instance has started.
	successions recovery.Record
	roleRecord  roleRecord

	instance atomic.Pointer[instance] // nil while storage is being opened
	problem  atomic.Pointer[error]    // why instance is nil

	storageFailureCount atomic.Uint64
	// replacementBytes is the estimate with which checkReplacement last discarded the replica, or 0.
	replacementBytes int64
	// adoptedFloor passes the floor that peers have reported from an instance with a full log to the next one.
	adoptedFloor store.Floor
}

var errForeignMarkerDirectory = errors.New("the default directory of marker_file belongs to another user")

// storageError marks a failure that reopening the storage may heal.
type storageError struct{ error }

func (e storageError) Unwrap() error { return e.error }

// fatalError marks a failure during the opening of the storage that no reopening heals, such as a port in use.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

func isStorageError(err error) bool {
	return errors.As(err, new(storageError)) && !errors.As(err, new(fatalError))
}

// Run runs a node until ctx ends or it fails for good. After a storage failure it
// starts again from the disk, or from its peers if the disk is damaged. It
// returns within 10 s of the end of ctx, even if a disk or a peer is stuck.
func Run(ctx context.Context, config Config, options Options) error {
	finished := make(chan error, 1)
	go func() { finished <- runWithCurrentKey(ctx, config, options) }()
	select {
	case err := <-finished:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-finished:
		return err
	case <-time.After(shutdownTimeout):
		return fmt.Errorf("storage did not close within %s; no write was acknowledged without being synced", shutdownTimeout)
	}
}

func runProcess(ctx context.Context, config Config, options Options) (err error) {
	p := &process{disk: &disk.Monitor{FS: cmp.Or(options.FS, vfs.Default)}, config: config, options: options}
	p.logger, p.roleRecord = cmp.Or(options.Logger, slog.Default()), newRoleRecord(config.Role)
	if err := p.loadIdentity(); err != nil {
		return err
	}
	descriptorCount, err := getDescriptorLimit()
	if err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	p.sockets = computeSocketLimits(descriptorCount, config.getMemoryBytes())
	if config.EtcdAddress == "" {
		p.sockets = p.sockets.omitEtcd()
	}
	if queue := options.LogQueue; queue != nil {
		p.limits.Add(queue.getUsage().Name, queue.getUsage)
	}
	p.startLocation = findNearestDirectory(p.disk, config.DataDirectory)
	// A second process reports the locked directory, not the first one's ports.
	if err := p.openDirectory(); err != nil && !isStorageError(err) {
		return err
	}
	defer func() {
		if p.directory != nil {
			err = errors.Join(err, p.directory.Close())
		}
	}()
	// Opened here as well as by each instance, so that a wrong path is fatal instead of retried.
	p.checkMarkerSpace()
	unlockMarker, err := p.lockMarker()
	if err != nil {
		return fmt.Errorf("marker_file %s: %w", p.config.MarkerFile, err)
	}
	defer unlockMarker()
	p.setProblem(errors.New("node is opening its storage"))
	switch stopHTTP, err := p.startHTTP(); {
	case err == nil:
		defer stopHTTP()
	case options.isHTTPOptional:
		p.logger.Warn("serving no HTTP; give each node of this machine its own http_address", "error", err)
	default:
		return err
	}
	if p.directory != nil && p.directory.exists(damagedName) {
		p.logger.Warn("an earlier release has left a damaged replica, which this one does not use; "+
			"delete it once `peerlog log read` shows the events that you need", "path", p.directory.join(damagedName))
	}
	p.logger.Info("starting", "role", config.Role, "key", p.privateKey.Public(), "cluster_id", config.ClusterID)
	for {
		previous := *p.problem.Load()
		err := p.runInstance(ctx)
		if errors.Is(err, errNextStage) {
			if ctx.Err() != nil {
				return nil
			}
			continue
		}
		if !isStorageError(err) || ctx.Err() != nil {
			return err
		}
		p.handleStorageError(ctx, err, previous)
		p.reportStart()
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reopenDelay):
		}
		p.closeDirectory() // the path may lead to another disk by now, so each opening verifies and locks it
	}
}

func (p *process) setProblem(err error) { p.problem.Store(&err) }

func (p *process) loadIdentity() (err error) {
	config := &p.config
	if err := config.validate(); err != nil {
		return err
	}
	if p.privateKey, err = identity.LoadPrivateKey(config.KeyFile); err != nil {
		return err
	}
	if config.MarkerFile == "" {
		directory, err := createMarkerDirectory()
		if isMarkerDirectoryUnusable(err) { // no marker of this node can be in that directory
			p.keepMarkerInMemory(err)
		} else if err != nil {
			return fmt.Errorf("create the default directory of marker_file: %w", err)
		}
		config.MarkerFile = getDefaultMarkerPath(directory, config.ClusterID, p.privateKey.GetFirstKey())
	}
	return nil
}

// handleStorageError logs err unless it repeats previous, the failure of the instance before.
func (p *process) handleStorageError(ctx context.Context, err, previous error) {
	p.storageFailureCount.Add(1)
	isDamaged := errors.Is(err, wal.ErrCorrupt) || errors.Is(err, store.ErrCorrupt) || errors.Is(err, record.ErrCorrupt)
	switch {
	case isDamaged || errors.Is(err, errSnapshotFitsInPlace):
		err = p.beginRepair(ctx, err)
	case errors.Is(err, errReplacementFits):
		p.logger.Warn("discarding the data to copy it from peers", "reason", err)
		p.populatedPaths = nil
		err = errors.Join(err, p.directory.discard(replicaName))
	case previous.Error() != err.Error():
		p.logger.Error("storage failed; reopening it until it works", "error", err)
	}
	p.setProblem(err)
}

// openDirectory also makes the first release refuse the directory, before anything is stored that it would misread.
func (p *process) openDirectory() error {
	if err := p.lockDirectory(); err != nil {
		return err
	}
	if err := p.checkRollbackCanBeHeld(); err != nil {
		return err
	}
	if err := p.directory.RaiseFormatVersion(version.OldestPeer); err != nil {
		return storageError{err}
	}
	return nil
}

func (p *process) lockDirectory() (err error) {
	if p.directory != nil {
		return nil
	}
	if p.hasTriedOpening && !p.canCreateDirectory() {
		if p.directory, err = reopenDataDirectory(p.disk, &p.config, p.privateKey.GetFirstKey()); err != nil {
			return storageError{err}
		}
		return nil
	}
	p.hasTriedOpening = true
	if p.directory, err = createDataDirectory(p.disk, &p.config, p.privateKey.GetFirstKey()); err == nil {
		p.startLocation = nil
	}
	if disk.IsFull(err) || errors.Is(err, syscall.EIO) || errors.Is(err, parts.ErrUnavailable) {
		return storageError{err}
	}
	return err
}

// canCreateDirectory reports whether a first opening that failed is repeated on the same disk.
func (p *process) canCreateDirectory() bool {
	return p.startLocation != nil && disk.CheckAttached(p.disk, p.startLocation.path, p.startLocation.opened) == nil
}

func (p *process) closeDirectory() {
	if p.directory != nil {
		_ = p.directory.Close() // it wrote nothing that is not synced, and its disk has failed or is gone
		p.directory = nil
	}
}

func (p *process) runInstance(ctx context.Context) (err error) {
	p.hasOpenedStorage = false
	if err := p.lockDirectory(); err != nil {
		return err
	}
	if err := p.directory.resumeDeletion(); err != nil { // the next step may need its space
		return storageError{err}
	}
	if err := p.openDirectory(); err != nil {
		return err
	}
	if err := p.loadSuccessions(); err != nil {
		return err
	}
	if p.roleRecord, err = p.directory.loadRoleRecord(p.config.Role); err != nil {
		return storageError{err}
	}
	if err := p.checkReplicaPresent(); err != nil {
		return storageError{err}
	}
	if err := p.directory.checkUnreadableFile(*p.problem.Load()); err != nil {
		return storageError{err}
	}
	if err := p.convertPermit(); err != nil {
		return err
	}
	if !p.successions.IsSettled() {
		return p.runSuccessionStage(ctx)
	}
	running := &instance{process: p, roleRecord: p.roleRecord}
	var detachment error
	err = running.start(ctx)
	if err == nil {
		p.hasOpenedStorage = true
		p.instance.Store(running)
		p.reportStart()
		if err = running.supervise(ctx); err != nil {
			p.options.ConfirmsVoters = false // the operator's consent covers one start
		}
		if detachment = running.attachment.findDetachment(err); detachment != nil && running.consensus != nil {
			running.serveDetached(ctx, detachment)
			err = nil
		}
		if isStorageError(err) && cmp.Or(running.log.Err(), running.store.Err()) != nil {
			last := running.getReport()
			running.reportFailure = func() { running.fleet.ReportFailure(last, err) }
		}
		p.setProblem(cmp.Or(err, errors.New("node is shutting down")))
		p.instance.Store(nil)
	}
	closeErr := running.stop()
	if err == nil && closeErr == nil && detachment == nil {
		closeErr = running.raiseFormatVersion() // the store may have applied a cluster version after supervise ended
	}
	if detachment != nil {
		p.closeDirectory() // the files that are missing at its path are no damage
		if ctx.Err() != nil {
			return nil
		}
		return storageError{detachment}
	}
	if change, isChanged := errors.AsType[roleChange](err); isChanged {
		return p.changeRole(change.next)
	}
	err = p.advanceSuccession(err)
	if final := convertFinalError(err); final != nil {
		return final
	}
	return cmp.Or(err, closeErr)
}

func (p *process) getNetwork() transport.Network {
	if p.options.Network == nil {
		return p.config.getNetwork()
	}
	return p.options.Network
}

func (c *Config) getNetwork() transport.Network { return transport.NewProxyNetwork(c.DialProxy) }
