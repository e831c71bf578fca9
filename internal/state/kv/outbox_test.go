package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/store"
)

var outboxClusterID = identity.ClusterID{7}

// outboxFixture has the leaf "van", which may write nothing, and its caller "van-app".
type outboxFixture struct {
	*fixture
	leafKey, callerKey identity.PrivateKey
	signer             *queued.Signer
	nowUnixMillis      int64
}

func newOutboxFixture(t *testing.T, clusterVersion version.Protocol) *outboxFixture {
	f := &outboxFixture{
		fixture: newFixtureAtVersion(t, clusterVersion), nowUnixMillis: 1_800_000_000_000,
		leafKey: identity.GeneratePrivateKey(), callerKey: identity.GeneratePrivateKey(),
	}
	f.signer = queued.NewSigner(f.callerKey)
	f.applyMemberChange(protocol.MemberChange{Add: []membership.Member{f.describeLeaf(), f.describeCaller()}})
	return f
}

func (f *outboxFixture) describeLeaf() membership.Member {
	return membership.Member{Name: "van", Key: f.leafKey.Public(), Role: membership.RoleLeaf, Read: []string{"van/"}}
}

func (f *outboxFixture) describeCaller() membership.Member {
	return membership.Member{
		Name: "van-app", Key: f.callerKey.Public(), Role: membership.RoleClient, Write: []string{"van/"},
	}
}

func (f *outboxFixture) applyMemberChange(change protocol.MemberChange) {
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: &change})
	f.commit()
}

// signPuts returns a put of each of keys, from sequence on.
func (f *outboxFixture) signPuts(epochNumber, sequence uint64, keys ...string) queued.Batch {
	batch := queued.Batch{
		Epoch:         queued.Epoch{ClusterID: outboxClusterID, Outbox: "van", Number: epochNumber, Nonce: 1},
		FirstSequence: sequence,
	}
	for _, key := range keys {
		f.nowUnixMillis++
		batch.Writes = append(batch.Writes, queued.NewWrite(makeTxn(makePut(key, "value")).Txn, "", f.nowUnixMillis))
	}
	batch.SetLineages(0)
	f.signer.Sign(&batch)
	return batch
}

func (f *outboxFixture) evaluateUpload(batch queued.Batch, uploader identity.PrivateKey) (queued.Result, error) {
	request := &protocol.Request{Kind: protocol.KindUploadOutbox, Upload: queued.EncodeUpload(&batch, uploader)}
	upload, err := PrepareUpload(request.Upload, outboxClusterID, protocol.DefaultMaxRequestBytes, f.replica.Store)
	require.NoError(f.t, err)
	response, err := f.evaluator.Evaluate(&Write{Request: request, Access: *f.getAccess(identity.Key{1}), Upload: upload})
	f.commit()
	if err != nil {
		return queued.Result{}, err
	}
	return queued.DecodeResult(response.Status, len(batch.Writes))
}

// upload returns the code of each resolved write.
func (f *outboxFixture) upload(batch queued.Batch) []protocol.Code {
	result, err := f.evaluateUpload(batch, f.leafKey)
	require.NoError(f.t, err)
	codes := make([]protocol.Code, result.ResolvedCount)
	for _, refusal := range result.Refusals {
		codes[refusal.Index] = refusal.Code
	}
	return codes
}

// countPuts returns the version of key.
func (f *outboxFixture) countPuts(key string) uint64 {
	keyValue, _, err := f.replica.Get([]byte(key), store.Query{})
	require.NoError(f.t, err)
	return keyValue.Version
}

func TestQueuedWriteHasOnlyTheGrantsOfItsSigner(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	denied := protocol.CodePermissionDenied
	require.Equal(t, []protocol.Code{0, denied, 0}, f.upload(f.signPuts(1, 1, "van/a", "depot/a", "van/b")))
	f.signer = queued.NewSigner(f.leafKey)
	require.Equal(t, []protocol.Code{denied}, f.upload(f.signPuts(1, 4, "van/c")))
	require.Equal(t, []string{"van/a", "van/b"}, f.listKeys(store.SpaceUser))
}

