package main

import (
	"cmp"
	"context"
	"errors"
	"os/exec"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

const leaseSeconds = int64(leaseTTL / time.Second)

type grpcConnection struct {
	*clientv3.Client
	executable string
}

func openGRPCConnection(endpoint, executable string) (connection, error) {
	opened, err := cluster.NewClient(endpoint)
	return grpcConnection{opened, executable}, err
}

func (c grpcConnection) put(ctx context.Context, key string, value []byte) (int64, error) {
	response, err := c.Put(ctx, key, string(value))
	if err != nil {
		return 0, err
	}
	return response.Header.Revision, nil
}

func (c grpcConnection) putAll(ctx context.Context, batch []keyValue) error {
	var puts []clientv3.Op
	for _, item := range batch {
		puts = append(puts, clientv3.OpPut(item.key, string(item.value)))
	}
	_, err := c.Txn(ctx).Then(puts...).Commit()
	return err
}

func (c grpcConnection) get(ctx context.Context, key string, isLocal bool) ([]byte, int64, error) {
	var options []clientv3.OpOption
	if isLocal {
		options = append(options, clientv3.WithSerializable())
	}
	response, err := c.Get(ctx, key, options...)
	if err != nil {
		return nil, 0, err
	}
	if len(response.Kvs) != 1 {
		return nil, 0, checkAnswer(false, response)
	}
	return response.Kvs[0].Value, response.Header.Revision, nil
}

func (c grpcConnection) getInTransaction(ctx context.Context, key string) (value []byte, err error) {
	_, err = concurrency.NewSTM(c.Client, func(transaction concurrency.STM) error {
		value = []byte(transaction.Get(key))
		return nil
	}, concurrency.WithAbortContext(ctx))
	return value, err
}

func (c grpcConnection) getRange(ctx context.Context, start, end string, limit int) ([]keyValue, error) {
	response, err := c.Get(ctx, start, clientv3.WithRange(end), clientv3.WithLimit(int64(limit)))
	if err != nil {
		return nil, err
	}
	items := make([]keyValue, len(response.Kvs))
	for index, item := range response.Kvs {
		items[index] = keyValue{string(item.Key), item.Value}
	}
	return items, checkAnswer(response.Count == int64(parseKey(end)-parseKey(start)), response.Count)
}

func (c grpcConnection) compareAndSwap(ctx context.Context, key string, expectedRevision int64, value []byte) (int64, error) {
	response, err := c.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", expectedRevision)).Then(clientv3.OpPut(key, string(value))).Commit()
	if err != nil {
		return 0, err
	}
	return response.Header.Revision, checkAnswer(response.Succeeded, response)
}

func (c grpcConnection) deleteKey(ctx context.Context, key string) (int64, error) {
	response, err := c.Delete(ctx, key)
	if err != nil {
		return 0, err
	}
	return response.Deleted, nil
}

func (grpcConnection) appendEvent(context.Context, string, []byte) (int64, error) {
	return 0, errors.ErrUnsupported
}

func (c grpcConnection) grantLease(ctx context.Context) (int64, error) {
	response, err := c.Grant(ctx, leaseSeconds)
	if err != nil {
		return 0, err
	}
	return int64(response.ID), nil
}

func (c grpcConnection) renewLease(ctx context.Context, id int64) error {
	response, err := c.KeepAliveOnce(ctx, clientv3.LeaseID(id))
	if err != nil {
		return err
	}
	return checkAnswer(response.TTL == leaseSeconds, response)
}

func (c grpcConnection) revokeLease(ctx context.Context, id int64) error {
	_, err := c.Revoke(ctx, clientv3.LeaseID(id))
	return err
}

func (c grpcConnection) newLocker(ctx context.Context, name string) (func(context.Context) (int64, error), error) {
	lease, err := c.grantLease(ctx)
	if err != nil {
		return nil, err
	}
	locks := lockpb.NewLockClient(c.ActiveConnection())
	return func(ctx context.Context) (int64, error) {
		acquired, err := locks.Lock(ctx, &lockpb.LockRequest{Name: []byte(name), Lease: lease})
		if err != nil {
			return 0, err
		}
		_, err = locks.Unlock(ctx, &lockpb.UnlockRequest{Key: acquired.Key})
		return acquired.Header.Revision, err
	}, nil
}

func (c grpcConnection) watchKey(ctx context.Context, key string) (func() (int64, error), error) {
	responses := c.Watch(ctx, key) // returns after the server's confirmation
	return func() (int64, error) {
		for response := range responses {
			if count := len(response.Events); count > 0 {
				return response.Events[count-1].Kv.ModRevision, nil
			}
		}
		return 0, cmp.Or(ctx.Err(), errWatchEnded)
	}, nil
}

func (c grpcConnection) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, c.executable, append(arguments, "--endpoints", c.Endpoints()[0])...)
}
