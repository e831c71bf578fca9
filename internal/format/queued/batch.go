// Package queued defines the signed writes of a leaf's outbox, and the messages that carry them.
//
// A caller signs each write once, together with its position: the outbox, an epoch and a sequence number. The cluster
// evaluates each position at most once. So a leaf, which stores and uploads the writes, can withhold one or choose its
// position, and cannot repeat, alter or forge one. See journal/outbox.md.
package queued

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// MaxBatchBytes bounds the sum of Write.GetSize in one batch. One write may have the default request size.
	MaxBatchBytes = protocol.DefaultMaxRequestBytes + 64<<10
	// MaxBatchWrites bounds the signatures that one batch can make the leader verify.
	MaxBatchWrites = 256

	// writeOverheadBytes is above the encoding of a write's fixed fields.
	writeOverheadBytes = 160
	// maxSequence keeps every sum of a sequence and a count from overflowing.
	maxSequence = math.MaxInt64
)

// Epoch names a series of writes, which a leaf numbers from 1. A leaf starts a new one after each restart.
type Epoch struct {
	ClusterID identity.ClusterID
	// Outbox is the member name of the leaf, which a key rotation keeps.
	Outbox string
	// Number is above every number that the leaf has used or that the cluster has reported to it.
	Number uint64
	// Nonce is random. It tells apart the epochs that two copies of one disk have given the same Number.
	Nonce uint64
}

// Position orders the writes of one disk.
type Position struct{ EpochNumber, Sequence uint64 }

// Compare orders positions by their epoch, and then by their sequence.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.EpochNumber, other.EpochNumber), cmp.Compare(p.Sequence, other.Sequence))
}

// String returns the ID by which users name a write.
func (p Position) String() string { return fmt.Sprintf("%d.%d", p.EpochNumber, p.Sequence) }

// ParsePosition parses the output of Position.String.
func ParsePosition(text string) (Position, error) {
	epochText, sequenceText, _ := strings.Cut(text, ".")
	epochNumber, epochErr := strconv.ParseUint(epochText, 10, 64)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 64)
	if epochErr != nil || sequenceErr != nil {
		return Position{}, fmt.Errorf("the ID of a queued write is %q, expected two numbers as in 1204.7", text)
	}
	return Position{EpochNumber: epochNumber, Sequence: sequence}, nil
}

// Digest covers a write, its position and the digest of its signer's previous write.
type Digest [sha256.Size]byte

// Write is one queued request.
type Write struct {
	Signer identity.Key
	// QueuedUnixMillis is the signer's wall time.
	QueuedUnixMillis int64
	// RequestName is the optional request ID.
	RequestName string
	// Body is the output of protocol.AppendRequestBody.
	Body []byte

	// Previous is the digest of the last write that the signing process has signed, or zero.
	Previous Digest
	// IsLinked replaces Signer and Previous: they are the signer and the digest of the preceding write of the batch.
	// That write has no Signature, because the signature of this one covers it.
	IsLinked  bool
	Signature []byte
	// Lineage is that of the epoch before this write. The leaf sets it, and the signer does not cover it.
	Lineage Lineage
	// HasLineage is false for a write that a caller sends, or that a leaf of version 3 has stored or uploads.
	// All writes of a batch have the same value.
	HasLineage bool
	// Fences is the output of Signer.SignFences. Version 3 has none.
	Fences []byte
}

// NewWrite returns the unsigned write of a transaction.
func NewWrite(txn *protocol.Txn, requestName string, queuedUnixMillis int64) Write {
	body := protocol.AppendRequestBody(nil, &protocol.Request{Kind: protocol.KindTxn, Txn: txn})
	return Write{QueuedUnixMillis: queuedUnixMillis, RequestName: requestName, Body: body}
}

// GetSize is at least the size of the encoding of w.
func (w *Write) GetSize() int {
	return len(w.Body) + len(w.RequestName) + len(w.Fences) + writeOverheadBytes
}

// DecodeRequest returns the request of w, which must be a transaction that can write. The error is a *protocol.Error.
func (w *Write) DecodeRequest() (*protocol.Request, error) {
	id := protocol.RequestID{Name: w.RequestName}
	request, err := protocol.DecodeRequestBody(w.Body, id, protocol.Origin{}, protocol.ReadOptions{})
	if err != nil {
		return nil, err
	}
	if request.Kind != protocol.KindTxn || !request.IsWrite() {
		return nil, protocol.Errorf(protocol.CodeInvalidArgument,
			"only a transaction with a put, a delete or an append can be queued")
	}
	return request, nil
}

// CheckSize refuses writes that do not form one batch.
func CheckSize(writes []Write) error {
	switch size := (&Batch{Writes: writes}).GetSize(); {
	case len(writes) == 0:
		return protocol.Errorf(protocol.CodeInvalidArgument, "there is no write to queue")
	case len(writes) > MaxBatchWrites || size > MaxBatchBytes:
		return protocol.Errorf(protocol.CodeTooLarge,
			"%d writes with %d bytes are above the limit of %d writes or %d bytes that can be queued at once",
			len(writes), size, MaxBatchWrites, MaxBatchBytes)
	default:
		return nil
	}
}

