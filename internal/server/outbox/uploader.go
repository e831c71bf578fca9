package outbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/queued"
)

const (
	minBackoff = 100 * time.Millisecond
	maxBackoff = 10 * time.Second
	// offlinePollInterval is how often a leaf with pending writes looks for its upstream, which sends nothing.
	offlinePollInterval = 500 * time.Millisecond
	// progressInterval bounds the resolved writes that are uploaded again after a crash.
	progressInterval = 30 * time.Second
)

var errOffline = errors.New("the leaf is offline")

// UploadFunc takes one upload to the leader, and returns its encoded result.
type UploadFunc func(ctx context.Context, upload []byte) (result []byte, err error)

// UploaderConfig configures an Uploader.
type UploaderConfig struct {
	Store     *Store
	ClusterID identity.ClusterID
	LeafKey   identity.PrivateKey
	// GetName returns the leaf's member name, or "" while it has no member list. The leader then checks the name
	// under which each write was queued.
	GetName func() string
	// GetCurrentClusterID returns the ID of the last successor, or ClusterID.
	GetCurrentClusterID func() identity.ClusterID
	// IsVoter reports whether a key may sign a result.
	IsVoter func(identity.Key) bool
	// IsOnline is false while Upload has no peer. The uploader then neither reads nor sends anything.
	IsOnline func() bool
	Upload   UploadFunc
	Logger   *slog.Logger
}

// UploaderStatus is what an Uploader has seen since its start.
type UploaderStatus struct {
	AppliedCount, RefusedCount, FailedUploadCount uint64
	// Delay is the reason why the last upload left a write pending, or empty.
	Delay string
}

// Uploader sends one upload at a time. Only the outcome of a single write is final: after any failure of a whole
// upload, the same writes are sent again.
type Uploader struct {
	config UploaderConfig
	wake   chan struct{}
	// version3Time is when a leader of version 3 last refused an upload. Only UploadNext uses it.
	version3Time time.Time

	mutex  sync.Mutex
	status UploaderStatus
}

// NewUploader returns an uploader, which does nothing until Run.
func NewUploader(config UploaderConfig) *Uploader {
	return &Uploader{config: config, wake: make(chan struct{}, 1)}
}

// GetStatus may be called at any time.
func (u *Uploader) GetStatus() UploaderStatus {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.status
}

// Wake ends the current backoff.
func (u *Uploader) Wake() { syncutil.Notify(u.wake) }

// Run uploads until ctx ends.
func (u *Uploader) Run(ctx context.Context) {
	var progressDue <-chan time.Time // nil while the progress is saved
	backoff := minBackoff
	for ctx.Err() == nil {
		status, changed := u.config.Store.GetStatus()
		var retry <-chan time.Time
		if status.PendingCount > 0 || u.config.Store.needsSuccessionCheck() {
			resolvedCount, err := u.UploadNext(ctx)
			if resolvedCount > 0 && progressDue == nil {
				progressDue = time.After(progressInterval)
			}
			var delay time.Duration
			switch {
			case err == nil:
				backoff = minBackoff
			case errors.Is(err, errOffline):
				delay, backoff = offlinePollInterval, minBackoff
			default:
				delay, backoff = backoff/2+rand.N(backoff/2), min(2*backoff, maxBackoff)
			}
			retry, changed = time.After(delay), nil
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-retry:
		case <-u.wake:
		case <-progressDue:
			progressDue = nil
			if err := u.config.Store.SaveProgress(); err != nil {
				u.config.Logger.Warn("cannot save the progress of the outbox", "error", err)
			}
		}
	}
}

