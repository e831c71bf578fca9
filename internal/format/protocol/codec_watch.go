package protocol

import (
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
)

// watch request:  version | fields | key | end | start index | end index | progress interval | [since] |
//
//	[key filter] | [claim prefix]
//
// watch response: version | log index | count | event... | [is stale]
// event:          kind | [time | writer] | [purpose | claim index | queue time] | key value | has previous |
//
//	[key value]
//
// eventHasStamp is set in kind if the stamp differs from the previous event's.
// From protocol version 3, so is eventHasAnnotation if the annotation does.
const (
	watchIncludeEvents = 1 << iota
	watchOmitPuts
	watchOmitDeletes
	watchPreviousValue
	watchSince
	watchAllowsPartial
	watchMemberChanges
	watchEndsAtOfflineGap
	watchIgnoresMarks
	watchFilter // version 3 from here on
	watchClaimPrefix
	watchStartsAtOldest // version 4 from here on
	watchFieldsEnd
)

const (
	minWatchEventBytes = minKeyValueBytes + 2
	eventHasStamp      = 0x80
	eventHasAnnotation = 0x40
)

// AppendWatchRequest appends the encoding of request.
func AppendWatchRequest(buffer []byte, request *WatchRequest) []byte {
	buffer = append(buffer, FormatVersion)
	buffer = wire.AppendUint(buffer, bitIf(request.IncludeEvents, watchIncludeEvents)|
		bitIf(request.OmitPuts, watchOmitPuts)|
		bitIf(request.OmitDeletes, watchOmitDeletes)|bitIf(request.PreviousValue, watchPreviousValue)|
		bitIf(request.SinceUnixMillis != 0, watchSince)|
		bitIf(request.IncludeMemberChanges, watchMemberChanges)|
		bitIf(request.EndsAtOfflineGap, watchEndsAtOfflineGap)|
		bitIf(request.IgnoresMarks, watchIgnoresMarks)|bitIf(request.StartsAtOldest, watchStartsAtOldest)|
		bitIf(!request.Filter.IsZero(), watchFilter)|bitIf(request.ClaimPrefix != "", watchClaimPrefix)|
		bitIf(request.AllowsPartial, watchAllowsPartial))
	buffer = wire.AppendBytes(buffer, request.Key)
	buffer = wire.AppendBytes(buffer, request.End)
	buffer = wire.AppendUint(buffer, request.StartIndex)
	buffer = wire.AppendUint(buffer, request.EndIndex)
	buffer = wire.AppendInt(buffer, int64(request.ProgressInterval))
	if request.SinceUnixMillis != 0 {
		buffer = wire.AppendInt(buffer, request.SinceUnixMillis)
	}
	if !request.Filter.IsZero() {
		buffer = AppendKeyFilter(buffer, &request.Filter)
	}
	return appendOptionalBytes(buffer, request.ClaimPrefix)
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
		AllowsPartial:    fields.has(watchAllowsPartial),
		KeyRange:         KeyRange{Key: decoder.ReadBytes(), End: decoder.ReadBytes()},
		StartIndex:       decoder.ReadUint(),
		EndIndex:         decoder.ReadUint(),
		ProgressInterval: time.Duration(decoder.ReadInt()),
	}
	request.IncludeMemberChanges = fields.has(watchMemberChanges)
	request.EndsAtOfflineGap = fields.has(watchEndsAtOfflineGap)
	request.IgnoresMarks = fields.has(watchIgnoresMarks)
	request.StartsAtOldest = fields.has(watchStartsAtOldest)
	if fields.has(watchSince) {
		request.SinceUnixMillis = decoder.ReadInt()
	}
	if fields.has(watchFilter) {
		request.Filter = readKeyFilter(decoder)
	}
	request.ClaimPrefix = string(fields.readBytes(watchClaimPrefix))
	if err := decoder.Finish(); err != nil {
		return nil, Errorf(CodeInvalidArgument, "decode watch request: %v", err)
	}
	return request, nil
}

// A watch response with no event may end with one of these bytes.
const (
	markOffline = 1
	markLagging = 2
)

