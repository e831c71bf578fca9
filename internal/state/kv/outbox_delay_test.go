package kv

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
)

// signNamedPut returns a put of key with the request ID name, at sequence.
func (f *outboxFixture) signNamedPut(sequence uint64, key, name string) queued.Batch {
	batch := f.signPuts(1, sequence, key)
	batch.Writes[0].RequestName = name
	f.signer.Sign(&batch)
	return batch
}

func TestQueuedStringIDIsRejectedOnceItsOutcomeMayBeForgotten(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	setAge := func(age time.Duration) {
		f.evaluator.getWallTime = func() time.Time { return time.UnixMilli(f.nowUnixMillis).Add(age) }
	}
	setAge(17 * time.Hour)
	require.Equal(t, []protocol.Code{0}, f.upload(f.signNamedPut(1, "van/a", "scan")))
	expired := []protocol.Code{protocol.CodeRequestIDExpired}
	require.Equal(t, expired, f.upload(f.signNamedPut(2, "van/b", "peerlog:window:30s:scan")))

	setAge(25 * time.Hour)
	require.Equal(t, []protocol.Code{0}, f.upload(f.signNamedPut(3, "van/a", "scan")), "its outcome is still stored")
	f.advanceClock(25 * time.Hour)
	require.Equal(t, expired, f.upload(f.signNamedPut(4, "van/a", "scan")))
	require.Equal(t, []protocol.Code{0}, f.upload(f.signNamedPut(5, "van/c", "peerlog:sequence:1:scanner")))
	require.Equal(t, []protocol.Code{0}, f.upload(f.signNamedPut(6, "van/d", "")))
	require.EqualValues(t, 1, f.countPuts("van/a"))
	ofVersion3 := f.signNamedPut(7, "van/e", "first attempt")
	require.Equal(t, []protocol.Code{0}, f.upload(ofVersion3.OmitLineages()))
}

func TestLeaderOfVersion3FindsTheOutcomeOfAnEnqueuedUUID(t *testing.T) {
	f := newOutboxFixture(t, version.V3)
	leaf := f.describeLeaf()
	leaf.Write = leaf.Read
	f.applyMemberChange(protocol.MemberChange{Remove: []string{leaf.Name}})
	f.applyMemberChange(protocol.MemberChange{Add: []membership.Member{leaf}})
	f.signer = queued.NewSigner(f.leafKey)
	name := protocol.FormatScopedName(uuid.Must(uuid.NewV7()).String(), leaf.Name)
	require.Equal(t, []protocol.Code{0}, f.upload(f.signNamedPut(1, "van/a", name)))
	_, exists, err := f.evaluator.overlay.Get(makeDigestKey(tagNamed, leaf.Key, name, namedDigestBytes), systemKeysQuery)
	require.NoError(t, err)
	require.True(t, exists)
}

func TestEmbargoUsesUpNoRequestIDAndDelaysAQueuedWrite(t *testing.T) {
	f := newFixture(t)
	f.restore(newSuccession(time.Minute), f.replica.Members())
	put := makeTxn(makeLeasedPut("dock", f.grantWithTTL(time.Hour)))
	put.Txn.Compares = []protocol.Compare{{KeyRange: makeKey("dock"), Field: protocol.FieldVersion}}
	put.ID.Name = "take-dock"
	response, err := f.evaluateAs(adminKey, put)
	_, delay := classifyOutcome(response, err)
	require.Equal(t, protocol.CodeLockHeld, protocol.GetCode(delay))
	f.requireEmbargoEnd(time.Minute)
	require.True(t, f.mustEvaluate(put).Txn.Succeeded)
}

func TestQueuedWriteRaisesOnlyTheFencesThatItsSignerHasSigned(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	evaluateDirect := func(fenceID uint64) error {
		id := protocol.RequestID{Fence: protocol.Fence{ID: fenceID, Epoch: 1}}
		_, err := f.evaluateAs(f.callerKey.Public(), withID(id, makeTxn(makePut("van/a", "late"))))
		return err
	}
	batch := f.signPuts(1, 1, "van/a", "van/b", "van/c")
	batch.Writes[0].Fences = f.signer.SignFences([]protocol.Fence{{ID: 5, Epoch: 2}})
	batch.Writes[1].Fences = f.signer.SignFences([]protocol.Fence{{ID: 5, Epoch: 1}})
	batch.Writes[2].Fences = queued.NewSigner(f.leafKey).SignFences([]protocol.Fence{{ID: 7, Epoch: 2}})
	require.Equal(t, []protocol.Code{0, 0, 0}, f.upload(batch))
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(evaluateDirect(5)))
	require.NoError(t, evaluateDirect(7))
}

// The forgotten times are ranges, so they also cover the first use of an ID that was created between two evicted ones.
func TestKnownIssueQueuedUUIDIsRejectedAsTooOld(t *testing.T) {
	f := newOutboxFixture(t, version.Current)
	startTime := time.Now().Add(-2 * namedRetention)
	uploadWithID := func(sequence uint64, offset time.Duration) []protocol.Code {
		id := uuid.Must(uuid.NewV7())
		copy(id[:], binary.BigEndian.AppendUint64(nil, uint64(startTime.Add(offset).UnixMilli()))[2:])
		return f.upload(f.signNamedPut(sequence, "van/a", id.String()))
	}
	require.Equal(t, []protocol.Code{0}, uploadWithID(1, 0))
	require.Equal(t, []protocol.Code{0}, uploadWithID(2, 30*time.Second))
	f.advanceClock(2 * timedExpiryInterval)
	require.Equal(t, []protocol.Code{protocol.CodeRequestIDExpired}, uploadWithID(3, 7*time.Second),
		"the first attempt applies, so this issue is fixed")
}
