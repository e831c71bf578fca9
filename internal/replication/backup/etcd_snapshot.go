package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/kv"
)

// The layout of etcd's database, as in its packages mvcc and schema. A key of the bucket "key" is
//
//	revision (8 bytes, big-endian) | '_' | index within the revision (8 bytes) | 't' for a deletion
const (
	etcdRevisionBytes = 17
	// etcdPageAlignment divides the size of a database, so the remainder of a snapshot is its checksum.
	etcdPageAlignment = 512
)

var errNoEtcdChecksum = errors.New("the file does not end with a checksum, so it is truncated or is not from " +
	"`etcdctl snapshot save`; the database of a member can lack acknowledged writes")

// etcdSnapshot reads a file of `etcdctl snapshot save`.
type etcdSnapshot struct{ keys, leases, metadata *bbolt.Bucket }

// useEtcdSnapshot verifies the file at path, and calls use with it.
func useEtcdSnapshot(path string, use func(etcdSnapshot) error) error {
	if err := verifyEtcdChecksum(path); err != nil {
		return err
	}
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer database.Close()
	return database.View(func(transaction *bbolt.Tx) error {
		snapshot := etcdSnapshot{
			keys:     transaction.Bucket([]byte("key")),
			leases:   transaction.Bucket([]byte("lease")),
			metadata: transaction.Bucket([]byte("meta")),
		}
		if snapshot.keys == nil || snapshot.leases == nil || snapshot.metadata == nil {
			return errors.New(`the database lacks one of etcd's buckets "key", "lease" and "meta"`)
		}
		return use(snapshot)
	})
}

func verifyEtcdChecksum(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size()%etcdPageAlignment != sha256.Size {
		return errNoEtcdChecksum
	}
	hasher := sha256.New()
	if _, err := io.CopyN(hasher, file, info.Size()-sha256.Size); err != nil {
		return err
	}
	stored, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	if !bytes.Equal(stored, hasher.Sum(nil)) {
		return errors.New("the file does not match its checksum, so it is damaged")
	}
	return nil
}

// getRevision returns the newest revision. A compaction can have removed its deletions.
func (s etcdSnapshot) getRevision() uint64 {
	revision := uint64(record.InitialLogIndex)
	lastKey, _ := s.keys.Cursor().Last()
	for _, encoded := range [][]byte{lastKey, s.metadata.Get([]byte("scheduledCompactRev"))} {
		if len(encoded) >= etcdRevisionBytes {
			revision = max(revision, binary.BigEndian.Uint64(encoded))
		}
	}
	return revision
}

func (s etcdSnapshot) listLeases() (leases []kv.ImportedLease, err error) {
	err = s.leases.ForEach(func(_, value []byte) error {
		// The stored message is in etcd's server module. It has the ID in field 1 and the TTL in field 2.
		var stored etcdserverpb.LeaseGrantRequest
		if err := proto.Unmarshal(value, &stored); err != nil {
			return fmt.Errorf("decode a lease: %w", err)
		}
		id, seconds := stored.TTL, stored.ID // this message has those two fields in the opposite order
		ttl := time.Duration(min(seconds, int64(kv.MaxLeaseTTL/time.Second))) * time.Second
		leases = append(leases, kv.ImportedLease{ID: id, TTL: ttl})
		return nil
	})
	return leases, err
}

// visitLiveKeys passes the newest version of each key that exists to visit, in the order of their revisions.
func (s etcdSnapshot) visitLiveKeys(visit func(record.KeyValue) error) error {
	modRevisions := map[string]int64{}
	err := s.visitVersions(func(version *mvccpb.KeyValue, isDeletion bool) error {
		if isDeletion {
			delete(modRevisions, string(version.Key))
		} else {
			modRevisions[string(version.Key)] = version.ModRevision
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.visitVersions(func(version *mvccpb.KeyValue, isDeletion bool) error {
		if isDeletion || modRevisions[string(version.Key)] != version.ModRevision {
			return nil
		}
		return visit(record.KeyValue{
			Key: version.Key, Value: version.Value, Version: uint64(version.Version), Lease: version.Lease,
			CreateIndex: uint64(version.CreateRevision), ModIndex: uint64(version.ModRevision),
		})
	})
}

func (s etcdSnapshot) visitVersions(visit func(version *mvccpb.KeyValue, isDeletion bool) error) error {
	return s.keys.ForEach(func(revision, value []byte) error {
		version := &mvccpb.KeyValue{}
		if err := proto.Unmarshal(value, version); err != nil {
			return fmt.Errorf("decode revision %x: %w", revision, err)
		}
		return visit(version, len(revision) > etcdRevisionBytes)
	})
}
