package main

import (
	"cmp"
	"context"
	"errors"
	"os/exec"

	"github.com/delvane/peerlog/client"
)

type nativeConnection struct {
	*client.Client
	configPath, executable string
}

func openNativeConnection(configPath, executable string) (connection, error) {
	opened, err := client.Open(configPath)
	return nativeConnection{opened, configPath, executable}, err
}

func (c nativeConnection) put(ctx context.Context, key string, value []byte) (int64, error) {
	logIndex, err := c.Put(ctx, key, value)
	return int64(logIndex), err
}

func (c nativeConnection) putAll(ctx context.Context, batch []keyValue) error {
	var puts []client.Op
	for _, item := range batch {
		puts = append(puts, client.OpPut(item.key, item.value))
	}
	_, err := c.Txn(ctx, client.Txn{Then: puts})
	return err
}

func (c nativeConnection) get(ctx context.Context, key string, isLocal bool) ([]byte, int64, error) {
	var options []client.ReadOption
	if isLocal {
		options = append(options, client.Local())
	}
	result, err := c.Get(ctx, key, options...)
	if errors.Is(err, client.ErrKeyNotFound) {
		err = checkAnswer(false, err)
	}
	return result.Value, int64(result.LogIndex), err
}

func (nativeConnection) getInTransaction(context.Context, string) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func (c nativeConnection) getRange(ctx context.Context, start, end string, limit int) ([]keyValue, error) {
	page, err := c.List(ctx, client.Between(start, end), client.Limit(uint64(limit)))
	items := make([]keyValue, len(page.KeyValues))
	for index, item := range page.KeyValues {
		items[index] = keyValue{item.Key, item.Value}
	}
	return items, err
}

func (c nativeConnection) compareAndSwap(ctx context.Context, key string, expectedRevision int64, value []byte) (int64, error) {
	logIndex, err := c.CompareAndSwap(ctx, key, uint64(expectedRevision), value)
	if errors.Is(err, client.ErrCompareFailed) {
		err = checkAnswer(false, err)
	}
	return int64(logIndex), err
}

func (c nativeConnection) deleteKey(ctx context.Context, key string) (int64, error) {
	result, err := c.Delete(ctx, key)
	return int64(result.Count), err
}

func (c nativeConnection) appendEvent(ctx context.Context, topic string, value []byte) (int64, error) {
	logIndex, err := c.Append(ctx, topic, value)
	return int64(logIndex), err
}

func (c nativeConnection) grantLease(ctx context.Context) (int64, error) {
	lease, err := c.GrantLease(ctx, leaseTTL)
	return int64(lease.ID), err
}

func (c nativeConnection) renewLease(ctx context.Context, id int64) error {
	lease, err := c.RenewLease(ctx, client.LeaseID(id))
	if err != nil {
		return err
	}
	return checkAnswer(lease.TTL == leaseTTL, lease.TTL)
}

func (c nativeConnection) revokeLease(ctx context.Context, id int64) error {
	return c.RevokeLease(ctx, client.LeaseID(id))
}

func (c nativeConnection) newLocker(ctx context.Context, name string) (func(context.Context) (int64, error), error) {
	lease, err := c.NewLease(ctx, leaseTTL)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context) (int64, error) {
		lock, err := lease.Lock(ctx, name)
		if err != nil {
			return 0, err
		}
		return int64(lock.Token()), lock.Unlock(ctx)
	}, nil
}

func (c nativeConnection) watchKey(ctx context.Context, key string) (func() (int64, error), error) {
	revisions := make(chan int64, 1)
	var watchErr error // set before revisions is closed
	go func() {
		defer close(revisions)
		for batch, err := range c.WatchBatches(ctx, client.Key(key)) {
			if watchErr = err; err != nil {
				return
			}
			var revision int64 // 0 for the batch that confirms the start
			if count := len(batch.Events); count > 0 {
				revision = int64(batch.Events[count-1].ModIndex)
			}
			select {
			case revisions <- revision:
			case <-ctx.Done():
			}
		}
	}()
	receive := func() (int64, error) {
		if revision, isOpen := <-revisions; isOpen {
			return revision, nil
		}
		return 0, cmp.Or(watchErr, errWatchEnded)
	}
	_, err := receive()
	return receive, err
}

func (c nativeConnection) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, c.executable, append(arguments, "--config", c.configPath)...)
}
