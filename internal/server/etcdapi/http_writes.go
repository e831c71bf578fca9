package etcdapi

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/jobqueue"
	"github.com/delvane/peerlog/internal/state/kv"
)

const defaultClaimTTL = time.Minute

const errClaimEnded = compareError("the guard does not hold; its lock or claim has ended")

// duration is text such as "1m30s".
type duration time.Duration

func (d *duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err == nil && parsed < 0 {
		err = errors.New("the duration is negative")
	}
	*d = duration(parsed)
	return err
}

type writeResultJSON struct {
	LogIndex uint64 `json:"log_index"`
	IsReplay bool   `json:"is_replay,omitempty"`
}

// newWriteResult returns compareFailure if the transaction of response has not succeeded.
func newWriteResult(response *protocol.Response, compareFailure error) (apiResult, error) {
	if !response.Txn.Succeeded {
		return apiResult{}, compareFailure
	}
	return apiResult{http.StatusOK, writeResultJSON{LogIndex: response.LogIndex, IsReplay: response.IsReplay}}, nil
}

func (c *apiCall) executeGuarded(txn *protocol.Txn, requestID string) (apiResult, error) {
	request := &protocol.Request{Kind: protocol.KindTxn, Txn: txn, ID: protocol.RequestID{Name: requestID}}
	response, err := c.Execute(c.request.Context(), request)
	if err != nil {
		return apiResult{}, err
	}
	return newWriteResult(response, errClaimEnded)
}

type valueWriteBody struct {
	requestIDField
	jsonform.KeyField
	jsonform.ValueField
	jsonform.GuardField
}

func (b *valueWriteBody) buildTxn(kind protocol.OperationKind) (*protocol.Txn, error) {
	key, keyErr := b.DecodeKey()
	value, valueErr := b.DecodeValue()
	txn := &protocol.Txn{Then: []protocol.Operation{{Kind: kind, KeyRange: protocol.KeyRange{Key: key}, Value: value}}}
	var guardErr error
	if b.HasGuard() {
		txn.Compares = make([]protocol.Compare, 1)
		txn.Compares[0], guardErr = b.DecodeGuard()
	}
	if err := cmp.Or(keyErr, valueErr, guardErr); err != nil {
		return nil, newArgumentError(err)
	}
	return txn, nil
}

func (c *apiCall) appendEvent(body *valueWriteBody, requestID string) (apiResult, error) {
	txn, err := body.buildTxn(protocol.OperationAppend)
	if err != nil {
		return apiResult{}, err
	}
	return c.executeGuarded(txn, requestID)
}

type putBody struct {
	valueWriteBody
	Delay duration `json:"delay"`
}

func (c *apiCall) putKey(body *putBody, requestID string) (apiResult, error) {
	txn, err := body.buildTxn(protocol.OperationPut)
	switch {
	case err != nil:
		return apiResult{}, err
	case body.Delay == 0:
		return c.executeGuarded(txn, requestID)
	case body.HasGuard():
		return apiResult{}, newArgumentError(errors.New(`"delay" and "guard" exclude each other`))
	}
	put := &txn.Then[0]
	response, err := jobqueue.PutDelayed(
		c.request.Context(), c, string(put.Key), put.Value, time.Duration(body.Delay), requestID)
	if err != nil {
		return apiResult{}, err
	}
	return newWriteResult(response, compareError("the job is queued or delayed already"))
}

type enqueueBody struct {
	requestIDField
	jsonform.Txn
}

func (c *apiCall) enqueueTxn(body *enqueueBody, requestID string) (apiResult, error) {
	txn, err := body.Convert()
	switch {
	case err != nil:
		return apiResult{}, newArgumentError(err)
	case c.server.config.QueueWrite == nil:
		return apiResult{}, protocol.Errorf(protocol.CodeUnsupported,
			"only a leaf has an outbox; to put a job into a queue, use /v1/put")
	case c.server.usesTLS(): // the leaf would sign the write with its own key, and so lend its grants
		return apiResult{}, protocol.Errorf(protocol.CodePermissionDenied,
			"on a leaf, a caller with a certificate can only read")
	}
	if leaf := c.server.service.Members().FindByKey(c.server.service.Self()); leaf != nil { // or QueueWrite refuses
		if err := kv.CheckQueuedScope(requestID, leaf); err != nil {
			return apiResult{}, err
		}
	}
	id, err := c.server.config.QueueWrite(c.request.Context(), txn, requestID)
	return apiResult{http.StatusAccepted, map[string]string{"id": id.String()}}, err
}

