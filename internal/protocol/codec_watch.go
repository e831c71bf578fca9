package protocol

import (
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/wire"
)

// watch request:  version | fields | key | end | start index | end index | progress interval
// watch response: version | log index | count | event...
// event:          kind | key value | has previous | [key value]
const (
	watchIncludeEvents = 1 << iota
	watchOmitPuts
	watchOmitDeletes
	watchPreviousValue
	watchFieldsEnd
)

const minWatchEventBytes = minKeyValueBytes + 2

// AppendWatchRequest appends the encoding of request.
func AppendWatchRequest(buffer []byte, request *WatchRequest) []byte {
	buffer = append(buffer, FormatVersion)
	buffer = wire.AppendUint(buffer, bitIf(request.IncludeEvents, watchIncludeEvents)|bitIf(request.OmitPuts, watchOmitPuts)|
		bitIf(request.OmitDeletes, watchOmitDeletes)|bitIf(request.PreviousValue, watchPreviousValue))
	buffer = wire.AppendBytes(buffer, request.Key)
	buffer = wire.AppendBytes(buffer, request.End)
	buffer = wire.AppendUint(buffer, request.StartIndex)
	buffer = wire.AppendUint(buffer, request.EndIndex)
	return wire.AppendInt(buffer, int64(request.ProgressInterval))
}

// DecodeWatchRequest decodes the output of AppendWatchRequest. The result aliases encoded.
func DecodeWatchRequest(encoded []byte) (*WatchRequest, error) {
	decoder := wire.NewDecoder(encoded)
	readVersion(decoder)
	fields := readFields(decoder, watchFieldsEnd)
	request := &WatchRequest{
		IncludeEvents:    fields.has(watchIncludeEvents),
		OmitPuts:         fields.has(watchOmitPuts),
		OmitDeletes:      fields.has(watchOmitDeletes),
		PreviousValue:    fields.has(watchPreviousValue),
		KeyRange:         KeyRange{Key: decoder.ReadBytes(), End: decoder.ReadBytes()},
		StartIndex:       decoder.ReadUint(),
		EndIndex:         decoder.ReadUint(),
		ProgressInterval: time.Duration(decoder.ReadInt()),
	}
	if err := decoder.Finish(); err != nil {
		return nil, Errorf(CodeInvalidArgument, "decode watch request: %v", err)
	}
	return request, nil
}

// AppendWatchResponse appends the encoding of response.
func AppendWatchResponse(buffer []byte, response *WatchResponse) []byte {
	buffer = append(buffer, FormatVersion)
	buffer = wire.AppendUint(buffer, response.LogIndex)
	buffer = wire.AppendUint(buffer, uint64(len(response.Events)))
	for index := range response.Events {
		event := &response.Events[index]
		buffer = appendKeyValue(append(buffer, byte(event.Kind)), &event.KeyValue)
		buffer = wire.AppendBool(buffer, event.Previous != nil)
		if event.Previous != nil {
			buffer = appendKeyValue(buffer, event.Previous)
		}
	}
	return buffer
}

// DecodeWatchResponse decodes the output of AppendWatchResponse. The result aliases encoded.
func DecodeWatchResponse(encoded []byte) (*WatchResponse, error) {
	decoder := wire.NewDecoder(encoded)
	readVersion(decoder)
	response := &WatchResponse{LogIndex: decoder.ReadUint()}
	if count := decoder.ReadCount(minWatchEventBytes); count > 0 {
		response.Events = make([]WatchEvent, count)
	}
	for index := range response.Events {
		event := &response.Events[index]
		event.Kind = record.Kind(decoder.ReadUint8())
		if event.Kind < record.KindPut || event.Kind > record.KindEvent {
			decoder.Failf("unknown event kind %d", event.Kind)
		}
		event.KeyValue = readKeyValue(decoder)
		if decoder.ReadBool() {
			event.Previous = new(readKeyValue(decoder))
		}
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode watch response: %w", err)
	}
	return response, nil
}