func TestLeafCannotAlterOrMoveAQueuedWrite(t *testing.T) {
	forgedBody := queued.NewWrite(makeTxn(makePut("van/forged", "value")).Txn, "", 0).Body
	for name, alter := range map[string]func(*queued.Batch){
		"body":         func(b *queued.Batch) { b.Writes[0].Body = forgedBody },
		"time":         func(b *queued.Batch) { b.Writes[0].QueuedUnixMillis++ },
		"request name": func(b *queued.Batch) { b.Writes[0].RequestName = "other" },
		"sequence":     func(b *queued.Batch) { b.FirstSequence++ },
		"epoch number": func(b *queued.Batch) { b.Epoch.Number++ },
		"nonce":        func(b *queued.Batch) { b.Epoch.Nonce++ },
		"order":        func(b *queued.Batch) { b.Writes[0], b.Writes[1] = b.Writes[1], b.Writes[0] },
		"linked body": func(b *queued.Batch) {
			b.Writes[0].Body, b.Writes[0].Signature, b.Writes[1].IsLinked = forgedBody, nil, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOutboxFixture(t, version.Current)
			batch := f.signPuts(1, 1, "van/a", "van/b")
			alter(&batch)
			require.Equal(t, protocol.CodePermissionDenied, f.upload(batch)[0])
			require.Zero(t, f.countPuts("van/a")+f.countPuts("van/forged"))
		})
	}
}

func TestOnlyTheNamedLeafMovesAMark(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	other := identity.GeneratePrivateKey()
	f.applyMemberChange(protocol.MemberChange{
		Add: []membership.Member{{Name: "bus", Key: other.Public(), Role: membership.RoleLeaf, Read: []string{"bus/"}}},
	})
	batch := f.signPuts(1, 1, "van/a")
	_, err := f.evaluateUpload(batch, other)
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))

	moved := batch
	moved.Epoch.Outbox = "bus"
	result, err := f.evaluateUpload(moved, other)
	require.NoError(t, err)
	require.Len(t, result.Refusals, 1)

	altered := queued.EncodeUpload(&batch, f.leafKey)
	altered[len(altered)/2]++
	_, err = PrepareUpload(altered, outboxClusterID, protocol.DefaultMaxRequestBytes, nil)
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
	require.Equal(t, []protocol.Code{0}, f.upload(batch))
}

func TestLeafCannotReplayAWriteWhoseMarkIsForgotten(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	first := f.signPuts(1, 2, "van/a")
	refused := f.signPuts(1, 3, "later/a")
	f.upload(first)
	f.upload(refused)
	caller := f.describeCaller()
	caller.Write = membership.AllPrefixes
	f.applyMemberChange(protocol.MemberChange{Update: []membership.Member{caller}})
	require.Equal(t, []protocol.Code{protocol.CodePermissionDenied}, f.upload(refused), "a refusal is final")

	for epochNumber := range uint64(maxFormerMarks + 1) {
		f.upload(f.signPuts(2+epochNumber, 1, "van/filler"))
	}
	// The leaf has a new write signed at an earlier position of the forgotten epoch, which then has a mark again.
	require.Equal(t, []protocol.Code{0}, f.upload(f.signPuts(1, 1, "van/b")))
	require.Equal(t, []protocol.Code{protocol.CodeUnknownOutcome}, f.upload(first))
	require.Equal(t, []protocol.Code{protocol.CodeUnknownOutcome}, f.upload(refused))
	require.EqualValues(t, 1, f.countPuts("van/a"))
	require.Zero(t, f.countPuts("later/a"))
}

