package record

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/delvane/peerlog/internal/base/wire"
)

// Purpose says what the leader knew about a change, so that no reader infers it from the shape of a transaction.
// The values are part of the disk and wire formats.
type Purpose uint8

// The purposes of a change.
const (
	// PurposeUnknown is that of a change which a node below protocol version 3 has written, filtered or sent.
	PurposeUnknown Purpose = iota
	PurposePlain
	// PurposeDequeue is the delete of a job's key by a claim, and PurposeClaim is the put of the claimed key.
	PurposeDequeue
	PurposeClaim
	// PurposeSupersede is a put that keeps the claimed job of its key from returning.
	PurposeSupersede
	// PurposeCursor is the put with which a consumer saves its position.
	PurposeCursor
	// PurposePossibleCursor is a put of a client of version 2 that equals the one with which it saves a cursor.
	PurposePossibleCursor
)

// purposeQueueTime marks the KeyAnnotation that covers a whole log index, and whose ClaimIndex is a time.
const purposeQueueTime Purpose = 15

// Annotation is the purpose of one change.
type Annotation struct {
	Purpose Purpose
	// ClaimIndex is the create index of the claimed key for PurposeSupersede, and otherwise 0.
	ClaimIndex uint64
	// QueuedUnixMillis is the writer's wall time at which it queued the write in an outbox, or 0.
	QueuedUnixMillis int64
}

// KeyAnnotation annotates the change of one key within a log index, which changes each key at most once.
type KeyAnnotation struct {
	Annotation
	keyHash uint64
}

// NewKeyAnnotation returns the annotation of the change of key.
func NewKeyAnnotation(key []byte, annotation Annotation) KeyAnnotation {
	return KeyAnnotation{Annotation: annotation, keyHash: xxhash.Sum64(key)}
}

// NewQueueTimeAnnotation returns the annotation that sets QueuedUnixMillis for every change of a log index.
func NewQueueTimeAnnotation(unixMillis int64) KeyAnnotation {
	return KeyAnnotation{Annotation: Annotation{Purpose: purposeQueueTime, ClaimIndex: uint64(unixMillis)}}
}

func (a KeyAnnotation) matches(change *Change) bool {
	return a.Purpose == purposeQueueTime || change.Kind != KindEvent && a.keyHash == xxhash.Sum64(change.Key)
}

// GetAnnotation returns the annotation of change, whose log index is within s.
func (s *Span) GetAnnotation(change *Change) Annotation {
	found := Annotation{Purpose: PurposeUnknown}
	if s.IsAnnotated {
		found.Purpose = PurposePlain
	}
	var queuedUnixMillis int64
	for _, annotation := range s.Annotations { // a claim's own annotations are the last
		if annotation.Purpose == purposeQueueTime {
			queuedUnixMillis = int64(annotation.ClaimIndex)
		} else if annotation.matches(change) {
			found = annotation.Annotation
		}
	}
	found.QueuedUnixMillis = queuedUnixMillis
	return found
}

// filterAnnotations returns the annotations of changes, so that a leaf learns nothing about the other keys.
func filterAnnotations(annotations []KeyAnnotation, changes []Change) (kept []KeyAnnotation) {
	for _, annotation := range annotations {
		if slices.ContainsFunc(changes, func(change Change) bool { return annotation.matches(&change) }) {
			kept = append(kept, annotation)
		}
	}
	return kept
}

// An annotation is encoded as the writer of an empty span, after the span that it belongs to. No log index lies in
// an empty span, so a node of protocol version 2 stores it, never reports it, and omits it from a leaf's batch.
//
//	writer: 0 | purpose | [key hash (8 bytes) | claim index]
//
// Without a key hash, it sets the purpose of all other changes from its span on: PurposePlain or PurposeUnknown.
const annotationTag = 0

const (
	annotatedWriter   = string(rune(annotationTag)) + string(rune(PurposePlain))
	unannotatedWriter = string(rune(annotationTag)) + string(rune(PurposeUnknown))
)

func (a KeyAnnotation) encodeWriter() string {
	encoded := binary.BigEndian.AppendUint64([]byte{annotationTag, byte(a.Purpose)}, a.keyHash)
	return string(wire.AppendUint(encoded, a.ClaimIndex))
}

func isAnnotationWriter(writer string) bool { return writer != "" && writer[0] == annotationTag }

// addEncodedAnnotation applies the writer of an empty span to s.
func (s *Span) addEncodedAnnotation(writer string) error {
	if writer == annotatedWriter || writer == unannotatedWriter {
		s.IsAnnotated = writer == annotatedWriter
		return nil
	}
	decoder := wire.NewDecoder([]byte(writer[1:]))
	var annotation KeyAnnotation
	var keyHash [8]byte
	annotation.Purpose = Purpose(decoder.ReadUint8())
	copy(keyHash[:], decoder.ReadRaw(uint64(len(keyHash))))
	annotation.keyHash = binary.BigEndian.Uint64(keyHash[:])
	annotation.ClaimIndex = decoder.ReadUint()
	s.Annotations = append(s.Annotations, annotation)
	return decoder.Finish()
}
