package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/delvane/peerlog/internal/base/identity"
)

// writeEtcdSnapshot returns the path of a snapshot whose only key, "large", has valueBytes of incompressible data.
func writeEtcdSnapshot(t *testing.T, valueBytes int) string {
	const revision = 2
	stored := &mvccpb.KeyValue{
		Key: []byte("large"), Value: make([]byte, valueBytes), CreateRevision: revision, ModRevision: revision, Version: 1,
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(stored.Value) // it never fails
	encoded, err := proto.Marshal(stored)
	require.NoError(t, err)
	revisionKey := make([]byte, etcdRevisionBytes)
	binary.BigEndian.PutUint64(revisionKey, revision)

	path := filepath.Join(t.TempDir(), "etcd.db")
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true})
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		for _, name := range []string{"key", "lease", "meta"} {
			if _, err := transaction.CreateBucket([]byte(name)); err != nil {
				return err
			}
		}
		return transaction.Bucket([]byte("key")).Put(revisionKey, encoded)
	}))
	require.NoError(t, database.Close())
	content, err := os.ReadFile(path)
	checksum := sha256.Sum256(content)
	require.NoError(t, errors.Join(err, os.WriteFile(path, append(content, checksum[:]...), 0o600)))
	return path
}

func TestImportRefusesAValueThatNoBackupCanHold(t *testing.T) {
	err := openMemoryReplica(t).LoadEtcdSnapshot(t.Context(), writeEtcdSnapshot(t, maxImportedValueBytes+1))
	require.ErrorContains(t, err, `the value of key "large" has 16777217 bytes, above the limit of 16777216`)

	imported := openMemoryReplica(t)
	require.NoError(t, imported.LoadEtcdSnapshot(t.Context(), writeEtcdSnapshot(t, maxImportedValueBytes)))
	var file bytes.Buffer
	require.NoError(t, imported.Save(t.Context(), identity.NewClusterID(), &file))
	_, err = Verify(&file)
	require.NoError(t, err)
}
