package queued

import (
	"crypto/ed25519"
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// A queued write raises the fences of its caller's abandoned direct writes, which could otherwise overwrite it. The
// fences have their own signature, so that a leaf can omit them for a leader of version 3. It needs no position,
// because raising a fence to an epoch that its owner has reached is always correct.
//
//	fences: (ID | epoch)... | signature (64)
const (
	fenceContext = "peerlog queued fences\x00"
	// maxFenceCount bounds the records that one write makes the leader store.
	maxFenceCount = 256
)

// SignFences returns the value of Write.Fences for the last maxFenceCount of fences, which is nil if there are none.
func (s *Signer) SignFences(fences []protocol.Fence) (encoded []byte) {
	if len(fences) == 0 {
		return nil
	}
	for _, fence := range fences[max(len(fences)-maxFenceCount, 0):] {
		encoded = wire.AppendUint(wire.AppendUint(encoded, fence.ResolveAlias().ID), fence.Epoch)
	}
	return append(encoded, s.key.Sign(slices.Concat([]byte(fenceContext), encoded))...)
}

// VerifyFences returns the fences of w, or none if its signer has not signed them.
func (w *Write) VerifyFences() (fences []protocol.Fence) {
	signedBytes := len(w.Fences) - ed25519.SignatureSize
	if signedBytes <= 0 {
		return nil
	}
	if !w.Signer.Verify(slices.Concat([]byte(fenceContext), w.Fences[:signedBytes]), w.Fences[signedBytes:]) {
		return nil
	}
	decoder := wire.NewDecoder(w.Fences[:signedBytes])
	for decoder.Len() > 0 && len(fences) < maxFenceCount {
		fences = append(fences, protocol.Fence{ID: decoder.ReadUint(), Epoch: decoder.ReadUint()})
	}
	if decoder.Finish() != nil {
		return nil
	}
	return fences
}

func (b *Batch) hasFences() bool {
	return slices.ContainsFunc(b.Writes, func(write Write) bool { return len(write.Fences) > 0 })
}
