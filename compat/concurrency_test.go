package compat

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

func newSession(t *testing.T, endpoint string, options ...concurrency.SessionOption) *concurrency.Session {
	t.Helper()
	session, err := concurrency.NewSession(newClient(t, endpoint), options...)
	require.NoError(t, err)
	t.Cleanup(session.Orphan)
	return session
}

func runAsync(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func TestConcurrency(t *testing.T) {
	endpoints := startPeerlog(t, cluster.PeerlogOptions{}).GetEndpoints()
	client := newClient(t, endpoints...)

	t.Run("Mutex and the Lock service exclude each other", func(t *testing.T) {
		var holderCount, lastToken atomic.Int64
		checkExclusive := func(ctx context.Context, key string) error {
			defer holderCount.Add(-1)
			count := holderCount.Add(1)
			response, err := client.Get(ctx, key)
			if err != nil {
				return err
			}
			token := response.Kvs[0].CreateRevision
			if previous := lastToken.Swap(token); count != 1 || holderCount.Load() != 1 || token <= previous {
				return fmt.Errorf("%d holders; token %d follows %d", count, token, previous)
			}
			return nil
		}
		group, ctx := errgroup.WithContext(newContext(t))
		for index := range 6 {
			session := newSession(t, endpoints[index%3])
			mutex, locks := concurrency.NewMutex(session, "mutex"), lockpb.NewLockClient(session.Client().ActiveConnection())
			acquire := func() (string, error) { err := mutex.Lock(ctx); return mutex.Key(), err }
			if index%2 == 1 {
				acquire = func() (string, error) {
					response, err := locks.Lock(ctx, &lockpb.LockRequest{Name: []byte("mutex"), Lease: int64(session.Lease())})
					return string(response.GetKey()), err
				}
			}
			group.Go(func() error {
				for range 20 {
					key, err := acquire()
					if err == nil {
						err = checkExclusive(ctx, key)
					}
					if err == nil {
						_, err = locks.Unlock(ctx, &lockpb.UnlockRequest{Key: []byte(key)})
					}
					if err != nil {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
	})

	t.Run("an expired holder is fenced", func(t *testing.T) {
		ctx := newContext(t)
		paused := newSession(t, endpoints[0], concurrency.WithTTL(2))
		stale, successor := concurrency.NewMutex(paused, "fence"), concurrency.NewMutex(newSession(t, endpoints[1]), "fence")
		require.NoError(t, stale.Lock(ctx))
		require.ErrorIs(t, successor.TryLock(ctx), concurrency.ErrLocked)
		paused.Orphan()
		require.NoError(t, successor.Lock(ctx))
		for mutex, expected := range map[*concurrency.Mutex]bool{stale: false, successor: true} {
			response, err := client.Txn(ctx).If(mutex.IsOwner()).Then(clientv3.OpPut("guarded", mutex.Key())).Commit()
			require.NoError(t, err)
			require.Equal(t, expected, response.Succeeded)
		}
	})

	t.Run("a waiter leaves when its lease or its call ends", func(t *testing.T) {
		ctx := newContext(t)
		require.NoError(t, concurrency.NewMutex(newSession(t, endpoints[0]), "queue").Lock(ctx))
		waiter := newSession(t, endpoints[1])
		startWaiter := func(ctx context.Context) <-chan error {
			defer waitForKeyCount(t, client, "queue/", 2)
			return runAsync(func() error {
				_, err := lockpb.NewLockClient(waiter.Client().ActiveConnection()).Lock(ctx, &lockpb.LockRequest{Name: []byte("queue"), Lease: int64(waiter.Lease())})
				return err
			})
		}
		cancelledCtx, cancel := context.WithCancel(ctx)
		result := startWaiter(cancelledCtx)
		cancel()
		require.Error(t, <-result)
		waitForKeyCount(t, client, "queue/", 1)

		result = startWaiter(ctx)
		require.NoError(t, waiter.Close())
		require.ErrorIs(t, <-result, rpctypes.ErrGRPCLeaseNotFound)
	})

	t.Run("Election", func(t *testing.T) {
		ctx := newContext(t)
		first, second := concurrency.NewElection(newSession(t, endpoints[0]), "chief"), concurrency.NewElection(newSession(t, endpoints[1]), "chief")
		_, err := first.Leader(ctx)
		require.ErrorIs(t, err, concurrency.ErrElectionNoLeader)
		observed := second.Observe(ctx)
		stream, err := electionpb.NewElectionClient(newConnection(t, endpoints[2])).Observe(ctx, &electionpb.LeaderRequest{Name: []byte("chief")})
		require.NoError(t, err)
		requireObserved := func(expected string) {
			t.Helper()
			require.Equal(t, expected, string((<-observed).Kvs[0].Value))
			response, err := stream.Recv()
			require.NoError(t, err)
			require.Equal(t, expected, string(response.Kv.Value))
		}

		require.NoError(t, first.Campaign(ctx, "first"))
		requireObserved("first")
		elected := runAsync(func() error { return second.Campaign(ctx, "second") })
		waitForKeyCount(t, client, "chief/", 2)
		require.NoError(t, first.Proclaim(ctx, "updated"))
		requireObserved("updated")
		require.Empty(t, elected)
		require.NoError(t, first.Resign(ctx))
		require.NoError(t, <-elected)
		requireObserved("second")
	})

	for name, isolation := range map[string]concurrency.Isolation{
		"SerializableSnapshot": concurrency.SerializableSnapshot, "Serializable": concurrency.Serializable, "RepeatableReads": concurrency.RepeatableReads,
	} {
		t.Run("STM "+name, func(t *testing.T) {
			const accountCount, workerCount, transferCount = 4, 6, 25
			add := func(stm concurrency.STM, key string, amount int) {
				balance, _ := strconv.Atoi(stm.Get(name + key)) // a missing key holds 0
				stm.Put(name+key, strconv.Itoa(balance+amount))
			}
			group, ctx := errgroup.WithContext(newContext(t))
			for worker := range workerCount {
				client := newClient(t, endpoints[worker%3])
				group.Go(func() (err error) {
					for transfer := 0; transfer < transferCount && err == nil; transfer++ {
						_, err = concurrency.NewSTM(client, func(stm concurrency.STM) error {
							add(stm, fmt.Sprint("/account/", worker%accountCount), -transfer)
							add(stm, fmt.Sprint("/account/", transfer%accountCount), transfer)
							add(stm, "/transfers", 1)
							return nil
						}, concurrency.WithIsolation(isolation), concurrency.WithAbortContext(ctx))
					}
					return err
				})
			}
			require.NoError(t, group.Wait())
			response, err := client.Get(newContext(t), name+"/", clientv3.WithPrefix())
			require.NoError(t, err)
			require.Len(t, response.Kvs, accountCount+1)
			total := 0
			for _, account := range response.Kvs[:accountCount] {
				balance, err := strconv.Atoi(string(account.Value))
				require.NoError(t, err)
				total += balance
			}
			require.Zero(t, total)
			require.Equal(t, strconv.Itoa(workerCount*transferCount), string(response.Kvs[accountCount].Value))
		})
	}
}

func TestLockSurvivesLeaderKill(t *testing.T) {
	ctx, peerlog := newContext(t), startPeerlog(t, cluster.PeerlogOptions{})
	leader, others := waitForLeader(t, peerlog)
	client := newClient(t, others[0].EtcdAddress)
	holder, waiter := concurrency.NewMutex(newSession(t, others[0].EtcdAddress), "dock"), newSession(t, others[1].EtcdAddress)
	require.NoError(t, holder.Lock(ctx))
	acquired := runAsync(func() error {
		_, err := lockpb.NewLockClient(waiter.Client().ActiveConnection()).Lock(ctx, &lockpb.LockRequest{Name: []byte("dock"), Lease: int64(waiter.Lease())})
		return err
	})
	waitForKeyCount(t, client, "dock/", 2)

	require.NoError(t, peerlog.Signal(leader, os.Kill))
	response, err := client.Txn(ctx).If(holder.IsOwner()).Then(clientv3.OpPut("guarded", "1")).Commit()
	require.NoError(t, err)
	require.True(t, response.Succeeded)
	require.Empty(t, acquired)
	require.NoError(t, holder.Unlock(ctx))
	require.NoError(t, <-acquired)
}