type claimBody struct {
	requestIDField
	QueuePrefix string           `json:"queue_prefix"`
	ClaimPrefix string           `json:"claim_prefix"`
	TTL         duration         `json:"ttl"`
	Lease       jsonform.LeaseID `json:"lease"`
	Wait        duration         `json:"wait"`
	MaxAttempts uint64           `json:"max_attempts"`
	DeadLetter  string           `json:"dead_letter"`
}

func (c *apiCall) claimJob(body *claimBody, requestID string) (apiResult, error) {
	request := jobqueue.ClaimRequest{
		QueuePrefix:      body.QueuePrefix,
		ClaimPrefix:      body.ClaimPrefix,
		Lease:            int64(body.Lease),
		RequestID:        requestID,
		MaxAttempts:      body.MaxAttempts,
		DeadLetterPrefix: body.DeadLetter,
		MaxWait:          time.Duration(body.Wait),
		Interrupt:        c.server.ctx,
	}
	switch {
	case body.QueuePrefix == "" || body.ClaimPrefix == "":
		return apiResult{}, newArgumentError(errors.New(`"queue_prefix" and "claim_prefix" are required`))
	case body.Lease == 0:
		request.TTL = cmp.Or(time.Duration(body.TTL), defaultClaimTTL)
	case body.TTL != 0:
		return apiResult{}, newArgumentError(errors.New(`"ttl" and "lease" exclude each other`))
	}
	job, err := jobqueue.Claim(c.request.Context(), c, request)
	switch {
	case protocol.GetCode(err) == protocol.CodeKeyNotFound:
		return apiResult{statusCode: http.StatusNoContent}, nil
	case err != nil:
		return apiResult{}, err
	default:
		return apiResult{http.StatusOK, jsonform.NewClaim(&job.KeyValue, job.Attempt, job.IsReplay)}, nil
	}
}

type completeBody struct {
	requestIDField
	jsonform.GuardField
	Then []jsonform.Operation `json:"then"`
}

func (c *apiCall) completeJob(body *completeBody, requestID string) (apiResult, error) {
	guard, guardErr := body.DecodeGuard()
	effects, effectsErr := (&jsonform.Txn{Then: body.Then}).Convert()
	if err := cmp.Or(guardErr, effectsErr); err != nil {
		return apiResult{}, newArgumentError(err)
	}
	return c.executeGuarded(jobqueue.NewCompletion(guard, effects.Then), requestID)
}

type retryBody struct {
	requestIDField
	jsonform.GuardField
	Delay duration `json:"delay"`
}

func (c *apiCall) retryJob(body *retryBody, requestID string) (apiResult, error) {
	guard, err := body.DecodeGuard()
	if err != nil {
		return apiResult{}, newArgumentError(err)
	}
	response, err := jobqueue.Retry(
		c.request.Context(), c, string(guard.Key), uint64(guard.Number), time.Duration(body.Delay), requestID)
	if err != nil {
		return apiResult{}, err
	}
	return newWriteResult(response, errClaimEnded)
}

type renewBody struct {
	requestIDField
	Lease jsonform.LeaseID `json:"lease"`
}

// renewLease ignores the request ID, because a repeated renewal must renew again.
func (c *apiCall) renewLease(body *renewBody, _ string) (apiResult, error) {
	renewal := &protocol.Request{Kind: protocol.KindRenewLease, Lease: int64(body.Lease)}
	response, err := c.Execute(c.request.Context(), renewal)
	if err != nil {
		return apiResult{}, err
	}
	return apiResult{http.StatusOK, map[string]float64{"ttl_seconds": response.Lease.TTL.Seconds()}}, nil
}
