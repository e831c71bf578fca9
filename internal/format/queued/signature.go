package queued

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
)

// The contexts keep a signature from being valid for anything else that the same key signs.
const (
	writeContext  = "peerlog queued write\x00"
	uploadContext = "peerlog outbox upload\x00"
)

func (d *Digest) makeMessage(context string) []byte { return append([]byte(context), d[:]...) }

// computeDigest hashes the write at index, with previous in the role of its Previous.
func (b *Batch) computeDigest(index int, previous Digest) (digest Digest) {
	write := &b.Writes[index]
	header := wire.AppendUint(b.Epoch.append(make([]byte, 0, 256)), b.GetPosition(index).Sequence)
	header = append(append(header, write.Signer[:]...), previous[:]...)
	header = wire.AppendBytes(wire.AppendInt(header, write.QueuedUnixMillis), write.RequestName)
	hash := sha256.New()
	hash.Write(header)
	hash.Write(write.Body)
	hash.Sum(digest[:0])
	return digest
}

// Signer signs the writes of one process. It chains each to the one before, so that the leader verifies one signature
// for a whole upload. The chain has only digests that it has computed itself, so a leaf cannot insert a write.
// It is safe for concurrent use.
type Signer struct {
	key identity.PrivateKey

	mutex    sync.Mutex
	previous Digest
}

// NewSigner returns a signer with an empty chain.
func NewSigner(key identity.PrivateKey) *Signer { return &Signer{key: key} }

// GetKey returns the key that verifies the signatures.
func (s *Signer) GetKey() identity.Key { return s.key.Public() }

// Sign sets Signer, Previous and Signature of each write. The caller must never sign the same write at a second
// position, because the leaf could upload both.
func (s *Signer) Sign(batch *Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range batch.Writes {
		write := &batch.Writes[index]
		write.Signer, write.Previous = s.GetKey(), s.previous
		s.previous = batch.computeDigest(index, write.Previous)
		write.Signature = s.key.Sign(s.previous.makeMessage(writeContext))
	}
}

// AppendSignatures appends what Sign has added to the writes: previous digest (32) | signature (64), for each.
func (b *Batch) AppendSignatures(buffer []byte) []byte {
	for index := range b.Writes {
		buffer = append(append(buffer, b.Writes[index].Previous[:]...), b.Writes[index].Signature...)
	}
	return buffer
}

// SetSignatures decodes the output of AppendSignatures into the writes. It verifies nothing.
func (b *Batch) SetSignatures(signer identity.Key, encoded []byte) error {
	decoder := wire.NewDecoder(encoded)
	for index := range b.Writes {
		write := &b.Writes[index]
		write.Signer, write.IsLinked = signer, false
		decoder.ReadFixed(write.Previous[:])
		write.Signature = decoder.ReadRaw(ed25519.SignatureSize)
	}
	return finishDecoding(decoder, "the signatures of queued writes")
}

// link returns a copy of b, which has no links, without the signatures that a later one covers.
func (b *Batch) link() Batch {
	linked := *b
	linked.Writes = append([]Write(nil), b.Writes...)
	for index := 1; index < len(b.Writes); index++ {
		earlier, write := &b.Writes[index-1], &b.Writes[index]
		if write.Signer == earlier.Signer && write.Previous == b.computeDigest(index-1, earlier.Previous) {
			linked.Writes[index].IsLinked, linked.Writes[index-1].Signature = true, nil
		}
	}
	return linked
}

// Verify reports for each write whether its signer has signed it at its position.
func (b *Batch) Verify() (isAuthentic []bool) {
	isAuthentic = make([]bool, len(b.Writes))
	var digest Digest
	chainStart := 0
	for index := range b.Writes {
		write := &b.Writes[index]
		if !write.IsLinked {
			digest, chainStart = write.Previous, index
		}
		digest = b.computeDigest(index, digest)
		isChainEnd := index+1 == len(b.Writes) || !b.Writes[index+1].IsLinked
		if isChainEnd && write.Signer.Verify(digest.makeMessage(writeContext), write.Signature) {
			for covered := chainStart; covered <= index; covered++ {
				isAuthentic[covered] = true
			}
		}
	}
	return isAuthentic
}
