package protocol

import (
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// FormatVersion is the first byte of every encoded request, response and error.
const FormatVersion = 1

// Numbers are varints and byte strings are length-prefixed. A "fields" varint has
// one bit for each bracketed field after it, and a field with a zero value is omitted.
//
//	request: header | body
//	header:  version | fields | [session | sequence | first pending] | [name] | [origin key] |
//	         [min index] | [max staleness] | [call] | [predecessor] | [min Raft index] | [max wait] |
//	         [session time] | [fence ID | fence epoch] | [leaf key] | [sent after]
//	body:    kind | fields | [txn] | [lease] | [TTL] | [name] | [index] | [prefixes] | [member change] | [upload]
//	member change: added members | updated members | removed names
//
// The header holds what may differ between attempts, and the body what must not.
const (
	headerSession = 1 << iota
	headerName
	headerForwarded
	headerOriginKey
	headerLocal
	headerMinIndex
	headerMaxStaleness
	headerCall // version 2 from here on
	headerOrdered
	headerMinRaftIndex
	headerMaxWait
	headerSessionTime
	headerFence
	headerLeaf      // version 3
	headerSentAfter // version 4
	headerFieldsEnd
)

const (
	bodyTxn = 1 << iota
	bodyLease
	bodyTTL
	bodyIncludeKeys
	bodyName
	bodyIndex
	bodyPrefixes
	bodyMemberChange
	bodyForce // version 2 from here on
	bodyConditional
	bodyUpload    // version 3
	bodyClaimStep // version 4
	bodyFieldsEnd
)

func bitIf(condition bool, bit uint64) uint64 {
	if condition {
		return bit
	}
	return 0
}

func appendOptionalUint(buffer []byte, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return wire.AppendUint(buffer, value)
}

func appendOptionalBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	if len(value) == 0 {
		return buffer
	}
	return wire.AppendBytes(buffer, value)
}

// fieldReader reads the fields whose bits are set, and returns zero for the others.
type fieldReader struct {
	decoder *wire.Decoder
	bits    uint64
}

func readFields(decoder *wire.Decoder, end uint64) fieldReader {
	bits := decoder.ReadUint()
	if bits >= end {
		decoder.Failf("unknown fields %#x", bits&^(end-1))
	}
	return fieldReader{decoder, bits}
}

func (f fieldReader) has(bit uint64) bool { return f.bits&bit != 0 }

func (f fieldReader) readUint(bit uint64) uint64 {
	if !f.has(bit) {
		return 0
	}
	return f.decoder.ReadUint()
}

func (f fieldReader) readBytes(bit uint64) []byte {
	if !f.has(bit) {
		return nil
	}
	return f.decoder.ReadBytes()
}

func readVersion(decoder *wire.Decoder) {
	if version := decoder.ReadUint8(); version != FormatVersion {
		decoder.Failf("format version is %d, expected %d", version, FormatVersion)
	}
}

// AppendRequest appends the encoding of request.
func AppendRequest(buffer []byte, request *Request) []byte {
	header := AppendRequestHeader(buffer, request.ID, request.Origin, request.Read)
	return AppendRequestBody(header, request)
}

// AppendRequestHeader appends the first part of an encoded request,.
func AppendRequestHeader(buffer []byte, id RequestID, origin Origin, read ReadOptions) []byte {
	hasSession := id.Session|id.Sequence|id.FirstPending != 0
	buffer = append(buffer, FormatVersion)
	buffer = wire.AppendUint(buffer, bitIf(hasSession, headerSession)|bitIf(id.Name != "", headerName)|
		bitIf(origin.Forwarded, headerForwarded)|bitIf(!origin.Key.IsZero(), headerOriginKey)|
		bitIf(read.Local, headerLocal)|bitIf(read.MinIndex != 0, headerMinIndex)|
		bitIf(read.MaxStaleness != 0, headerMaxStaleness)|
		bitIf(id.SessionTime != 0, headerSessionTime)|bitIf(id.Fence.ID != 0, headerFence)|
		bitIf(id.Call != 0, headerCall)|bitIf(id.IsOrdered, headerOrdered)|bitIf(!origin.Leaf.IsZero(), headerLeaf)|
		bitIf(read.MinRaftIndex != 0, headerMinRaftIndex)|bitIf(read.MaxWait != 0, headerMaxWait)|
		bitIf(id.SentAfter != 0, headerSentAfter))
	if hasSession {
		buffer = wire.AppendUint(buffer, id.Session)
		buffer = wire.AppendUint(buffer, id.Sequence)
		buffer = wire.AppendUint(buffer, id.FirstPending)
	}
	buffer = appendOptionalBytes(buffer, id.Name)
	if !origin.Key.IsZero() {
		buffer = append(buffer, origin.Key[:]...)
	}
	buffer = appendOptionalUint(buffer, read.MinIndex)
	buffer = appendOptionalUint(buffer, uint64(read.MaxStaleness))
	buffer = appendOptionalUint(buffer, id.Call)
	if id.IsOrdered {
		buffer = wire.AppendUint(buffer, id.Predecessor)
	}
	buffer = appendOptionalUint(buffer, read.MinRaftIndex)
	buffer = appendOptionalUint(buffer, uint64(read.MaxWait))
	buffer = appendOptionalUint(buffer, id.SessionTime)
	if id.Fence.ID != 0 {
		buffer = wire.AppendUint(wire.AppendUint(buffer, id.Fence.ID), id.Fence.Epoch)
	}
	if !origin.Leaf.IsZero() {
		buffer = append(buffer, origin.Leaf[:]...)
	}
	return appendOptionalUint(buffer, uint64(id.SentAfter))
}

