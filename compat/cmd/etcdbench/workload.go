package main

import (
	"bytes"
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
)

const (
	keyBytes      = len("key/000000000")
	rangeKeyCount = 100
)

var errWrongAnswer = errors.New("wrong answer")

// workload performs and checks one operation.
type workload func(*worker, context.Context) error

var workloads = map[string]workload{
	"put":       (*worker).runPut,
	"get":       func(w *worker, ctx context.Context) error { return w.runGet(ctx) },
	"get-local": func(w *worker, ctx context.Context) error { return w.runGet(ctx, clientv3.WithSerializable()) },
	"range":     (*worker).runRange,
	"cas":       (*worker).runCompareAndSwap,
	"lease":     (*worker).runGrantAndRevoke,
	"renew":     (*worker).runRenew,
	"lock":      (*worker).runLockAndUnlock,
	"watch":     (*worker).runWatchedPut,
}

// worker sends one request at a time on one connection.
type worker struct {
	client   *clientv3.Client
	ownKey   string
	source   *rand.ChaCha8
	zipf     *rand.Zipf
	revision int64 // the highest seen
	lease    clientv3.LeaseID
	watch    clientv3.WatchChan
}

func newWorker(client *clientv3.Client, index int) *worker {
	var seed [32]byte
	crand.Read(seed[:])
	source := rand.NewChaCha8(seed)
	return &worker{
		client: client, ownKey: fmt.Sprintf("worker/%d/%x", index, seed[:4]),
		source: source, zipf: rand.NewZipf(rand.New(source), 1.1, 1, uint64(*keyCount-1)),
	}
}

func formatKey(number int) string { return fmt.Sprintf("key/%09d", number) }

func (w *worker) pickKey() string { return formatKey(int(w.zipf.Uint64())) }

// newValue returns random bytes that start with key.
func (w *worker) newValue(key string) string {
	value := make([]byte, *valueBytes)
	_, _ = w.source.Read(value[copy(value, key):]) // never fails
	return string(value)
}

func checkAnswer(isCorrect bool, answer any) error {
	if isCorrect {
		return nil
	}
	return fmt.Errorf("%w: %v", errWrongAnswer, answer)
}

func isIntact(keyValue *mvccpb.KeyValue) bool {
	return len(keyValue.Value) == *valueBytes && bytes.HasPrefix(keyValue.Value, keyValue.Key)
}

// advance checks that revision is at least minimumStep above the last one.
func (w *worker) advance(revision, minimumStep int64) error {
	previous := w.revision
	if w.revision = revision; revision < previous+minimumStep {
		return fmt.Errorf("%w: revision %d follows %d", errWrongAnswer, revision, previous)
	}
	return nil
}

func (w *worker) runPut(ctx context.Context) error {
	key := w.pickKey()
	response, err := w.client.Put(ctx, key, w.newValue(key))
	if err != nil {
		return err
	}
	return w.advance(response.Header.Revision, 1)
}

func (w *worker) runGet(ctx context.Context, options ...clientv3.OpOption) error {
	key := w.pickKey()
	response, err := w.client.Get(ctx, key, options...)
	if err != nil {
		return err
	}
	isCorrect := len(response.Kvs) == 1 && string(response.Kvs[0].Key) == key && isIntact(response.Kvs[0])
	return cmp.Or(checkAnswer(isCorrect, response), w.advance(response.Header.Revision, 0))
}

func (w *worker) runRange(ctx context.Context) error {
	first := rand.IntN(*keyCount - rangeKeyCount + 1)
	response, err := w.client.Get(ctx, formatKey(first), clientv3.WithRange(formatKey(first+rangeKeyCount)))
	if err != nil {
		return err
	}
	isCorrect := len(response.Kvs) == rangeKeyCount && string(response.Kvs[0].Key) == formatKey(first)
	for _, keyValue := range response.Kvs {
		isCorrect = isCorrect && isIntact(keyValue)
	}
	return checkAnswer(isCorrect, response)
}

func (w *worker) runCompareAndSwap(ctx context.Context) error {
	response, err := w.client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(w.ownKey), "=", w.revision)).
		Then(clientv3.OpPut(w.ownKey, w.newValue(""))).Commit()
	if err != nil {
		w.ownKey, w.revision = w.ownKey+"+", 0 // the old key's revision is unknown
		return err
	}
	return cmp.Or(checkAnswer(response.Succeeded, response), w.advance(response.Header.Revision, 1))
}

func (w *worker) runGrantAndRevoke(ctx context.Context) error {
	lease, err := w.client.Grant(ctx, leaseSeconds)
	if err == nil {
		_, err = w.client.Revoke(ctx, lease.ID)
	}
	return err
}

func (w *worker) ensureLease(ctx context.Context) error {
	if w.lease != clientv3.NoLease {
		return nil
	}
	lease, err := w.client.Grant(ctx, leaseSeconds)
	if err == nil {
		w.lease = lease.ID
	}
	return err
}

func (w *worker) runRenew(ctx context.Context) error {
	if err := w.ensureLease(ctx); err != nil {
		return err
	}
	response, err := w.client.KeepAliveOnce(ctx, w.lease)
	if err != nil {
		return err
	}
	return checkAnswer(response.TTL == leaseSeconds, response)
}

func (w *worker) runLockAndUnlock(ctx context.Context) error {
	if err := w.ensureLease(ctx); err != nil {
		return err
	}
	locks := lockpb.NewLockClient(w.client.ActiveConnection())
	acquired, err := locks.Lock(ctx, &lockpb.LockRequest{Name: []byte(w.ownKey), Lease: int64(w.lease)})
	if err != nil {
		return err
	}
	_, err = locks.Unlock(ctx, &lockpb.UnlockRequest{Key: acquired.Key})
	return cmp.Or(w.advance(acquired.Header.Revision, 1), err)
}

// runWatchedPut puts a key and waits for its event.
func (w *worker) runWatchedPut(ctx context.Context) error {
	if w.watch == nil {
		w.watch = w.client.Watch(ctx, w.ownKey)
	}
	put, err := w.client.Put(ctx, w.ownKey, w.newValue(""))
	if err != nil {
		return err
	}
	for response := range w.watch {
		if count := len(response.Events); count > 0 && response.Events[count-1].Kv.ModRevision >= put.Header.Revision {
			return checkAnswer(response.Events[count-1].Kv.ModRevision == put.Header.Revision, &response)
		}
	}
	return cmp.Or(ctx.Err(), errors.New("watch ended"))
}
