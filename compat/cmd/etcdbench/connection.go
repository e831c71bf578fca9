package main

import (
	"context"
	"os/exec"
)

// The values of -apis.
const (
	grpcAPI   = "grpc"
	nativeAPI = "native"
)

type keyValue struct {
	key   string
	value []byte
}

// connection is one client of one API. A revision is a log index in the native API.
type connection interface {
	put(ctx context.Context, key string, value []byte) (revision int64, err error)
	putAll(ctx context.Context, batch []keyValue) error
	get(ctx context.Context, key string, isLocal bool) (value []byte, revision int64, err error)
	// getInTransaction reads key in an optimistic transaction without writes, whose commit checks that key is unchanged.
	getInTransaction(ctx context.Context, key string) (value []byte, err error)
	// getRange reads [start, end). A limit of 0 is no limit.
	getRange(ctx context.Context, start, end string, limit int) ([]keyValue, error)
	// compareAndSwap returns errWrongAnswer if the key's last change is not expectedRevision.
	compareAndSwap(ctx context.Context, key string, expectedRevision int64, value []byte) (revision int64, err error)
	deleteKey(ctx context.Context, key string) (deletedCount int64, err error)
	// appendEvent returns errors.ErrUnsupported if the API has no log.
	appendEvent(ctx context.Context, topic string, value []byte) (revision int64, err error)
	// grantLease grants a lease of leaseTTL, and renewLease returns errWrongAnswer for any other TTL.
	grantLease(ctx context.Context) (id int64, err error)
	renewLease(ctx context.Context, id int64) error
	revokeLease(ctx context.Context, id int64) error
	// newLocker grants a lease, and returns a function that locks and unlocks name with it.
	newLocker(ctx context.Context, name string) (lockAndUnlock func(context.Context) (revision int64, err error), err error)
	// watchKey returns once the watch has started. receive blocks for the next events and returns the revision of the last.
	watchKey(ctx context.Context, key string) (receive func() (revision int64, err error), err error)
	// newCommand returns a call of the API's command-line client.
	newCommand(ctx context.Context, arguments ...string) *exec.Cmd
	Close() error
}
