package outbox

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
)

const (
	diskRoot        = "/disk"
	outboxDirectory = diskRoot + "/outbox"
	grantedTopic    = "truck/scan"
)

var (
	leafKey   = identity.GeneratePrivateKey()
	callerKey = identity.GeneratePrivateKey()
	leaderKey = identity.GeneratePrivateKey()
	voterKey  = leaderKey.Public()
	clusterID = identity.ClusterID{7}

	errInjected = errors.New("injected failure")
)

// fixture connects a store on a faulty disk and its uploader to a real evaluator.
type fixture struct {
	t *testing.T

	replica   *storetest.Replica
	evaluator *kv.Evaluator
	// applied has the value of each event that the cluster has committed.
	applied []string

	content          vfs.FS
	disk             *faultfs.FS
	diskSeed         uint64
	limitBytes       int64
	clusterID        identity.ClusterID
	successionNumber uint64
	store            *Store
	uploader         *Uploader
	signer           *queued.Signer
	nowUnixMilli     int64
	// failsAfter, if positive, counts down the disk's operations. From the last on, each one fails.
	failsAfter int
	isFailing  bool
	// losesReply makes the cluster commit an upload whose leaf gets an error.
	losesReply bool
	uploads    [][]byte
}

func newFixture(t *testing.T) *fixture { return newFixtureWithVersion(t, version.Current) }

func newFixtureWithVersion(t *testing.T, clusterVersion version.Protocol) *fixture {
	members, err := membership.NewList([]membership.Member{
		{Name: "voter", Key: voterKey, Role: membership.RoleVoter},
		{Name: "truck", Key: leafKey.Public(), Role: membership.RoleLeaf, Read: []string{"truck/"}},
		{
			Name: "truck-app", Key: callerKey.Public(), Role: membership.RoleClient,
			Read: []string{"truck/"}, Write: []string{"truck/"},
		},
	})
	require.NoError(t, err)
	f := &fixture{t: t, content: vfs.NewMem(), signer: queued.NewSigner(callerKey), nowUnixMilli: 1_800_000_000_000}
	f.clusterID = clusterID
	f.replica = storetest.NewReplica(t, store.Options{InitialMembers: members, InitialVersion: clusterVersion})
	require.NoError(t, f.content.MkdirAll(diskRoot, 0o700))
	f.changeLeader()
	f.reboot()
	t.Cleanup(func() { f.disk.Close() })
	return f
}

func (f *fixture) changeLeader() { f.evaluator = kv.NewEvaluator(f.replica.Store, nil, 1000) }

// reboot loses a share of what is not synced.
func (f *fixture) reboot() {
	if f.disk != nil {
		f.disk.Close()
	}
	f.diskSeed++
	var err error
	f.disk, err = faultfs.New(faultfs.Options{
		FS: f.content, Root: diskRoot, Seed: f.diskSeed, LoseAll: f.diskSeed%3 == 0, CacheFailedPages: f.diskSeed%2 == 0,
		BeforeOperation: func(faultfs.Operation, string) error {
			f.failsAfter--
			if f.isFailing = f.isFailing || f.failsAfter == 0; f.isFailing {
				return errInjected
			}
			return nil
		},
	})
	require.NoError(f.t, err)
	f.restart()
}

// restart replaces the process, which closes nothing.
func (f *fixture) restart() {
	f.failsAfter, f.isFailing = 0, false
	logger := slog.New(slog.DiscardHandler)
	var err error
	f.store, err = OpenStore(StoreOptions{
		FS: f.disk, Directory: outboxDirectory, SegmentBytes: 1000, LimitBytes: f.limitBytes, Logger: logger,
		ClusterID: f.clusterID, SuccessionNumber: f.successionNumber,
	})
	require.NoError(f.t, err)
	f.uploader = NewUploader(UploaderConfig{
		Store: f.store, LeafKey: leafKey, GetName: func() string { return "truck" }, Upload: f.upload, Logger: logger,
		IsOnline: func() bool { return true }, ClusterID: f.clusterID,
		GetCurrentClusterID: func() identity.ClusterID { return f.clusterID },
		IsVoter:             func(key identity.Key) bool { return key == voterKey },
	})
}

