package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

const (
	keyPrefix     = "key/"
	keyBytes      = len(keyPrefix + "000000000")
	rangeKeyCount = 100
	// rangeWorkerCount keeps the bytes in flight near those of the other workloads.
	rangeWorkerCount = 16
)

var (
	errWrongAnswer = errors.New("wrong answer")
	errWatchEnded  = errors.New("watch ended")
)

type workload struct {
	// run performs and checks one operation.
	run func(*worker, context.Context) error
	// maxWorkerCount lowers -workers, unless it is 0.
	maxWorkerCount int
}

var workloads = map[string]workload{
	"put":       {run: (*worker).runPut},
	"get":       {run: func(w *worker, ctx context.Context) error { return w.runGet(ctx, w.pickKey(), false) }},
	"get-local": {run: func(w *worker, ctx context.Context) error { return w.runGet(ctx, w.pickKey(), true) }},
	"get-uniform": {run: func(w *worker, ctx context.Context) error {
		return w.runGet(ctx, formatKey(rand.IntN(*keyCount)), false)
	}},
	"stm-get": {run: (*worker).runTransactionalGet},
	"range":   {func(w *worker, ctx context.Context) error { return w.runRange(ctx, false) }, rangeWorkerCount},
	"page":    {func(w *worker, ctx context.Context) error { return w.runRange(ctx, true) }, rangeWorkerCount},
	"cas":     {run: (*worker).runCompareAndSwap},
	"delete":  {run: (*worker).runPutAndDelete},
	"append":  {run: (*worker).runAppend},
	"lease":   {run: (*worker).runGrantAndRevoke},
	"renew":   {run: (*worker).runRenew},
	"lock":    {run: (*worker).runLockAndUnlock},
	"watch":   {run: (*worker).runWatchedPut},
	"cli-put": {(*worker).runCommandPut, 1},
	"cli-get": {(*worker).runCommandGet, 1},
}

func listWorkloads() string { return strings.Join(slices.Sorted(maps.Keys(workloads)), ",") }

// dataset is what the workers of one cluster share.
type dataset struct {
	corpus []byte
	leases []int64
}

// worker sends one request at a time on one connection.
type worker struct {
	*dataset
	connection    connection
	ownKey        string
	zipf          *rand.Zipf
	revision      int64 // the highest seen
	lockAndUnlock func(context.Context) (int64, error)
	receiveEvent  func() (int64, error)
}

func newWorker(connection connection, data *dataset, index int) *worker {
	return &worker{
		dataset: data, connection: connection, ownKey: fmt.Sprintf("worker/%d/%08x", index, rand.Uint32()),
		zipf: rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, uint64(*keyCount-1)),
	}
}

func formatKey(number int) string { return fmt.Sprintf("%s%09d", keyPrefix, number) }

func parseKey(key string) int {
	number, _ := strconv.Atoi(key[len(keyPrefix):]) // key is from formatKey
	return number
}

func (w *worker) pickKey() string { return formatKey(int(w.zipf.Uint64())) }

// newValue returns a random part of the corpus that is changed to start with key.
func (w *worker) newValue(key string) []byte {
	value := bytes.Clone(w.corpus[rand.IntN(len(w.corpus)-*valueBytes):][:*valueBytes])
	copy(value, key)
	return value
}

func checkAnswer(isCorrect bool, answer any) error {
	if isCorrect {
		return nil
	}
	return fmt.Errorf("%w: %v", errWrongAnswer, answer)
}

func checkValue(key string, value []byte) error {
	if len(value) == *valueBytes && string(value[:len(key)]) == key {
		return nil
	}
	return fmt.Errorf("%w: key %q has the value %.40q of %d bytes", errWrongAnswer, key, value, len(value))
}

// checkRevision checks that revision is at least minimumStep above the last one.
func (w *worker) checkRevision(revision, minimumStep int64) error {
	previous := w.revision
	if w.revision = revision; revision < previous+minimumStep {
		return fmt.Errorf("%w: revision %d follows %d", errWrongAnswer, revision, previous)
	}
	return nil
}

// checkWrite takes the results of a write.
func (w *worker) checkWrite(revision int64, err error) error {
	if err != nil {
		return err
	}
	return w.checkRevision(revision, 1)
}

