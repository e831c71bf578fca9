package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/objectstore"
)

const (
	retryInterval = time.Second
	// shutdownTimeout is the time for the last uploads after the context of Run has ended.
	shutdownTimeout = 5 * time.Second
)

// Source is one node that can send the log.
type Source struct {
	Name      string
	FollowLog func(context.Context, backup.LogRequest, backup.LogReceiver) error
	// GapSources send the entries that this node lacks.
	GapSources []Source
}

// Config configures Run.
type Config struct {
	ClusterID identity.ClusterID
	// Prefixes, unless empty, limits the archive to their changes.
	Prefixes membership.Prefixes
	// Interval is the longest time that an entry waits for the upload of its segment, while the archiver keeps up.
	Interval time.Duration
	// StopsWhenCurrent makes Run return once the archive is current, or else at the first failure of the store or
	// of all sources.
	StopsWhenCurrent bool
	// ListSources returns the nodes to try, in order.
	ListSources func(context.Context) ([]Source, error)
	// ReportProgress, if set, is called at the start and after each segment.
	ReportProgress func(context.Context, protocol.ArchiveReport) error
	Logger         *slog.Logger
}

// archiver extends one archive.
type archiver struct {
	Config
	archive   *Archive
	archiveID string
	// durable is the header of the last segment that is known to be durable.
	durable header
}

// Run extends the archive until ctx ends, and returns the log index through which it is durable.
func (a *Archive) Run(ctx context.Context, config Config) (logIndex uint64, err error) {
	if config.Prefixes = membership.Prefixes(config.Prefixes.BuildIndex()); slices.Contains(config.Prefixes, "") {
		config.Prefixes = nil
	}
	writer := &archiver{Config: config, archive: a}
	last, err := writer.findLastHeader(ctx)
	if err == nil && last.through.raftIndex == 0 {
		err = a.checkHistory(ctx, config.ClusterID, nil) // it may have backups
	}
	if err == nil {
		writer.archiveID, err = a.loadOrCreateID(ctx)
	}
	if err == nil {
		writer.durable = last
		err = writer.reportProgress(ctx)
	}
	for err == nil {
		if err = writer.copyAfter(ctx, last); !errors.Is(err, fs.ErrExist) {
			break
		}
		config.Logger.Warn("another archiver, or an earlier attempt, has written the next segment; continuing after it")
		err = writer.retryOnStore(ctx, func() (err error) {
			last, err = writer.findLastHeader(ctx)
			return err
		})
	}
	if errors.Is(err, backup.ErrOtherHistory) {
		err = fmt.Errorf("%w; archive it to a new URL", err)
	}
	return writer.durable.through.logIndex, err
}

// loadOrCreateID refuses a server that ignores If-None-Match, on which two archivers would break the chain.
func (a *Archive) loadOrCreateID(ctx context.Context) (string, error) {
	for range 2 {
		if err := a.store.Create(ctx, idName, []byte(rand.Text())); errors.Is(err, fs.ErrExist) {
			id, err := objectstore.Read(ctx, a.store, idName)
			return string(id), err
		} else if err != nil {
			return "", err
		}
	}
	return "", errors.New("the object store has replaced an object despite If-None-Match; it needs conditional writes")
}

// errOtherOrigin marks an archive that this archiver must not extend.
var errOtherOrigin = errors.New("use another URL")

func (w *archiver) checkOrigin(stored *header) error {
	switch {
	case stored.clusterID != w.ClusterID:
		return newOtherClusterError(stored.clusterID, w.ClusterID)
	case !slices.Equal(stored.prefixes, w.Prefixes):
		return fmt.Errorf("the archive holds %s, not %s; %w",
			formatPrefixes(stored.prefixes), formatPrefixes(w.Prefixes), errOtherOrigin)
	default:
		return nil
	}
}

func formatPrefixes(prefixes membership.Prefixes) string {
	if len(prefixes) == 0 {
		return "the whole log"
	}
	return "the prefixes " + prefixes.FormatBriefly()
}

// findLastHeader returns the header of the last segment, or one at the zero position. If the last segments are lost,
// it returns an earlier one, so that the archiver copies them again.
func (w *archiver) findLastHeader(ctx context.Context) (header, error) {
	head, err := w.archive.readHead(ctx)
	if err == nil && head != nil {
		err = w.checkOrigin(head)
	}
	if err != nil {
		return header{}, err
	}
	var next *segment
	if head != nil { // it saves a listing, which may have millions of names
		next, err = w.archive.readSegment(ctx, head.after.raftIndex)
	}
	if head == nil || errors.Is(err, fs.ErrNotExist) {
		afterIndexes, listErr := w.archive.listSegments(ctx)
		if listErr != nil || len(afterIndexes) == 0 {
			return header{clusterID: w.ClusterID, prefixes: w.Prefixes}, listErr
		}
		next, err = w.archive.readSegment(ctx, afterIndexes[len(afterIndexes)-1])
	}
	for err == nil {
		last := next.header
		if next, err = w.archive.readSegment(ctx, last.through.raftIndex); errors.Is(err, fs.ErrNotExist) {
			return last, w.checkOrigin(&last)
		}
	}
	if errors.Is(err, errDamaged) {
		err = fmt.Errorf("%w; delete it, and the archiver copies what the cluster still has of it", err)
	}
	return header{}, err
}