// AppendWatchResponse appends the encoding of response for a reader of readerVersion.
func AppendWatchResponse(buffer []byte, readerVersion version.Protocol, response *WatchResponse) []byte {
	buffer = slices.Grow(buffer, estimateEventBytes(response.Events)) // append alone would allocate five times that
	buffer = append(buffer, FormatVersion)
	buffer = wire.AppendUint(buffer, response.LogIndex)
	buffer = wire.AppendUint(buffer, uint64(len(response.Events)))
	var stamp record.Stamp
	var annotation record.Annotation
	for index := range response.Events {
		event := &response.Events[index]
		kindOffset := len(buffer)
		if event.Stamp == stamp {
			buffer = append(buffer, byte(event.Kind))
		} else {
			stamp = event.Stamp
			buffer = append(buffer, byte(event.Kind)|eventHasStamp)
			buffer = wire.AppendBytes(wire.AppendInt(buffer, stamp.UnixMillis), stamp.Writer)
		}
		if event.Annotation != annotation && readerVersion >= version.V3 {
			annotation = event.Annotation
			buffer[kindOffset] |= eventHasAnnotation
			buffer = wire.AppendUint(append(buffer, byte(annotation.Purpose)), annotation.ClaimIndex)
			buffer = wire.AppendInt(buffer, annotation.QueuedUnixMillis)
		}
		buffer = appendKeyValue(buffer, &event.KeyValue)
		buffer = wire.AppendBool(buffer, event.Previous != nil)
		if event.Previous != nil {
			buffer = appendKeyValue(buffer, event.Previous)
		}
	}
	switch {
	case len(response.Events) > 0:
	case response.IsOffline:
		buffer = append(buffer, markOffline)
	case response.IsStale && readerVersion >= version.V3: // version 2 takes any mark for markOffline
		buffer = append(buffer, markLagging)
	}
	return buffer
}

// estimateEventBytes is usually a little above the size of the encoding of events.
func estimateEventBytes(events []WatchEvent) (byteCount int) {
	const overheadBytes = 32
	for index := range events {
		event := &events[index]
		byteCount += overheadBytes + len(event.Key) + len(event.Value) + len(event.Stamp.Writer)
		if event.Previous != nil {
			byteCount += overheadBytes + len(event.Previous.Key) + len(event.Previous.Value)
		}
	}
	return byteCount
}

// DecodeWatchResponse decodes the output of AppendWatchResponse. The result aliases encoded.
func DecodeWatchResponse(encoded []byte) (*WatchResponse, error) {
	decoder := wire.NewDecoder(encoded)
	readVersion(decoder)
	response := &WatchResponse{LogIndex: decoder.ReadUint()}
	if count := decoder.ReadCount(minWatchEventBytes); count > 0 {
		response.Events = make([]WatchEvent, count)
	}
	var stamp record.Stamp
	var annotation record.Annotation
	for index := range response.Events {
		event := &response.Events[index]
		kind := decoder.ReadUint8()
		if kind&eventHasStamp != 0 {
			stamp = record.Stamp{UnixMillis: decoder.ReadInt(), Writer: decoder.ReadString()}
		}
		if kind&eventHasAnnotation != 0 {
			annotation = record.Annotation{Purpose: record.Purpose(decoder.ReadUint8()), ClaimIndex: decoder.ReadUint()}
			annotation.QueuedUnixMillis = decoder.ReadInt()
		}
		event.Kind = record.Kind(kind &^ (eventHasStamp | eventHasAnnotation))
		event.Stamp = stamp
		event.Annotation = annotation
		if event.Kind < record.KindPut || event.Kind > record.KindEvent {
			decoder.Failf("unknown event kind %d", event.Kind)
		}
		event.KeyValue = readKeyValue(decoder)
		if decoder.ReadBool() {
			event.Previous = new(readKeyValue(decoder))
		}
	}
	if len(response.Events) == 0 && decoder.Len() > 0 {
		mark := decoder.ReadUint8()
		if mark != markOffline && mark != markLagging {
			decoder.Failf("unknown progress mark %d", mark)
		}
		response.IsStale, response.IsOffline = true, mark == markOffline
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode watch response: %w", err)
	}
	return response, nil
}
