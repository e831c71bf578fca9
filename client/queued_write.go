package client

import (
	"encoding/json"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
)

// QueuedWrite is a write that is in an [Outbox]. Its JSON form has the transaction as `peerlog txn` reads it.
type QueuedWrite struct {
	ID string
	// Writer is the name of the member that has queued it, and QueuedAt is that member's wall time.
	Writer    string
	QueuedAt  time.Time
	RequestID RequestID
	// Txn is empty if the write is damaged on the leaf's disk.
	Txn Txn
	// Changes has the puts, deletes and appends of Txn.Then, without those of nested transactions.
	Changes []QueuedChange
	// IsOwn means that this Client's key has signed the write. Otherwise only the leaf vouches for its content.
	IsOwn bool
	// Err is nil while the write is pending. Otherwise the write is rejected, and Err is what [Client.Txn] would have
	// returned. It matches [ErrUnknownOutcome] if the write may have applied, and [ErrCompareFailed] if Txn.Else has run.
	Err error

	document queued.Document
}

// QueuedChange is one operation of a [QueuedWrite].
type QueuedChange struct {
	Type EventType
	// Key is the topic of an append, or the first key of a range that is deleted.
	Key   string
	Value []byte
}

// MarshalJSON implements json.Marshaler.
func (w QueuedWrite) MarshalJSON() ([]byte, error) { return json.Marshal(w.document) }

var eventTypesByOperation = map[protocol.OperationKind]EventType{
	protocol.OperationPut: EventPut, protocol.OperationDelete: EventDelete, protocol.OperationAppend: EventAppend,
}

func convertQueuedWrite(entry *queued.Entry, self PublicKey) QueuedWrite {
	source, document := &entry.Writes[0], entry.NewDocument()
	write := QueuedWrite{
		ID: document.ID, Writer: document.Writer, QueuedAt: document.QueuedAt, RequestID: RequestID(document.RequestID),
		IsOwn: source.Signer == self && entry.Verify()[0], document: document,
	}
	switch refusal := entry.Refusal; refusal.Code {
	case 0:
	case queued.CodeCompareFailed:
		write.Err = errCompareFailed
	default:
		write.Err = convertError(&protocol.Error{Code: refusal.Code, Message: refusal.Message}, true)
	}
	request, err := source.DecodeRequest()
	if err != nil {
		return write
	}
	for _, compare := range request.Txn.Compares {
		write.Txn.If = append(write.Txn.If, Compare{compare: compare})
	}
	for _, operation := range request.Txn.Else {
		write.Txn.Else = append(write.Txn.Else, Op{operation: operation})
	}
	for _, operation := range request.Txn.Then {
		write.Txn.Then = append(write.Txn.Then, Op{operation: operation})
		if eventType, isChange := eventTypesByOperation[operation.Kind]; isChange {
			change := QueuedChange{Type: eventType, Key: string(operation.Key), Value: operation.Value}
			write.Changes = append(write.Changes, change)
		}
	}
	return write
}
