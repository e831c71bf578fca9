package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/client"
)

func init() {
	putSmallKeys := func(u *heavyUser) { u.putKeys(u.size, []byte("pending")) }
	registerHeavyCases(
		heavyCase{name: "txn-limit-one", usualSize: 100_000, prepare: putSmallKeys, run: claimJobs},
		heavyCase{name: "range-compares", usualSize: 100_000, prepare: putSmallKeys, run: compareRanges},
		heavyCase{name: "bulk-import", usualSize: 200, run: importKeys},
		heavyCase{name: "delete-range", usualSize: 100_000, prepare: putSmallKeys, run: deleteKeys},
		heavyCase{name: "lease-revoke", usualSize: 30_000, prepare: fillLeases, run: revokeLeases},
		heavyCase{name: "mass-expiry", usualSize: 3000, run: expireLeases},
		heavyCase{name: "lock-queue", usualSize: 2000, run: queueForLock},
	)
}

func claimJobs(u *heavyUser) {
	u.repeat(100, func(ctx context.Context, number int) error {
		result, err := u.client.Txn(ctx, client.Txn{Then: []client.Op{
			client.OpPut(fmt.Sprint(u.prefix, "new/", number), nil), client.OpList(client.Prefix(u.prefix), client.Limit(1)),
		}})
		if errors.Is(err, client.ErrTooLarge) || (err == nil && result.Results[1].Count <= uint64(u.size)) {
			u.Failf("heavy user", "a list with limit 1 gave %+v and error %v", result, err)
		}
		return err
	})
}

// compareRanges uses the etcd API, whose compares can cover a range. It alternates between a transaction that is
// beyond the limit on visited keys, and one that visits almost as many as the limit allows.
func compareRanges(u *heavyUser) {
	const legalVisitCount = 95_000
	legalKeyCount := min(u.size, legalVisitCount)
	start, end := getEtcdRange(u.prefix)
	newRequest := func(end []byte, compareCount int) *pb.TxnRequest {
		compare := &pb.Compare{
			Key: start, RangeEnd: end, Target: pb.Compare_VERSION, Result: pb.Compare_GREATER,
			TargetUnion: &pb.Compare_Version{Version: 0},
		}
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("guarded")}}}
		return &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{compare}, compareCount), Success: []*pb.RequestOp{put}}
	}
	legal := newRequest([]byte(u.getKey(legalKeyCount)), legalVisitCount/legalKeyCount)
	excessive := newRequest(end, 200)
	store := u.newEtcdClient(u.task.LeaderEtcdAddress)
	u.repeat(16, func(ctx context.Context, number int) error {
		if number%2 == 0 {
			_, err := store.Txn(ctx, legal)
			return convertEtcdError(err)
		}
		switch _, err := store.Txn(ctx, excessive); {
		case err == nil:
			return errors.New("a transaction beyond the limit on visited keys was served")
		case strings.Contains(err.Error(), "may visit at most"):
			return errExpectedRefusal
		default:
			return convertEtcdError(err)
		}
	})
}

func importKeys(u *heavyUser) {
	u.repeat(u.size, func(ctx context.Context, number int) error {
		_, err := u.client.Txn(ctx, u.newPuts(number*keysPerHeavyTxn, keysPerHeavyTxn, []byte("imported"), 0))
		return err
	})
}

func deleteKeys(u *heavyUser) {
	keys := client.Prefix(u.prefix)
	deleted, err := u.client.DeleteRange(u.Context, keys)
	if errors.Is(err, client.ErrTooLarge) {
		var steps client.StepwiseDeleteResult
		steps, err = u.client.DeleteInSteps(u.Context, keys)
		deleted = steps.DeleteResult
	}
	u.Must(err)
	if deleted.Count != uint64(u.size) {
		u.Failf("heavy user", "deleted %d keys, expected %d", deleted.Count, u.size)
	}
}

// fillLeases attaches u.size keys to as few leases as the limit on one lease allows.
func fillLeases(u *heavyUser) {
	var lease client.LeaseID
	for firstKey := 0; firstKey < u.size; {
		if lease == 0 {
			granted, err := u.client.GrantLease(u.Context, time.Hour)
			u.Must(err)
			lease = granted.ID
			u.leases = append(u.leases, lease)
		}
		_, err := u.client.Txn(u.Context, u.newPuts(firstKey, keysPerHeavyTxn, nil, lease))
		if errors.Is(err, client.ErrTooLarge) {
			lease = 0
			continue
		}
		u.Must(err)
		firstKey += keysPerHeavyTxn
	}
}

func revokeLeases(u *heavyUser) {
	ForEach(u.Run, u.leases, func(lease client.LeaseID) { u.Must(u.client.RevokeLease(u.Context, lease)) })
}

// expireLeases grants u.size leases with one deadline, and waits until their keys are deleted.
func expireLeases(u *heavyUser) {
	const workerCount, keysPerLease, grantDuration = 500, 10, 1500 * time.Millisecond
	deadline := u.Now() + grantDuration
	var startedCount atomic.Int64
	ForEach(u.Run, make([]struct{}, workerCount), func(struct{}) {
		for number := int(startedCount.Add(1)); number <= u.size; number = int(startedCount.Add(1)) {
			lease, err := u.client.GrantLease(u.Context, max(deadline-u.Now(), time.Second))
			u.Must(err)
			_, err = u.client.Txn(u.Context, u.newPuts(number*keysPerLease, keysPerLease, nil, lease.ID))
			u.Must(err)
		}
	})
	u.Sleep(deadline - u.Now())
	u.WaitUntil("the leases expire", func(ctx context.Context) error {
		keyCount, _, err := u.client.Count(ctx, client.Prefix(u.prefix))
		if err == nil && keyCount > 0 {
			return fmt.Errorf("%d keys remain", keyCount)
		}
		return err
	})
}

// queueForLock makes u.size workers wait for one lock, and at the end withdraw together.
func queueForLock(u *heavyUser) {
	u.repeat(u.size, func(ctx context.Context, _ int) error {
		lock, err := u.client.Lock(ctx, u.prefix+"lock", time.Minute)
		if err != nil {
			return err
		}
		return lock.Unlock(ctx)
	})
}