func (f *fixture) copyDisk() vfs.FS {
	copied := vfs.NewMem()
	_, err := vfs.Clone(f.content, copied, diskRoot, diskRoot)
	require.NoError(f.t, err)
	return copied
}

func (f *fixture) replaceDisk(content vfs.FS) {
	f.content = content
	f.reboot()
}

func (f *fixture) upload(_ context.Context, upload []byte) ([]byte, error) {
	f.uploads = append(f.uploads, upload)
	result := f.commitUpload(upload)
	if f.losesReply {
		return nil, errInjected
	}
	if queued.NeedsSignedResult(upload) {
		result = queued.SignResult(upload, result, f.clusterID, f.replica.ClusterVersion(), leaderKey)
	}
	return result, nil
}

func (f *fixture) commitUpload(encoded []byte) (result []byte) {
	upload, err := kv.PrepareUpload(encoded, f.clusterID, protocol.DefaultMaxRequestBytes, f.replica.Store)
	require.NoError(f.t, err)
	access, err := kv.NewAccess(f.replica.Members(), voterKey, protocol.Origin{})
	require.NoError(f.t, err)
	request := &protocol.Request{Kind: protocol.KindUploadOutbox, Upload: encoded}
	response, err := f.evaluator.Evaluate(&kv.Write{Request: request, Access: access, Upload: upload})
	require.NoError(f.t, err)

	batch := f.evaluator.FinishBatch()
	entry := wal.Entry{Index: f.replica.Position().RaftIndex + 1, Term: 1, Data: batch.Encode(record.CompressionNone)}
	require.NoError(f.t, f.replica.Commit([]wal.Entry{entry}))
	f.evaluator.Release(batch)
	decoded, err := record.Decode(entry.Data)
	require.NoError(f.t, err)
	for _, change := range decoded.Changes {
		if change.Kind == record.KindEvent {
			f.applied = append(f.applied, string(change.Value))
		}
	}
	return response.Status
}

func makeAppend(topic, value string) *protocol.Txn {
	return &protocol.Txn{Then: []protocol.Operation{
		{Kind: protocol.OperationAppend, KeyRange: protocol.KeyRange{Key: []byte(topic)}, Value: []byte(value)},
	}}
}

func makeFailingAppend(value string) *protocol.Txn {
	txn := makeAppend(grantedTopic, value)
	missing := protocol.KeyRange{Key: []byte("truck/missing")}
	txn.Compares = []protocol.Compare{{KeyRange: missing, Field: protocol.FieldVersion, Number: 1}}
	return txn
}

func (f *fixture) queue(txns ...*protocol.Txn) error {
	addition := Addition{ClusterID: f.clusterID, Outbox: "truck", Writer: "truck-app"}
	for _, txn := range txns {
		f.nowUnixMilli++
		addition.Writes = append(addition.Writes, queued.NewWrite(txn, "", f.nowUnixMilli))
	}
	addition.Sign = func(batch *queued.Batch) error {
		f.signer.Sign(batch)
		return nil
	}
	_, err := f.store.Append(f.t.Context(), addition)
	return err
}

func (f *fixture) mustQueue(values ...string) {
	for _, value := range values {
		require.NoError(f.t, f.queue(makeAppend(grantedTopic, value)))
	}
}

func (f *fixture) getStatus() queued.Status {
	status, _ := f.store.GetStatus()
	return status
}

func (f *fixture) drain() {
	for f.getStatus().PendingCount > 0 {
		_, err := f.uploader.UploadNext(f.t.Context())
		require.NoError(f.t, err)
	}
}

func (f *fixture) listEntries() (entries []queued.Entry) {
	require.NoError(f.t, f.store.VisitWrites(func(entry *queued.Entry) error {
		entries = append(entries, *entry)
		return nil
	}))
	return entries
}

// getValue returns "" for a damaged write.
func getValue(entry *queued.Entry) string {
	request, err := entry.Writes[0].DecodeRequest()
	if err != nil {
		return ""
	}
	return string(request.Txn.Then[0].Value)
}

// listRefusals returns the code of each listed write by its value.
func (f *fixture) listRefusals() map[string]protocol.Code {
	codes := map[string]protocol.Code{}
	for _, entry := range f.listEntries() {
		codes[getValue(&entry)] = entry.Refusal.Code
	}
	return codes
}
