package etcdapi

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// Field numbers of etcdserverpb.WatchResponse, mvccpb.Event and mvccpb.KeyValue. Each tag takes one byte.
const (
	fieldEvents                             = 11
	fieldType, fieldKeyValue, fieldPrevious = 1, 2, 3
	fieldKey, fieldCreateRevision           = 1, 2
	fieldModRevision, fieldVersion          = 3, 4
	fieldValue, fieldLease                  = 5, 6
)

// minSharedValueBytes is the size from which watchers send the event's own value instead of a copy.
const minSharedValueBytes = 4 << 10

// eventEncoder writes the events field of a WatchResponse, with no message object for each event.
type eventEncoder struct {
	buffers mem.BufferSlice
	tail    []byte // follows buffers
}

// encodeEvents returns an encoder that holds events. Its tail has room for the response's other fields.
func encodeEvents(events []protocol.WatchEvent) eventEncoder {
	const otherFieldsBytes = 80
	copiedBytes := otherFieldsBytes
	for index := range events {
		event := &events[index]
		copiedBytes += getBytesFieldSize(getEventSize(event))
		copiedBytes -= getSharedBytes(&event.KeyValue) + getSharedBytes(event.Previous)
	}
	e := eventEncoder{tail: make([]byte, 0, copiedBytes)}
	for index := range events {
		event := &events[index]
		e.appendLength(fieldEvents, getEventSize(event))
		if event.Kind == record.KindDelete {
			e.appendNumber(fieldType, uint64(mvccpb.Event_DELETE))
		}
		e.appendKeyValue(fieldKeyValue, &event.KeyValue)
		if event.Previous != nil {
			e.appendKeyValue(fieldPrevious, event.Previous)
		}
	}
	return e
}

func (e *eventEncoder) appendKeyValue(field protowire.Number, keyValue *record.KeyValue) {
	e.appendLength(field, getKeyValueSize(keyValue))
	e.appendLength(fieldKey, len(keyValue.Key))
	e.tail = append(e.tail, keyValue.Key...)
	e.appendNumber(fieldCreateRevision, keyValue.CreateIndex)
	e.appendNumber(fieldModRevision, keyValue.ModIndex)
	e.appendNumber(fieldVersion, keyValue.Version)
	e.appendLength(fieldValue, len(keyValue.Value))
	if getSharedBytes(keyValue) > 0 {
		e.buffers = append(e.buffers, mem.SliceBuffer(e.tail), mem.SliceBuffer(keyValue.Value))
		e.tail = e.tail[len(e.tail):]
	} else {
		e.tail = append(e.tail, keyValue.Value...)
	}
	e.appendNumber(fieldLease, uint64(keyValue.Lease))
}

// appendLength starts a field of bytes. Like appendNumber, it omits a field that has its default value.
func (e *eventEncoder) appendLength(field protowire.Number, length int) {
	if length != 0 {
		e.tail = protowire.AppendVarint(protowire.AppendTag(e.tail, field, protowire.BytesType), uint64(length))
	}
}

func (e *eventEncoder) appendNumber(field protowire.Number, number uint64) {
	if number != 0 {
		e.tail = protowire.AppendVarint(protowire.AppendTag(e.tail, field, protowire.VarintType), number)
	}
}

func getSharedBytes(keyValue *record.KeyValue) int {
	if keyValue == nil || len(keyValue.Value) < minSharedValueBytes {
		return 0
	}
	return len(keyValue.Value)
}

func getEventSize(event *protocol.WatchEvent) int {
	size := getBytesFieldSize(getKeyValueSize(&event.KeyValue))
	if event.Kind == record.KindDelete {
		size += getNumberFieldSize(uint64(mvccpb.Event_DELETE))
	}
	if event.Previous != nil {
		size += getBytesFieldSize(getKeyValueSize(event.Previous))
	}
	return size
}

func getKeyValueSize(keyValue *record.KeyValue) int {
	return getBytesFieldSize(len(keyValue.Key)) + getBytesFieldSize(len(keyValue.Value)) +
		getNumberFieldSize(keyValue.CreateIndex) + getNumberFieldSize(keyValue.ModIndex) +
		getNumberFieldSize(keyValue.Version) + getNumberFieldSize(uint64(keyValue.Lease))
}

func getBytesFieldSize(length int) int { return getNumberFieldSize(uint64(length)) + length }

func getNumberFieldSize(number uint64) int {
	if number == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(number)
}