// copyAfter receives the next segment while it uploads one.
func (w *archiver) copyAfter(ctx context.Context, last header) error {
	w.durable = last
	w.Logger.Info("archiving", "after_log_index", last.through.logIndex)
	uploadCtx, cancelUpload := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelUpload()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(shutdownTimeout, cancelUpload) })()
	uploads, uploadCtx := errgroup.WithContext(uploadCtx)
	segments := make(chan *segment)
	uploads.Go(func() error {
		for next := range segments {
			if err := w.upload(uploadCtx, next); err != nil {
				return err
			}
		}
		return nil
	})
	last.after = last.through
	receiver := &collector{
		interval: w.Interval, stopsWhenCurrent: w.StopsWhenCurrent, logger: w.Logger, open: segment{header: last},
		emit: func(full *segment) error {
			select {
			case segments <- full:
				return nil
			case <-uploadCtx.Done():
				return uploadCtx.Err()
			}
		},
	}
	receiveCtx, cancelReceive := context.WithCancel(ctx)
	defer cancelReceive()
	defer context.AfterFunc(uploadCtx, cancelReceive)()
	receiveErr := w.receive(receiveCtx, receiver)
	if errors.Is(receiveErr, errCurrent) || (ctx.Err() != nil && !w.StopsWhenCurrent) {
		receiveErr = nil
	}
	flushErr := receiver.flush()
	close(segments)
	return cmp.Or(uploads.Wait(), receiveErr, flushErr)
}

// receive passes the log to receiver, from one source after the other.
func (w *archiver) receive(ctx context.Context, receiver *collector) error {
	for {
		sources, failures := w.ListSources(ctx)
		receiver.hasProgress = false
		isDenied := false
		for _, source := range sources {
			err := followSource(ctx, source, receiver)
			if errors.Is(err, errCurrent) || errors.Is(err, backup.ErrOtherHistory) || ctx.Err() != nil {
				return err
			}
			isDenied = isDenied || protocol.GetCode(err) == protocol.CodePermissionDenied
			failures = errors.Join(failures, fmt.Errorf("%s: %w", source.Name, err))
			if err := receiver.flushIfDue(); err != nil {
				return err
			}
		}
		// One node that lags may not know the grant yet, but then another one sends the log.
		if !receiver.hasProgress && (isDenied || w.StopsWhenCurrent) {
			return failures
		}
		w.Logger.Warn("every source of the log has failed; trying again", "error", failures)
		if err := cmp.Or(receiver.flushIfDue(), syncutil.Sleep(ctx, retryInterval)); err != nil {
			return err
		}
	}
}

func (w *archiver) upload(ctx context.Context, next *segment) error {
	// The archive may have backups of another history. Before the founding index, two successors share their log.
	if next.after.raftIndex == 0 || next.after.raftIndex < next.foundingIndex {
		checkBackups := func() error { return w.archive.checkHistory(ctx, next.clusterID, newCatalogEntryAt(&next.header)) }
		if err := w.retryOnStore(ctx, checkBackups); err != nil {
			return err
		}
	}
	name, encoded := getSegmentName(next.after.raftIndex), next.encode()
	if err := w.writeObject(ctx, w.archive.store.Create, name, encoded); err != nil {
		return err
	}
	w.durable = next.header
	head := (&segment{header: next.header}).encode()
	if err := w.writeObject(ctx, w.archive.store.Replace, headName, head); err != nil {
		return err
	}
	return w.reportProgress(ctx)
}

// writeObject repeats write until the archive's ID is present before and after it. While the volume of a directory is
// unmounted, a write succeeds below the mount point, and would leave a gap in the archive.
func (w *archiver) writeObject(
	ctx context.Context, write func(context.Context, string, []byte) error, name string, content []byte,
) error {
	return w.retryOnStore(ctx, func() error {
		if err := w.checkID(ctx); err != nil {
			return err
		}
		if err := write(ctx, name, content); err != nil {
			return err
		}
		return w.checkID(ctx)
	})
}

func (w *archiver) checkID(ctx context.Context) error {
	id, err := objectstore.Read(ctx, w.archive.store, idName)
	if errors.Is(err, fs.ErrNotExist) || err == nil && string(id) != w.archiveID {
		return fmt.Errorf("the archive's object %q is missing or has changed; its volume may be unmounted", idName)
	}
	return err
}

// reportProgress fails only if the cluster refuses the report. After another failure the voters keep more of the log.
func (w *archiver) reportProgress(ctx context.Context) error {
	if w.ReportProgress == nil {
		return nil
	}
	err := w.ReportProgress(ctx, protocol.ArchiveReport{
		ArchiveID: w.archiveID, FoundingIndex: w.durable.foundingIndex, RaftIndex: w.durable.through.raftIndex,
	})
	if code := protocol.GetCode(err); code == protocol.CodeInvalidArgument || code == protocol.CodePermissionDenied {
		return err
	}
	if err != nil {
		w.Logger.Warn("cannot move the hold on the retention floor", "error", err)
	}
	return nil
}

// retryOnStore repeats operation while the store fails.
func (w *archiver) retryOnStore(ctx context.Context, operation func() error) error {
	for {
		err := operation()
		isFinal := errors.Is(err, fs.ErrExist) || errors.Is(err, errDamaged) || errors.Is(err, errOtherOrigin)
		if err == nil || isFinal || w.StopsWhenCurrent {
			return err
		}
		w.Logger.Error("the object store has failed; trying again", "error", err)
		if syncutil.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}