func TestMarkOutlastsTheKeyAndTheRemovalOfItsLeaf(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	batch := f.signPuts(1, 1, "van/a", "van/b", "van/c")
	f.upload(batch.Slice(0, 1))

	f.leafKey = identity.GeneratePrivateKey()
	f.applyMemberChange(protocol.MemberChange{Update: []membership.Member{f.describeLeaf()}})
	require.Equal(t, []protocol.Code{0, 0}, f.upload(batch.Slice(0, 2)))

	f.applyMemberChange(protocol.MemberChange{Remove: []string{"van"}})
	_, err := f.evaluateUpload(batch, f.leafKey)
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
	f.applyMemberChange(protocol.MemberChange{Add: []membership.Member{f.describeLeaf()}})
	f.changeLeader()

	f.callerKey = identity.GeneratePrivateKey()
	f.applyMemberChange(protocol.MemberChange{Update: []membership.Member{f.describeCaller()}})
	require.Equal(t, []protocol.Code{0, 0, protocol.CodePermissionDenied}, f.upload(batch), "a former key has no grant")
	require.Equal(t, []uint64{1, 1, 0}, []uint64{f.countPuts("van/a"), f.countPuts("van/b"), f.countPuts("van/c")})
}

func TestSkippedWriteIsNeverReportedAsApplied(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	batch := f.signPuts(1, 1, "van/a", "van/b")
	require.Equal(t, []protocol.Code{0}, f.upload(batch.Slice(1, 2)))
	require.Equal(t, []protocol.Code{protocol.CodeUnknownOutcome, 0}, f.upload(batch))
	require.Zero(t, f.countPuts("van/a"))
}

func TestWriteOfAnotherClusterAppliesOnlyInOneThatWasRestoredFromIt(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	batch := f.signPuts(1, 1, "van/a", "van/b")
	batch.Epoch.ClusterID = identity.ClusterID{8}
	f.signer.Sign(&batch)
	require.Equal(t, []protocol.Code{protocol.CodeUnknownOutcome}, f.upload(batch.Slice(0, 1)))
	change := NewOriginChange(batch.Epoch.ClusterID)
	f.evaluator.addChange(change.Kind, change.KeyValue)
	require.Equal(t, []protocol.Code{0}, f.upload(batch.Slice(1, 2)))
	require.Equal(t, []string{"van/b"}, f.listKeys(store.SpaceUser))
}

func TestWriteThatIsQueuedTwiceWithOneRequestIDAppliesOnce(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	batch := f.signPuts(1, 1, "van/a", "van/a")
	batch.Writes[0].RequestName, batch.Writes[1].RequestName = "scan-1", "scan-1"
	f.signer.Sign(&batch)
	require.Equal(t, []protocol.Code{0, 0}, f.upload(batch))
	require.EqualValues(t, 1, f.countPuts("van/a"))
}

func TestUploadNeedsClusterVersion3(t *testing.T) {
	f := newOutboxFixture(t, version.V2)
	_, err := f.evaluateUpload(f.signPuts(1, 1, "van/a"), f.leafKey)
	require.Equal(t, protocol.CodeUnsupported, protocol.GetCode(err))
}

func TestExpensiveUploadEndsEarly(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	for index := range 2000 {
		f.mustEvaluate(makeTxn(makePut(fmt.Sprint("van/old/", index), "")))
	}
	f.commit()
	batch := f.signPuts(1, 1, "replaced", "van/a")
	deletion := protocol.Operation{Kind: protocol.OperationDelete, KeyRange: protocol.NewPrefixRange([]byte("van/old/"))}
	batch.Writes[0] = queued.NewWrite(makeTxn(deletion).Txn, "", 1)
	f.signer.Sign(&batch)
	require.Equal(t, []protocol.Code{0}, f.upload(batch))
	require.Equal(t, []protocol.Code{0}, f.upload(batch.Slice(1, 2)))
	require.Equal(t, []string{"van/a"}, f.listKeys(store.SpaceUser))
}

func TestMarkNeverExpires(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	batch := f.signPuts(1, 1, "van/a", "van/b")
	f.upload(batch.Slice(0, 1))
	f.advanceClock(400 * 24 * time.Hour)
	f.changeLeader()
	require.Equal(t, []protocol.Code{0, 0}, f.upload(batch))
	require.Equal(t, []uint64{1, 1}, []uint64{f.countPuts("van/a"), f.countPuts("van/b")})
}
