package compat

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

// etcdImport is a snapshot of etcd, and the files from which peerlog creates a cluster of one voter.
type etcdImport struct {
	t                       *testing.T
	directory, snapshotPath string
	etcdAddress             string
}

func newEtcdImport(t *testing.T, endpoint string) *etcdImport {
	directory := t.TempDir()
	addresses, err := cluster.FindFreeAddresses(2)
	require.NoError(t, err)
	snapshotPath := filepath.Join(directory, "etcd.db")
	members := fmt.Sprintf(`members = [
		{ name = "voter-1", role = "voter", addresses = [%q] },
		{ name = "admin", role = "client", admin = true },
	]`, addresses[1])
	require.NoError(t, os.WriteFile(filepath.Join(directory, "members.toml"), []byte(members), 0o600))
	save := exec.Command(executables.Etcdctl, "--endpoints", endpoint, "snapshot", "save", snapshotPath)
	output, err := save.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return &etcdImport{t: t, directory: directory, snapshotPath: snapshotPath, etcdAddress: addresses[0]}
}

func (i *etcdImport) runRestore() (string, error) {
	command := exec.Command(executables.Peerlog,
		"restore", "--from-etcd", i.snapshotPath, "--members", "members.toml", "--dir", "cluster")
	command.Dir = i.directory
	output, err := command.CombinedOutput()
	return string(output), err
}

func (i *etcdImport) startCluster() *clientv3.Client {
	output, err := i.runRestore()
	require.NoError(i.t, err, output)
	var voter cluster.Group
	i.t.Cleanup(voter.Stop)
	environment := []string{"PEERLOG_ETCD_ADDRESS=" + i.etcdAddress, "PEERLOG_HTTP_ADDRESS=127.0.0.1:0"}
	require.NoError(i.t, voter.Start(filepath.Join(i.directory, "voter.log"), environment,
		executables.Peerlog, "node", "--config", filepath.Join(i.directory, "cluster", "voter-1", "node.toml")))
	client := newClient(i.t, i.etcdAddress)
	require.NoError(i.t, voter.WaitUntil(func(ctx context.Context, _ int) error {
		_, err := client.Get(ctx, "any")
		return err
	}))
	return client
}

// writeRandomHistory leaves overwritten, deleted and leased keys, of more bytes than one batch of an import.
func writeRandomHistory(t *testing.T, client *clientv3.Client, lease clientv3.LeaseID) (revision int64) {
	random := rand.New(rand.NewPCG(1, 0))
	for step := range 600 {
		var operations []clientv3.Op
		for _, number := range random.Perm(400)[:3] {
			key, value := fmt.Sprint("key/", number), fmt.Sprint(step, strings.Repeat("v", random.IntN(100<<10)))
			choices := []clientv3.Op{
				clientv3.OpPut(key, value), clientv3.OpPut(key, value), clientv3.OpPut(key, ""),
				clientv3.OpPut(key, value, clientv3.WithLease(lease)), clientv3.OpDelete(key),
			}
			operations = append(operations, choices[random.IntN(len(choices))])
		}
		response, err := client.Txn(t.Context()).Then(operations...).Commit()
		require.NoError(t, err)
		revision = response.Header.Revision
		if step == 300 {
			_, err := client.Compact(t.Context(), revision, clientv3.WithCompactPhysical())
			require.NoError(t, err)
		}
	}
	return revision
}

func TestImportKeepsRevisionsLeasesAndLocks(t *testing.T) {
	ctx, endpoint := newContext(t), startEtcd(t)
	etcd := newClient(t, endpoint)
	lease, err := etcd.Grant(ctx, 600)
	require.NoError(t, err)
	session, err := concurrency.NewSession(etcd, concurrency.WithTTL(600))
	require.NoError(t, err)
	holder := concurrency.NewMutex(session, "dock")
	require.NoError(t, holder.Lock(ctx))
	revision := writeRandomHistory(t, etcd, lease.ID)
	peerlog := newEtcdImport(t, endpoint).startCluster()

	requireSameKeys := func(options ...clientv3.OpOption) {
		t.Helper()
		expected, err := etcd.Get(ctx, "", append(options, clientv3.WithPrefix())...)
		require.NoError(t, err)
		actual, err := peerlog.Get(ctx, "", append(options, clientv3.WithPrefix())...)
		require.NoError(t, err)
		require.Greater(t, len(expected.Kvs), 100)
		require.Empty(t, cmp.Diff(expected.Kvs, actual.Kvs, compareOptions...))
	}
	requireSameKeys()
	_, err = peerlog.Get(ctx, "key/1", clientv3.WithRev(revision-1))
	require.ErrorIs(t, err, rpctypes.ErrCompacted)
	resumed := <-peerlog.Watch(ctx, "key/1", clientv3.WithRev(revision+1))
	require.ErrorIs(t, resumed.Err(), rpctypes.ErrCompacted)

	renewal, err := peerlog.KeepAliveOnce(ctx, lease.ID)
	require.NoError(t, err)
	require.EqualValues(t, 600, renewal.TTL)
	for _, client := range []*clientv3.Client{etcd, peerlog} {
		_, err := client.Revoke(ctx, lease.ID)
		require.NoError(t, err)
	}
	requireSameKeys()

	waiterSession, err := concurrency.NewSession(peerlog)
	require.NoError(t, err)
	waiter := concurrency.NewMutex(waiterSession, "dock")
	require.ErrorIs(t, waiter.TryLock(ctx), concurrency.ErrLocked)
	guarded, err := peerlog.Txn(ctx).If(holder.IsOwner()).Then(clientv3.OpDelete(holder.Key())).Commit()
	require.NoError(t, err)
	require.True(t, guarded.Succeeded)
	require.NoError(t, waiter.TryLock(ctx))
	require.Greater(t, waiter.Header().Revision, revision)
}

func TestImportOfAnEmptyEtcd(t *testing.T) {
	_, err := newEtcdImport(t, startEtcd(t)).startCluster().Put(newContext(t), "first", "value")
	require.NoError(t, err)
}

func TestImportRefusesBadSnapshots(t *testing.T) {
	endpoint := startEtcd(t)
	_, err := newClient(t, endpoint).Put(newContext(t), strings.Repeat("k", 5000), "value")
	require.NoError(t, err)
	i := newEtcdImport(t, endpoint)
	intact, err := os.ReadFile(i.snapshotPath)
	require.NoError(t, err)
	for expected, content := range map[string][]byte{
		"has 5000 bytes, above the limit of 4096": intact,
		"does not end with a checksum":            intact[:len(intact)-32],
		"does not match its checksum":             append([]byte{^intact[0]}, intact[1:]...),
	} {
		require.NoError(t, os.WriteFile(i.snapshotPath, content, 0o600))
		output, err := i.runRestore()
		require.Error(t, err)
		require.Contains(t, output, expected)
		require.NoDirExists(t, filepath.Join(i.directory, "cluster"))
	}
}
