package queued

import (
	"bytes"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// Document is the JSON form of a queued write, in listings and in the file that a removed leaf leaves.
type Document struct {
	ID        string    `json:"id"`
	State     string    `json:"state"` // "pending", "rejected", or in an export "unknown"
	Writer    string    `json:"writer"`
	QueuedAt  time.Time `json:"queued_at,omitzero"`
	RequestID string    `json:"request_id,omitempty"`
	Error     string    `json:"error,omitempty"`
	// Txn is in the form that `peerlog txn` reads. It is nil if the write is damaged.
	Txn map[string]any `json:"txn"`
}

// NewDocument describes the first write of e.
func (e *Entry) NewDocument() Document {
	write := &e.Writes[0]
	document := Document{
		ID: e.GetPosition(0).String(), State: "pending", Writer: e.Writer, RequestID: write.RequestName,
		Error: e.Refusal.Message,
	}
	if e.IsRejected() {
		document.State = "rejected"
	}
	if queuedAt := time.UnixMilli(write.QueuedUnixMillis).UTC(); write.QueuedUnixMillis > 0 && queuedAt.Year() <= 9999 {
		document.QueuedAt = queuedAt // JSON has no form for a later year
	}
	if request, err := write.DecodeRequest(); err == nil {
		document.Txn = describeTxn(request.Txn)
	}
	return document
}

func describeTxn(txn *protocol.Txn) map[string]any {
	parts := map[string][]any{}
	for index := range txn.Compares {
		parts["if"] = append(parts["if"], describeCompare(&txn.Compares[index]))
	}
	for name, branch := range map[string][]protocol.Operation{"then": txn.Then, "else": txn.Else} {
		for index := range branch {
			parts[name] = append(parts[name], describeOperation(&branch[index]))
		}
	}
	fields := map[string]any{}
	for name, part := range parts {
		fields[name] = part
	}
	return fields
}

// setBytes stores content under name if it is text, and otherwise under name_base64.
func setBytes(fields map[string]any, name string, content []byte) {
	if utf8.Valid(content) {
		fields[name] = string(content)
	} else {
		fields[name+"_base64"] = content
	}
}

func describeRange(keyRange protocol.KeyRange) map[string]any {
	fields := map[string]any{}
	setBytes(fields, "key", keyRange.Key)
	switch {
	case keyRange.IsSingleKey():
	case bytes.Equal(keyRange.End, protocol.NewPrefixRange(keyRange.Key).End):
		fields["prefix"] = true
	default:
		setBytes(fields, "end", keyRange.End)
	}
	return fields
}

func formatLease(id int64) string { return fmt.Sprintf("%x", id) }

var (
	relationNames = map[protocol.Relation]string{
		protocol.RelationEqual: "=", protocol.RelationGreater: ">", protocol.RelationLess: "<",
		protocol.RelationNotEqual: "!=",
	}
	operationNames = map[protocol.OperationKind]string{
		protocol.OperationRange: "get", protocol.OperationPut: "put", protocol.OperationDelete: "del",
		protocol.OperationAppend: "append", protocol.OperationTxn: "txn",
	}
)

func describeCompare(compare *protocol.Compare) map[string]any {
	fields := describeRange(compare.KeyRange)
	fields["relation"] = relationNames[compare.Relation]
	switch compare.Field {
	case protocol.FieldValue:
		setBytes(fields, "value", compare.Value)
	case protocol.FieldVersion:
		fields["version"] = compare.Number
	case protocol.FieldCreateIndex:
		fields["create_index"] = compare.Number
	case protocol.FieldModIndex:
		fields["mod_index"] = compare.Number
	case protocol.FieldLease:
		fields["lease"] = formatLease(compare.Number)
	default:
		fields[fmt.Sprint("field_", compare.Field)] = compare.Number
	}
	return fields
}

func describeOperation(operation *protocol.Operation) map[string]any {
	if operation.Kind == protocol.OperationTxn {
		return map[string]any{"op": operationNames[operation.Kind], "txn": describeTxn(operation.Txn)}
	}
	fields := describeRange(operation.KeyRange)
	fields["op"] = operationNames[operation.Kind]
	if operation.Kind == protocol.OperationPut || operation.Kind == protocol.OperationAppend {
		setBytes(fields, "value", operation.Value)
	}
	if operation.Lease != 0 {
		fields["lease"] = formatLease(operation.Lease)
	}
	if operation.KeepLease {
		fields["keep_lease"] = true
	}
	return fields
}
