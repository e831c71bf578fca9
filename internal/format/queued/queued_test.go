package queued

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// signBatch has each of signers sign one write.
func signBatch(valueBytes int, signers ...*Signer) Batch {
	put := protocol.Operation{
		Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: []byte("key")}, Value: make([]byte, valueBytes),
	}
	batch := Batch{Epoch: Epoch{Outbox: "truck", Number: 3, Nonce: 4}, FirstSequence: 5}
	for index, signer := range signers {
		batch.Writes = append(batch.Writes, NewWrite(&protocol.Txn{Then: []protocol.Operation{put}}, "", 1_800_000_000_000))
		signer.Sign(new(batch.Slice(index, index+1)))
	}
	return batch
}

func TestUploadHasOneSignatureForEachRunOfOneProcess(t *testing.T) {
	key := identity.GeneratePrivateKey()
	first, restarted, other := NewSigner(key), NewSigner(key), NewSigner(identity.GeneratePrivateKey())
	batch := signBatch(10, first, first, first, other, first, restarted, restarted)
	leafKey := identity.GeneratePrivateKey()
	leaf, decoded, err := DecodeUpload(EncodeUpload(&batch, leafKey))
	require.NoError(t, err)
	require.Equal(t, leafKey.Public(), leaf)
	var isSigned []bool
	for _, write := range decoded.Writes {
		isSigned = append(isSigned, len(write.Signature) > 0)
	}
	require.Equal(t, []bool{false, false, true, true, true, false, true}, isSigned)
	require.NotContains(t, decoded.Verify(), false)

	decoded.Writes[1].QueuedUnixMillis++
	require.Equal(t, []bool{false, false, false, true, true, true, true}, decoded.Verify())
}

func FuzzDecodeEntryAndResult(f *testing.F) {
	signer := NewSigner(identity.GeneratePrivateKey())
	batch := signBatch(10, signer, signer)
	f.Add((&Entry{Writer: "app", Batch: batch.link()}).Append(nil))
	f.Add((&Result{ResolvedCount: 2, Refusals: []IndexedRefusal{{Index: 1, Refusal: Refusal{Code: 3}}}}).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if entry, err := DecodeEntry(encoded); err == nil {
			require.Len(t, entry.Verify(), len(entry.Writes))
			require.Equal(t, entry.GetPosition(0).String(), entry.NewDocument().ID)
		}
		if result, err := DecodeResult(encoded, 2); err == nil {
			require.LessOrEqual(t, len(result.Refusals), result.ResolvedCount)
		}
	})
}

// BenchmarkVerifyUpload has 56 writes of 1 KB, from one process or from as many.
func BenchmarkVerifyUpload(b *testing.B) {
	key := identity.GeneratePrivateKey()
	for _, name := range []string{"chained", "separate"} {
		signers := []*Signer{NewSigner(key)}
		for len(signers) < 56 {
			signers = append(signers, map[string]*Signer{"chained": signers[0], "separate": NewSigner(key)}[name])
		}
		upload := EncodeUpload(new(signBatch(1024, signers...)), key)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, batch, err := DecodeUpload(upload)
				require.NoError(b, err)
				require.NotContains(b, batch.Verify(), false)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(signers)), "ns/write")
			b.ReportMetric(float64(len(upload))/float64(len(signers)), "bytes/write")
		})
	}
}