// AppendRequestBody appends every field except ID, Origin and Read. The encoding
// is deterministic, so its hash identifies the payload of a request ID.
func AppendRequestBody(buffer []byte, request *Request) []byte {
	buffer = append(buffer, byte(request.Kind))
	buffer = wire.AppendUint(buffer, bitIf(request.Txn != nil, bodyTxn)|bitIf(request.Lease != 0, bodyLease)|
		bitIf(request.TTL != 0, bodyTTL)|bitIf(request.IncludeKeys, bodyIncludeKeys)|bitIf(request.Name != "", bodyName)|
		bitIf(request.Index != 0, bodyIndex)|bitIf(len(request.Prefixes) > 0, bodyPrefixes)|
		bitIf(request.IsConditional, bodyConditional)|bitIf(len(request.Upload) > 0, bodyUpload)|
		bitIf(request.IsClaimStep(), bodyClaimStep)|
		bitIf(request.isForced(), bodyForce)|bitIf(request.MemberChange != nil, bodyMemberChange))
	if request.Txn != nil {
		buffer = AppendTxn(buffer, request.Txn)
	}
	buffer = appendOptionalUint(buffer, uint64(request.Lease))
	buffer = appendOptionalUint(buffer, uint64(request.TTL))
	buffer = appendOptionalBytes(buffer, request.Name)
	buffer = appendOptionalUint(buffer, request.Index)
	if len(request.Prefixes) > 0 {
		buffer = wire.AppendStrings(buffer, request.Prefixes)
	}
	if change := request.MemberChange; change != nil {
		buffer = membership.AppendMembers(buffer, change.Add)
		buffer = membership.AppendMembers(buffer, change.Update)
		buffer = wire.AppendStrings(buffer, change.Remove)
	}
	return appendOptionalBytes(buffer, request.Upload)
}

// DecodeRequest decodes the output of AppendRequest. The result aliases encoded,
// and has a Txn if its kind is KindTxn and a MemberChange if it is KindChangeMembers.
// Errors are *Error, with CodeTooManyOperations or CodeInvalidArgument.
func DecodeRequest(encoded []byte) (*Request, error) {
	decoder := wire.NewDecoder(encoded)
	readVersion(decoder)
	header := readFields(decoder, headerFieldsEnd)
	id := RequestID{
		Session:      header.readUint(headerSession),
		Sequence:     header.readUint(headerSession),
		FirstPending: header.readUint(headerSession),
		Name:         string(header.readBytes(headerName)),
	}
	origin := Origin{Forwarded: header.has(headerForwarded)}
	if header.has(headerOriginKey) {
		decoder.ReadFixed(origin.Key[:])
	}
	read := ReadOptions{
		Local:        header.has(headerLocal),
		MinIndex:     header.readUint(headerMinIndex),
		MaxStaleness: time.Duration(header.readUint(headerMaxStaleness)),
	}
	id.Call = header.readUint(headerCall)
	id.IsOrdered, id.Predecessor = header.has(headerOrdered), header.readUint(headerOrdered)
	read.MinRaftIndex = header.readUint(headerMinRaftIndex)
	read.MaxWait = time.Duration(header.readUint(headerMaxWait))
	id.SessionTime = header.readUint(headerSessionTime)
	if fence := (Fence{ID: header.readUint(headerFence), Epoch: header.readUint(headerFence)}); fence.ID != 0 {
		id.Fence = fence
	}
	if header.has(headerLeaf) {
		decoder.ReadFixed(origin.Leaf[:])
	}
	id.SentAfter = time.Duration(header.readUint(headerSentAfter))
	return readRequestBody(decoder, id, origin, read)
}

// DecodeRequestBody is like DecodeRequest for the output of AppendRequestBody.
func DecodeRequestBody(body []byte, id RequestID, origin Origin, read ReadOptions) (*Request, error) {
	return readRequestBody(wire.NewDecoder(body), id, origin, read)
}

func readRequestBody(decoder *wire.Decoder, id RequestID, origin Origin, read ReadOptions) (*Request, error) {
	decoder.LimitStrings()
	request := NewTxnRequest()
	request.ID, request.Origin, request.Read = id, origin, read
	request.Kind = RequestKind(decoder.ReadUint8())
	body := readFields(decoder, bodyFieldsEnd)
	if body.has(bodyTxn) {
		var budget txnBudget
		readTxn(decoder, &budget, request.Txn, request.Txn.Then, 1)
		if budget.isExceeded {
			return nil, Errorf(CodeTooManyOperations, "transaction has more than %d compares and operations, or more than %d levels",
				MaxTxnOperations, MaxTxnDepth)
		}
	} else {
		request.Txn = nil
	}
	request.Lease = int64(body.readUint(bodyLease))
	request.TTL = time.Duration(body.readUint(bodyTTL))
	request.IncludeKeys = body.has(bodyIncludeKeys)
	request.IsConditional = body.has(bodyConditional)
	request.Name = string(body.readBytes(bodyName))
	request.Index = body.readUint(bodyIndex)
	if body.has(bodyPrefixes) {
		request.Prefixes = decoder.ReadStrings()
	}
	if body.has(bodyMemberChange) {
		request.MemberChange = &MemberChange{
			Add:    membership.ReadMembers(decoder),
			Update: membership.ReadMembers(decoder),
			Remove: decoder.ReadStrings(),
			Force:  body.has(bodyForce),
		}
	}
	request.Upload = body.readBytes(bodyUpload)
	if (request.Kind == KindTxn && request.Txn == nil) || (request.Kind == KindChangeMembers && request.MemberChange == nil) {
		decoder.Failf("request of kind %d has no payload", request.Kind)
	}
	if err := decoder.Finish(); err != nil {
		return nil, Errorf(CodeInvalidArgument, "decode request: %v", err)
	}
	return request, nil
}
