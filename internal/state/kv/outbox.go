package kv

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/format/record"
)

// maxUploadWork ends an upload early, about 1.5 ms into its evaluation, so that other writes pass.
const maxUploadWork = 100_000

// Upload is a KindUploadOutbox request whose signatures are checked.
type Upload struct {
	leaf  identity.Key
	batch queued.Batch
	// isOfAnotherCluster is legal if that cluster's backup has founded this one.
	isOfAnotherCluster bool
	writes             []uploadedWrite // parallel to batch.Writes
}

type uploadedWrite struct {
	Write
	isAuthentic bool
	// hasLineage is that of the write as uploaded, before cluster version 3 omits it.
	hasLineage bool
	fences     []protocol.Fence // of the signer
	// refusal, if not nil, is final whatever the state is.
	refusal error
}

// PrepareUpload does all the work of an upload that needs no evaluator. Any goroutine may call it. state may be nil.
func PrepareUpload(encoded []byte, clusterID identity.ClusterID, maxRequestBytes int, state State) (*Upload, error) {
	leaf, batch, err := queued.DecodeUpload(encoded)
	if err != nil {
		return nil, err
	}
	upload := &Upload{
		leaf: leaf, batch: batch, isOfAnotherCluster: batch.Epoch.ClusterID != clusterID,
		writes: make([]uploadedWrite, len(batch.Writes)),
	}
	for index, isAuthentic := range batch.Verify() {
		write := &upload.writes[index]
		write.isAuthentic, write.fences = isAuthentic, batch.Writes[index].VerifyFences()
		write.refusal = write.prepare(&batch.Writes[index], maxRequestBytes, state)
	}
	return upload, nil
}

func (w *uploadedWrite) prepare(source *queued.Write, maxRequestBytes int, state State) (err error) {
	if !w.isAuthentic {
		return protocol.Errorf(protocol.CodePermissionDenied, "key %s has not signed the queued write", source.Signer)
	}
	if w.Request, err = source.DecodeRequest(); err != nil {
		return err
	}
	if err := Validate(w.Request, maxRequestBytes); err != nil {
		return err
	}
	w.queuedUnixMillis, w.hasLineage = source.QueuedUnixMillis, source.HasLineage
	if source.RequestName != "" {
		w.PayloadHash = HashPayload(w.Request)
	}
	if state != nil {
		w.Preread(state)
	}
	return nil
}

// outboxCache has the 'y' key of each outbox that has uploaded during this leadership, by its name. Reading one from
// the store would decompress a block for each upload.
type outboxCache map[string][]byte

func makeOutboxKey(tag byte, name string) []byte { return append([]byte{tag}, name...) }

// evaluateUpload evaluates each write above the mark, in order, until one has to wait.
func (e *Evaluator) evaluateUpload(upload *Upload) (*protocol.Response, error) {
	if err := e.checkUploader(upload); err != nil {
		return nil, err
	}
	if e.ClusterVersion() < version.V4 { // a leader of version 3 could not decode a mark with lineages
		upload.batch = upload.batch.OmitLineages()
	}
	name := upload.batch.Epoch.Outbox
	stored, state, err := e.loadOutbox(name)
	if err != nil {
		return nil, err
	}
	evaluation := uploadEvaluation{evaluator: e, upload: upload, state: state}
	if evaluation.clusterRefusal, err = e.checkUploadCluster(upload); err != nil {
		return nil, err
	}
	if !state.current.isOf(&upload.batch.Epoch) {
		if err := e.switchOutboxEpoch(state, &upload.batch.Epoch); err != nil {
			return nil, err
		}
	}
	evaluation.run()
	if encoded := state.encode(); !bytes.Equal(encoded, stored) {
		e.putSystem(makeOutboxKey(tagOutbox, name), encoded)
		e.outboxes[name] = encoded
	}
	result := &evaluation.result
	result.LogIndex, result.HighestEpochNumber = e.logIndex, state.highestEpochNumber
	response := &protocol.Response{LogIndex: e.logIndex, Status: result.Append(nil)}
	e.size += len(response.Status) // not logged, but held until the batch is applied
	return response, nil
}