// Batch has writes of one epoch with consecutive sequence numbers.
//
//	batch: cluster ID (16) | outbox | epoch number | nonce | first sequence | count | write... |
//	       [lineage... | [fences...]]
//	write: is linked | [signer (32) | previous digest (32)] | time | request name | body | signature or nothing
//
// The lineages and the fences, one for each write, are of version 4. They are optional, so a batch ends its message.
type Batch struct {
	Epoch         Epoch
	FirstSequence uint64
	Writes        []Write
}

// GetPosition returns the position of the write at index.
func (b *Batch) GetPosition(index int) Position {
	return Position{EpochNumber: b.Epoch.Number, Sequence: b.FirstSequence + uint64(index)}
}

// Slice returns the writes from start up to end of a batch that has no links.
func (b *Batch) Slice(start, end int) Batch {
	return Batch{Epoch: b.Epoch, FirstSequence: b.FirstSequence + uint64(start), Writes: b.Writes[start:end:end]}
}

// GetSize returns the sum of the sizes of the writes.
func (b *Batch) GetSize() (size int) {
	for index := range b.Writes {
		size += b.Writes[index].GetSize()
	}
	return size
}

func (e *Epoch) append(buffer []byte) []byte {
	buffer = wire.AppendBytes(append(buffer, e.ClusterID[:]...), e.Outbox)
	return wire.AppendUint(wire.AppendUint(buffer, e.Number), e.Nonce)
}

// Append appends the encoding of b.
func (b *Batch) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(b.Epoch.append(buffer), b.FirstSequence)
	buffer = wire.AppendUint(buffer, uint64(len(b.Writes)))
	for index := range b.Writes {
		write := &b.Writes[index]
		buffer = wire.AppendBool(buffer, write.IsLinked)
		if !write.IsLinked {
			buffer = append(append(buffer, write.Signer[:]...), write.Previous[:]...)
		}
		buffer = wire.AppendBytes(wire.AppendInt(buffer, write.QueuedUnixMillis), write.RequestName)
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, write.Body), write.Signature)
	}
	hasFences := b.hasFences()
	if b.HasLineages() || hasFences {
		for index := range b.Writes {
			buffer = wire.AppendUint(buffer, uint64(b.Writes[index].Lineage))
		}
	}
	if hasFences {
		for index := range b.Writes {
			buffer = wire.AppendBytes(buffer, b.Writes[index].Fences)
		}
	}
	return buffer
}

// DecodeBatch decodes the output of Batch.Append. The result aliases encoded.
func DecodeBatch(encoded []byte) (Batch, error) {
	decoder := wire.NewDecoder(encoded)
	batch := readBatch(decoder)
	return batch, finishDecoding(decoder, "a batch of queued writes")
}

func finishDecoding(decoder *wire.Decoder, subject string) error {
	if err := decoder.Finish(); err != nil {
		return protocol.Errorf(protocol.CodeInvalidArgument, "decode %s: %v", subject, err)
	}
	return nil
}

func readBatch(decoder *wire.Decoder) (batch Batch) {
	const minWriteBytes = 5
	decoder.ReadFixed(batch.Epoch.ClusterID[:])
	batch.Epoch.Outbox = decoder.ReadString()
	batch.Epoch.Number, batch.Epoch.Nonce = decoder.ReadUint(), decoder.ReadUint()
	batch.FirstSequence = decoder.ReadUint()
	count := decoder.ReadCount(minWriteBytes)
	if count > MaxBatchWrites || batch.FirstSequence > maxSequence {
		decoder.Failf("%d writes from sequence %d exceed the limit of %d writes or sequence %d",
			count, batch.FirstSequence, MaxBatchWrites, uint64(maxSequence))
		return batch
	}
	batch.Writes = make([]Write, count)
	for index := range batch.Writes {
		write := &batch.Writes[index]
		write.IsLinked = decoder.ReadBool()
		switch {
		case !write.IsLinked:
			decoder.ReadFixed(write.Signer[:])
			decoder.ReadFixed(write.Previous[:])
		case index == 0:
			decoder.Failf("the first write is linked")
		default:
			write.Signer = batch.Writes[index-1].Signer
		}
		write.QueuedUnixMillis, write.RequestName = decoder.ReadInt(), decoder.ReadString()
		write.Body, write.Signature = decoder.ReadBytes(), decoder.ReadBytes()
		if size := len(write.Signature); size != 0 && size != ed25519.SignatureSize {
			decoder.Failf("write %d has a signature of %d bytes", index, size)
		}
	}
	if decoder.Len() > 0 {
		for index := range batch.Writes {
			batch.Writes[index].Lineage, batch.Writes[index].HasLineage = Lineage(decoder.ReadUint()), true
		}
	}
	if decoder.Len() > 0 {
		for index := range batch.Writes {
			if fences := decoder.ReadBytes(); len(fences) > 0 {
				batch.Writes[index].Fences = fences
			}
		}
	}
	return batch
}
