package lock_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/state/lock"
)

// executeCreation sends an etcd transaction that creates key if it is missing, and then runs operations.
func (b *backend) executeCreation(
	key, value string, lease int64, operations ...protocol.Operation,
) (*protocol.Response, error) {
	keyRange := protocol.KeyRange{Key: []byte(key)}
	put := protocol.Operation{Kind: protocol.OperationPut, KeyRange: keyRange, Value: []byte(value), Lease: lease}
	isMissing := protocol.Compare{KeyRange: keyRange, Field: protocol.FieldCreateIndex}
	return b.Execute(b.t.Context(), &protocol.Request{
		Kind: protocol.KindTxn, Origin: protocol.Origin{Forwarded: true},
		Txn: &protocol.Txn{
			Compares: []protocol.Compare{isMissing},
			Then:     append([]protocol.Operation{put}, operations...),
		},
	})
}

// createKey sends, with an empty value, the transaction with which npm's etcd3 takes a lock.
func (b *backend) createKey(key, value string, lease int64) (isCreated bool) {
	response, err := b.executeCreation(key, value, lease)
	require.NoError(b.t, err)
	return response.Txn.Succeeded
}

func TestContendersWaitForAPlainHolder(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		require.True(t, b.createKey("dock", "", 1))
		busy, isBusy := errors.AsType[*lock.BusyError](startAttemptWithMode(t, b, newRunner(t), 2, lock.ModeTry).err)
		require.True(t, isBusy)
		require.Equal(t, name, busy.HolderKey)

		first, second := startAttempt(t, b, 3), startAttemptWithMode(t, b, newRunner(t), 4, lock.ModeReplace)
		require.Nil(t, first.lock)
		first.cancel()
		require.Nil(t, second.lock)
		require.NoError(t, second.err)
		b.revoke(1)
		require.NotNil(t, second.lock)
	})
}

func TestCampaignIgnoresAPlainHolder(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		require.True(t, b.createKey("dock", "", 1))
		require.NotNil(t, startRequest(t, b, newRunner(t), lock.Request{Name: name, Lease: 2, IsCampaign: true}).lock)
	})
}

func TestPlainLockFailsWhileTheLockHasAContender(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		require.True(t, b.createKey("dock/nested", "", 3))
		holder := startAttempt(t, b, 1)
		b.revoke(3)
		_, err := b.executeCreation("dock", "", 2)
		require.Equal(t, protocol.CodeLockHeld, protocol.GetCode(err), "a failed compare would mean that the key exists")
		require.True(t, b.release(holder.lock))
		require.True(t, b.createKey("dock/nested", "", 4))
		require.True(t, b.createKey("dock", "", 2))
	})
}

func TestMutexJoinFailsWhileAnotherLeaseHoldsThePlainLock(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		readOwner := protocol.Operation{
			Kind: protocol.OperationRange, KeyRange: protocol.NewPrefixRange([]byte("dock/")),
			Range: &protocol.RangeOptions{SortField: protocol.FieldCreateIndex, Limit: 1},
		}
		require.True(t, b.createKey("dock", "", 1))
		_, err := b.executeCreation("dock/2", "", 2, readOwner)
		require.Equal(t, protocol.CodeLockHeld, protocol.GetCode(err))
		_, err = b.executeCreation("dock/1", "", 1, readOwner)
		require.NoError(t, err, "the holder's own lease")
		require.True(t, b.createKey("dock/3", "candidate", 3), "clientv3's Campaign")
		b.revoke(1)
		_, err = b.executeCreation("dock/2", "", 2, readOwner)
		require.NoError(t, err)
	})
}

func TestLockHolderIsThePlainHolderAndNotItsWaiter(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		getHolderKey := func(caller lock.Backend) string {
			holder, _, err := lock.GetLockHolder(t.Context(), caller, name)
			require.NoError(t, err)
			return string(holder.Key)
		}
		require.True(t, b.createKey("dock", "", 1))
		require.Equal(t, "dock", getHolderKey(b))
		require.Nil(t, startAttempt(t, b, 2).lock)
		require.Equal(t, "dock", getHolderKey(b))
		b.revoke(1)
		require.Equal(t, "dock/2", getHolderKey(b))
		require.Equal(t, "dock/2", getHolderKey(queueOnlyBackend{b}))
	})
}

func TestDataAtTheNameOfALockIsNoHolder(t *testing.T) {
	for _, data := range []struct {
		value string
		lease int64
	}{{"value", 3}, {"", 0}, {"", 1}} {
		runTest(t, func(t *testing.T, b *backend) {
			holder := startAttempt(t, b, 1)
			require.True(t, b.createKey("dock", data.value, data.lease))
			require.True(t, b.release(holder.lock))
			require.NotNil(t, startAttempt(t, b, 1).lock)
		})
	}
}

func TestWaitEndsWhenAPlainHolderBecomesData(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		require.True(t, b.createKey("dock", "", 1))
		waiter := startAttempt(t, b, 2)
		require.Nil(t, waiter.lock)
		put := protocol.Operation{Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: name}}
		b.mustExecute(&protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{put}}})
		synctest.Wait()
		require.NotNil(t, waiter.lock)
	})
}

// queueOnlyBackend has grants for the queue of the lock, and none for the key with its name.
type queueOnlyBackend struct{ *backend }

func (b queueOnlyBackend) Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	checkGrant := func(keys protocol.KeyRange) error {
		if !keys.IsWithin(membership.PrefixIndex{"dock/"}) {
			return protocol.Errorf(protocol.CodePermissionDenied, "no grant for %s", keys)
		}
		return nil
	}
	if err := kv.VisitRanges(request.Txn, checkGrant, checkGrant); err != nil {
		return nil, err
	}
	return b.backend.Execute(ctx, request)
}

func TestLockNeedsNoGrantForTheKeyWithItsName(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		holder, waiter := startAttempt(t, queueOnlyBackend{b}, 1), startAttempt(t, queueOnlyBackend{b}, 2)
		require.True(t, b.release(holder.lock))
		require.NotNil(t, waiter.lock)
	})
}