func (e *Evaluator) checkUploader(upload *Upload) error {
	if e.ClusterVersion() < version.V3 {
		return protocol.Errorf(protocol.CodeUnsupported,
			"queued writes need cluster version 3, and the cluster has version %d", e.ClusterVersion())
	}
	name := upload.batch.Epoch.Outbox
	if leaf := e.members.FindByName(name); leaf == nil || leaf.Role != membership.RoleLeaf || leaf.Key != upload.leaf {
		return protocol.Errorf(protocol.CodePermissionDenied, "key %s is not that of a leaf named %q", upload.leaf, name)
	}
	return nil
}

func (e *Evaluator) loadOutbox(name string) (stored []byte, _ *outboxState, _ error) {
	key := makeOutboxKey(tagOutbox, name)
	stored, isFound := e.outboxes[name]
	if !isFound {
		keyValue, exists, err := e.overlay.Get(key, systemQuery)
		if !exists {
			return nil, &outboxState{}, err
		}
		stored = keyValue.Value
	}
	state := &outboxState{}
	return stored, state, decodeSystemValue(record.KeyValue{Key: key, Value: stored}, state.decode)
}

// switchOutboxEpoch changes the 'Y' key. The caller must then store state.
func (e *Evaluator) switchOutboxEpoch(state *outboxState, epoch *queued.Epoch) error {
	key := makeOutboxKey(tagFormerMarks, epoch.Outbox)
	var former []epochMark
	isFound, err := readSystemValue(e.overlay, key, func(decoder *wire.Decoder) {
		for decoder.Len() > 0 {
			former = append(former, readEpochMark(decoder))
		}
	})
	if err != nil {
		return err
	}
	var encoded []byte
	for _, mark := range state.switchEpoch(epoch, former) {
		encoded = mark.append(encoded)
	}
	if isFound || len(encoded) > 0 {
		e.putSystem(key, encoded)
	}
	return nil
}

// checkUploadCluster returns the refusal of every write of upload that is above its mark, or nil.
func (e *Evaluator) checkUploadCluster(upload *Upload) (refusal, err error) {
	if !upload.isOfAnotherCluster {
		return nil, nil
	}
	clusterID := upload.batch.Epoch.ClusterID
	if _, isOrigin, err := e.overlay.Get(makeOriginKey(clusterID), systemKeysQuery); isOrigin || err != nil {
		return nil, err
	}
	return protocol.Errorf(protocol.CodeUnknownOutcome,
		"the write was queued for cluster %s, where it may have applied", clusterID), nil
}

func makeOriginKey(clusterID identity.ClusterID) []byte {
	return append([]byte{tagOrigin}, clusterID[:]...)
}

// NewOriginChange lets a restored cluster accept the writes that were queued for origin, the cluster of its backup.
// That backup has the marks, so the writes that it holds do not apply again.
func NewOriginChange(origin identity.ClusterID) record.Change {
	return record.Change{Kind: record.KindSystemPut, KeyValue: record.KeyValue{Key: makeOriginKey(origin)}}
}

// uploadEvaluation resolves the writes of one upload.
type uploadEvaluation struct {
	evaluator      *Evaluator
	upload         *Upload
	state          *outboxState
	clusterRefusal error
	result         queued.Result
}

func (u *uploadEvaluation) run() {
	e, mark, batch := u.evaluator, &u.state.current, &u.upload.batch
	isComparable := batch.HasLineages() && len(mark.Lineages) > 0
	if isComparable && batch.FirstSequence <= mark.Sequence {
		u.result.Frontier = mark.Clone()
	}
	maxWork, startSize := e.GetWork()+maxUploadWork, e.size
	for index := range batch.Writes {
		write, sequence := &batch.Writes[index], batch.GetPosition(index).Sequence
		isAboveMark := sequence > mark.Sequence
		if isAboveMark {
			// There is a gap if a succession has lost writes, their mark is forgotten, or they are damaged on the leaf.
			mark.follow(sequence, write)
		}
		// A second copy of the leaf has given this write a used position. A forgotten one may be reported as unknown.
		isOfCopy := isComparable && !isAboveMark && sequence > mark.forgottenSequence &&
			u.result.Frontier.IsLatest(write.QueuedUnixMillis, sequence)
		var refusal queued.Refusal
		switch {
		case !isAboveMark && !isOfCopy:
			refusal = describeEarlierRefusal(mark.findRefusal(sequence))
		case e.GetWork() > maxWork || e.size-startSize >= BatchBytes:
			return
		case isAboveMark && !mark.reserveRange(batch.FirstSequence):
			return
		default:
			var delay error
			if refusal, delay = classifyOutcome(u.evaluateWrite(index)); delay != nil {
				u.result.Delay = delay.Error()
				return
			}
			if isAboveMark {
				mark.advance(write, refusal.Code)
			}
			if u.upload.writes[index].isAuthentic {
				mark.RecordTime(write.QueuedUnixMillis, sequence)
			}
		}
		if refusal.Code != 0 {
			u.result.Refusals = append(u.result.Refusals, queued.IndexedRefusal{Index: index, Refusal: refusal})
		}
		u.result.ResolvedCount++
	}
}