// UploadNext is one step of Run. It returns an error if the next write has to wait.
func (u *Uploader) UploadNext(ctx context.Context) (resolvedCount int, err error) {
	writes, result, err := u.exchangeUpload(ctx)
	if err == nil {
		for _, refused := range result.Refusals {
			writes[refused.Index].Refusal = refused.Refusal
		}
		err = u.config.Store.rejectUnverified(writes[:result.ResolvedCount], &result.Frontier)
	}
	if err == nil {
		// First, so that the status is complete when a flush sees the writes resolved.
		u.recordResult(writes[:result.ResolvedCount])
		u.config.Store.setLogIndex(result.LogIndex)
		err = u.config.Store.Resolve(writes[:result.ResolvedCount], result.HighestEpochNumber)
	}
	if err == nil && result.Delay != "" {
		err = errors.New(result.Delay)
	}
	u.recordDelay(err)
	return result.ResolvedCount, err
}

func (u *Uploader) exchangeUpload(ctx context.Context) (writes []queued.Entry, _ queued.Result, err error) {
	name := u.config.GetName()
	if !u.config.IsOnline() {
		return nil, queued.Result{}, errOffline
	}
	if u.GetStatus().Delay == errOffline.Error() { // this upload may wait for long at the upstream
		u.recordDelay(nil)
	}
	if u.config.Store.needsSuccessionCheck() {
		return nil, queued.Result{}, u.checkSuccession(ctx, name)
	}
	if missing := u.config.Store.findMissingRange(); missing != nil {
		return nil, queued.Result{}, u.checkMissingRange(ctx, name, missing)
	}
	if writes, err = u.config.Store.ReadUpload(); len(writes) == 0 {
		return nil, queued.Result{}, err
	}
	batch := queued.Batch{Epoch: writes[0].Epoch, FirstSequence: writes[0].FirstSequence}
	if name != "" && batch.Epoch.Outbox != name {
		return writes, rejectRenamed(batch.Epoch.Outbox, len(writes)), nil
	}
	for index := range writes {
		batch.Writes = append(batch.Writes, writes[index].Writes[0])
	}
	u.replaceFormerSignatures(&batch)
	if err := u.config.Store.recordUpload(batch.GetPosition(len(writes) - 1)); err != nil {
		return nil, queued.Result{}, err
	}
	result, err := u.sendBatch(ctx, &batch)
	if err != nil {
		return nil, queued.Result{}, err
	}
	return writes, result, nil
}

// replaceFormerSignatures signs again what the leaf itself has signed before a rotation of its key. The positions
// stay, so each still applies once.
func (u *Uploader) replaceFormerSignatures(batch *queued.Batch) {
	signer, formerKeys := queued.NewSigner(u.config.LeafKey), u.config.LeafKey.GetFormerKeys()
	for index := range batch.Writes {
		if slices.Contains(formerKeys, batch.Writes[index].Signer) {
			signer.Sign(new(batch.Slice(index, index+1)))
		}
	}
}

// rejectRenamed resolves the writes of another member's outbox, whose marks this leaf may not move.
func rejectRenamed(formerName string, writeCount int) queued.Result {
	refusal := newUnknownOutcome(fmt.Sprintf("the write was queued on a leaf named %q", formerName))
	result := queued.Result{ResolvedCount: writeCount}
	for index := range writeCount {
		result.Refusals = append(result.Refusals, queued.IndexedRefusal{Index: index, Refusal: refusal})
	}
	return result
}

func (u *Uploader) recordResult(resolved []queued.Entry) {
	rejected := slices.DeleteFunc(slices.Clone(resolved), func(write queued.Entry) bool { return !write.IsRejected() })
	if len(rejected) > 0 {
		u.config.Logger.Warn("queued writes are rejected; `peerlog outbox list` shows them",
			"count", len(rejected), "first_id", rejected[0].GetPosition(0), "error", rejected[0].Refusal.Message)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.status.AppliedCount += uint64(len(resolved) - len(rejected))
	u.status.RefusedCount += uint64(len(rejected))
}

func (u *Uploader) recordDelay(err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.status.Delay = ""
	if err != nil {
		u.status.Delay = err.Error()
	}
	if err != nil && !errors.Is(err, errOffline) {
		u.status.FailedUploadCount++
	}
}
