package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/state/kv"
)

// version3Interval limits the uploads that a leaf sends twice during an upgrade from version 3.
const version3Interval = time.Minute

// sendBatch returns the result of batch. A leaf does not know the version of the leader, and one of version 3 refuses
// an upload of version 4 as malformed.
func (u *Uploader) sendBatch(ctx context.Context, batch *queued.Batch) (queued.Result, error) {
	// No voter of version 3 can lead at cluster version 4, so such a refusal is then only the word of the upstream.
	allowsVersion3 := !u.config.Store.hasSeenVersion4()
	if !allowsVersion3 || time.Since(u.version3Time) >= version3Interval {
		result, err := u.sendBatchV4(ctx, batch)
		if !allowsVersion3 || !errors.Is(err, errUploadMalformed) {
			return result, err
		}
		u.version3Time = time.Now()
	}
	return u.sendBatchV3(ctx, batch)
}

var errUploadMalformed = errors.New("the upload of version 4 is refused")

func (u *Uploader) sendBatchV4(ctx context.Context, batch *queued.Batch) (queued.Result, error) {
	upload := queued.EncodeUploadV4(batch, u.config.LeafKey)
	encoded, err := u.config.Upload(ctx, upload)
	if protocol.GetCode(err) == protocol.CodeInvalidArgument {
		return queued.Result{}, fmt.Errorf("%w: %w", errUploadMalformed, err)
	}
	if err != nil {
		return queued.Result{}, err
	}
	signed, err := queued.VerifyResult(upload, encoded, u.config.GetCurrentClusterID())
	if err != nil {
		return queued.Result{}, err
	}
	if !u.config.IsVoter(signed.Leader) {
		return queued.Result{}, fmt.Errorf(
			"the result of an upload is signed by key %s, which is no known voter", signed.Leader.ShortString())
	}
	if signed.ClusterVersion >= version.V4 {
		u.config.Store.recordVersion4()
	}
	return queued.DecodeResult(signed.Result, len(batch.Writes))
}

// sendBatchV3 resolves the first writes of batch through a leader of version 3. That leader evaluates a request ID of
// any age, so the leaf withholds each write whose ID the cluster may have forgotten.
func (u *Uploader) sendBatchV3(ctx context.Context, batch *queued.Batch) (queued.Result, error) {
	leaf, now := u.config.LeafKey.Public(), time.Now()
	isTooOld := func(write queued.Write) bool { return kv.CheckQueuedAge(&write, leaf, now) != nil }
	isWithheld := isTooOld(batch.Writes[0])
	sent := batch.OmitLineages()
	count := slices.IndexFunc(batch.Writes, func(write queued.Write) bool { return isTooOld(write) != isWithheld })
	if count >= 0 {
		sent.Writes = sent.Writes[:count]
	}
	if isWithheld {
		// The mark repeats the outcome of an earlier upload. Otherwise it records an unknown one, as for any write of
		// another cluster.
		sent.Epoch.ClusterID, sent.Writes = identity.ClusterID{}, make([]queued.Write, len(sent.Writes))
	}
	encoded, err := u.config.Upload(ctx, queued.EncodeUpload(&sent, u.config.LeafKey))
	if err != nil {
		return queued.Result{}, err
	}
	result, err := queued.DecodeResult(encoded, len(sent.Writes))
	for index, refused := range result.Refusals {
		if isWithheld && refused.Code == protocol.CodeUnknownOutcome {
			tooOld := kv.CheckQueuedAge(&batch.Writes[refused.Index], leaf, now)
			result.Refusals[index].Refusal = queued.Refusal{Code: tooOld.Code, Message: tooOld.Message}
		}
	}
	return result, err
}

// hasSeenVersion4 reports whether a leader of the current cluster has stated that it has cluster version 4.
func (s *Store) hasSeenVersion4() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress.hasSeenVersion4
}

func (s *Store) recordVersion4() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.progress.hasSeenVersion4 {
		s.progress.hasSeenVersion4 = true
		_ = s.saveProgressLocked() // the next save repeats it
	}
}