func (w *worker) runPut(ctx context.Context) error {
	key := w.pickKey()
	return w.checkWrite(w.connection.put(ctx, key, w.newValue(key)))
}

func (w *worker) runGet(ctx context.Context, key string, isLocal bool) error {
	value, revision, err := w.connection.get(ctx, key, isLocal)
	if err != nil {
		return err
	}
	return cmp.Or(checkValue(key, value), w.checkRevision(revision, 0))
}

func (w *worker) runTransactionalGet(ctx context.Context) error {
	key := w.pickKey()
	value, err := w.connection.getInTransaction(ctx, key)
	if err != nil {
		return err
	}
	return checkValue(key, value)
}

// runRange reads rangeKeyCount keys: a whole range, or with isPage the first keys
// of a range that ends with the last key. The etcd API also counts the rest.
func (w *worker) runRange(ctx context.Context, isPage bool) error {
	first := rand.IntN(*keyCount - rangeKeyCount + 1)
	end, limit := first+rangeKeyCount, 0
	if isPage {
		end, limit = *keyCount, rangeKeyCount
	}
	items, err := w.connection.getRange(ctx, formatKey(first), formatKey(end), limit)
	if err != nil {
		return err
	}
	if len(items) != rangeKeyCount || items[0].key != formatKey(first) {
		return fmt.Errorf("%w: the %d keys are not the %d from %q", errWrongAnswer, len(items), rangeKeyCount, formatKey(first))
	}
	for _, item := range items {
		err = cmp.Or(err, checkValue(item.key, item.value))
	}
	return err
}

func (w *worker) runCompareAndSwap(ctx context.Context) error {
	err := w.checkWrite(w.connection.compareAndSwap(ctx, w.ownKey, w.revision, w.newValue("")))
	if err != nil {
		w.ownKey, w.revision = w.ownKey+"+", 0 // the old key's revision is unknown
	}
	return err
}

func (w *worker) runPutAndDelete(ctx context.Context) error {
	if err := w.checkWrite(w.connection.put(ctx, w.ownKey, w.newValue(""))); err != nil {
		return err
	}
	deletedCount, err := w.connection.deleteKey(ctx, w.ownKey)
	if err != nil {
		return err
	}
	return checkAnswer(deletedCount == 1, deletedCount)
}

func (w *worker) runAppend(ctx context.Context) error {
	return w.checkWrite(w.connection.appendEvent(ctx, w.ownKey, w.newValue("")))
}

func (w *worker) runGrantAndRevoke(ctx context.Context) error {
	lease, err := w.connection.grantLease(ctx)
	if err != nil {
		return err
	}
	return w.connection.revokeLease(ctx, lease)
}

func (w *worker) runRenew(ctx context.Context) error {
	return w.connection.renewLease(ctx, w.leases[rand.IntN(len(w.leases))])
}

func (w *worker) runLockAndUnlock(ctx context.Context) (err error) {
	if w.lockAndUnlock == nil {
		if w.lockAndUnlock, err = w.connection.newLocker(ctx, w.ownKey); err != nil {
			return err
		}
	}
	return w.checkWrite(w.lockAndUnlock(ctx))
}

// runWatchedPut puts a key and waits for its event.
func (w *worker) runWatchedPut(ctx context.Context) (err error) {
	if w.receiveEvent == nil {
		if w.receiveEvent, err = w.connection.watchKey(ctx, w.ownKey); err != nil {
			return err
		}
	}
	err = w.checkWrite(w.connection.put(ctx, w.ownKey, w.newValue("")))
	var received int64
	for err == nil && received < w.revision {
		received, err = w.receiveEvent()
	}
	if err != nil {
		return err
	}
	return checkAnswer(received == w.revision, received)
}

func (w *worker) runCommandPut(ctx context.Context) error {
	return w.connection.newCommand(ctx, "put", w.ownKey, strings.Repeat("v", *valueBytes)).Run()
}

func (w *worker) runCommandGet(ctx context.Context) error {
	key := w.pickKey()
	output, err := w.connection.newCommand(ctx, "get", key).Output()
	if err != nil {
		return err
	}
	return checkAnswer(len(output) >= *valueBytes && bytes.Contains(output, []byte(key)), string(output))
}