var errMayBeForgotten = protocol.Errorf(protocol.CodeUnknownOutcome,
	"the write is too old to check against the outbox's earlier uploads, and may have applied; "+
		"the leaf's disk is an old copy, or its clock was wrong")

// evaluateWrite evaluates the write at index with the grants of its signer alone.
func (u *uploadEvaluation) evaluateWrite(index int) (_ *protocol.Response, err error) {
	write, source := &u.upload.writes[index], &u.upload.batch.Writes[index]
	// The later writes of the caller may rely on these fences, so a refusal of this one does not skip them.
	if err := u.evaluator.fences.raiseQueuedFences(source.Signer, write.fences); err != nil {
		return nil, err
	}
	// An earlier outcome takes precedence over any refusal, which would claim that the write has not applied.
	switch {
	case u.state.mayBeForgotten(source.QueuedUnixMillis):
		return nil, errMayBeForgotten
	case u.clusterRefusal != nil:
		return nil, u.clusterRefusal
	case write.refusal != nil:
		return nil, write.refusal
	}
	if write.Access, err = NewAccess(u.evaluator.members, source.Signer, protocol.Origin{}); err != nil {
		return nil, err
	}
	if err := write.Access.Authorize(write.Request); err != nil {
		return nil, err
	}
	u.evaluator.names.limitsQueuedAge = write.hasLineage
	return u.evaluator.Evaluate(&write.Write)
}

// annotateQueueTime records when the current write was queued, unless unixMillis is 0.
func (a *attributor) annotateQueueTime(unixMillis int64) {
	if unixMillis != 0 {
		a.annotations = append(a.annotations, record.NewQueueTimeAnnotation(unixMillis))
	}
}

// delayCodes are those of the refusals that pass without any change to the write.
var delayCodes = []protocol.Code{
	protocol.CodeQuotaExceeded, protocol.CodeOverloaded, protocol.CodeUnavailable, protocol.CodeStorageFailure,
}

// classifyOutcome returns a delay if the write must be evaluated again, or else its refusal, with code 0 if none.
func classifyOutcome(response *protocol.Response, err error) (_ queued.Refusal, delay error) {
	typed, isTyped := errors.AsType[*protocol.Error](err)
	switch {
	case err == nil && response.Txn != nil && !response.Txn.Succeeded:
		return describeEarlierRefusal(queued.CodeCompareFailed), nil
	case err == nil:
		return queued.Refusal{}, nil
	case !isTyped || slices.Contains(delayCodes, typed.Code) || typed.IsEmbargo():
		return queued.Refusal{}, err
	default:
		return queued.Refusal{Code: typed.Code, Message: typed.Message}, nil
	}
}

var refusalMessages = map[protocol.Code]string{
	0:                             "",
	queued.CodeCompareFailed:      "compare failed",
	protocol.CodeUnknownOutcome:   "the cluster no longer knows the outcome of the write, which may have applied",
	protocol.CodePermissionDenied: "the signer was no member, or lacked the grant",
	protocol.CodeTooLarge:         "the write was above a size limit",
	protocol.CodeLeaseNotFound:    "the lease had expired or never existed",
	protocol.CodeKeyNotFound:      "the key did not exist",
}

// describeEarlierRefusal gives code a message, because a mark keeps none.
func describeEarlierRefusal(code protocol.Code) queued.Refusal {
	message, isKnown := refusalMessages[code]
	if !isKnown {
		message = fmt.Sprintf("an earlier upload of the write was refused with error code %d", code)
	}
	return queued.Refusal{Code: code, Message: message}
}
