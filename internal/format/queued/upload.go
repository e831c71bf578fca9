package queued

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// The leaf signs an upload, so that the follower which passes it on cannot move the mark of any outbox.
//
//	upload:  leaf key (32) | batch | signature (64) of the SHA-256 of both
//	result:  log index | highest epoch number | resolved count | count | (index | refusal)... | delay | [frontier]
//	refusal: code | message

// EncodeUpload returns the upload of batch, which has no links. Its result is not signed.
func EncodeUpload(batch *Batch, leafKey identity.PrivateKey) []byte {
	return encodeUpload(nil, batch, leafKey)
}

func encodeUpload(marker []byte, batch *Batch, leafKey identity.PrivateKey) []byte {
	publicKey, linked := leafKey.Public(), batch.link()
	encoded := append(make([]byte, 0, batch.GetSize()+256), publicKey[:]...)
	encoded = linked.Append(append(encoded, marker...))
	digest := Digest(sha256.Sum256(encoded))
	return append(encoded, leafKey.Sign(digest.makeMessage(uploadContext))...)
}

// DecodeUpload verifies the signature of the leaf, and not those of the writes. The result aliases encoded.
func DecodeUpload(encoded []byte) (leaf identity.Key, batch Batch, err error) {
	signedBytes := len(encoded) - ed25519.SignatureSize
	if signedBytes < len(leaf) {
		return leaf, batch, protocol.Errorf(protocol.CodeInvalidArgument, "an upload has only %d bytes", len(encoded))
	}
	copy(leaf[:], encoded)
	digest := Digest(sha256.Sum256(encoded[:signedBytes]))
	if !leaf.Verify(digest.makeMessage(uploadContext), encoded[signedBytes:]) {
		return leaf, batch, protocol.Errorf(protocol.CodePermissionDenied, "key %s has not signed the upload", leaf)
	}
	batch, err = DecodeBatch(bytes.TrimPrefix(encoded[len(leaf):signedBytes], version4Marker))
	if err == nil && (len(batch.Writes) == 0 || batch.FirstSequence == 0) {
		err = protocol.Errorf(protocol.CodeInvalidArgument,
			"an upload has %d writes from sequence %d, expected at least 1 for both",
			len(batch.Writes), batch.FirstSequence)
	}
	return leaf, batch, err
}

// CodeCompareFailed is the code of a Refusal whose transaction has run its Else branch. No protocol.Error has it.
const CodeCompareFailed protocol.Code = 0xff

// Refusal says why a queued write is final without having applied. With protocol.CodeUnknownOutcome or
// protocol.CodeRequestIDExpired, it may have applied earlier.
type Refusal struct {
	Code    protocol.Code
	Message string
}

func (r *Refusal) append(buffer []byte) []byte {
	return wire.AppendBytes(append(buffer, byte(r.Code)), r.Message)
}

func readRefusal(decoder *wire.Decoder) Refusal {
	return Refusal{Code: protocol.Code(decoder.ReadUint8()), Message: decoder.ReadString()}
}

// IndexedRefusal is the refusal of the write at Index of an upload.
type IndexedRefusal struct {
	Index int
	Refusal
}

// Result is the outcome of an upload.
type Result struct {
	// LogIndex covers every write that has applied.
	LogIndex uint64
	// HighestEpochNumber is the highest that the cluster has seen from the outbox.
	HighestEpochNumber uint64
	// ResolvedCount writes, from the first on, are final. Those without an element of Refusals have applied.
	ResolvedCount int
	Refusals      []IndexedRefusal // in ascending order
	// Delay, if not empty, is the passing refusal for which the next write must wait.
	Delay string
	// Frontier is that before the upload, or zero if the upload began above it or either has no lineages. The result for
	// a write that is within it and not its latest is that of the write which was evaluated at that position. The leaf
	// must compare the lineages. A leaf of version 3 cannot decode it.
	Frontier Frontier
}

// Append appends the encoding of r.
func (r *Result) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, r.LogIndex), r.HighestEpochNumber)
	buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(r.ResolvedCount)), uint64(len(r.Refusals)))
	for _, refusal := range r.Refusals {
		buffer = refusal.append(wire.AppendUint(buffer, uint64(refusal.Index)))
	}
	buffer = wire.AppendBytes(buffer, r.Delay)
	if r.Frontier.Sequence == 0 {
		return buffer
	}
	return r.Frontier.Append(buffer)
}

// DecodeResult decodes the result of an upload of writeCount writes.
func DecodeResult(encoded []byte, writeCount int) (Result, error) {
	const minRefusalBytes = 3
	decoder := wire.NewDecoder(encoded)
	result := Result{LogIndex: decoder.ReadUint(), HighestEpochNumber: decoder.ReadUint()}
	resolvedCount := decoder.ReadUint()
	if resolvedCount > uint64(writeCount) {
		decoder.Failf("%d of %d writes are resolved", resolvedCount, writeCount)
	}
	result.ResolvedCount = int(resolvedCount)
	var minIndex uint64
	for range decoder.ReadCount(minRefusalBytes) {
		index, refusal := decoder.ReadUint(), readRefusal(decoder)
		if index < minIndex || index >= resolvedCount || refusal.Code == 0 {
			decoder.Failf("a refusal has index %d and code %d, expected an index in [%d, %d) and a code",
				index, refusal.Code, minIndex, resolvedCount)
			break
		}
		minIndex = index + 1
		result.Refusals = append(result.Refusals, IndexedRefusal{Index: int(index), Refusal: refusal})
	}
	if result.Delay = decoder.ReadString(); decoder.Len() > 0 {
		result.Frontier = ReadFrontier(decoder)
	}
	return result, finishDecoding(decoder, "the result of an upload")
}
