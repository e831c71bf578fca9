package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

// Responses are stored in the log with their request IDs, so this is also a disk format.
//
//	response:   version | fields | log index | [Raft index] | [txn result] | [session] | [lease] | [lease IDs] |
//	            [lock key | token] | [member list] | [status] | [hash (16 bytes) | key count]
//	txn result: succeeded | count | result...
//	result:     fields | [response log index - log index] | [count] | [count | key value...] | [txn result]
//	key value:  key | value | create index | mod index | version | lease
//	lease:      ID | TTL | remaining | count | key... | [owner (32 bytes)]
//	error:      version | code | fields | message | [leader key] | [index] | [log index | Raft index] | [cluster time]
const (
	responseTxn = 1 << iota
	responseSession
	responseLease
	responseLeases
	responseLock
	responseMembers
	responseStatus
	responseStateHash
	responseRaftIndex // version 2 from here on
	responseReplay
	responseLeaseOwner
	responsePartialMembers // version 3
	responseHashSum
	responseFieldsEnd
)

const (
	resultIndexDelta = 1 << iota
	resultCount
	resultMore
	resultKeyValues
	resultTxn
	resultFieldsEnd
)

const (
	errorLeader = 1 << iota
	errorIndex
	errorPosition    // version 2
	errorClusterTime // version 4
	errorFieldsEnd
)

const minKeyValueBytes = 6

// AppendResponse appends the encoding of response.
func AppendResponse(buffer []byte, response *Response) []byte {
	raftIndex, isReplay := response.RaftIndex, response.IsReplay
	hasOwner := response.Lease != nil && !response.Lease.Owner.IsZero()
	buffer = append(buffer, FormatVersion)
	buffer = wire.AppendUint(buffer, bitIf(response.Txn != nil, responseTxn)|bitIf(response.Session != 0, responseSession)|
		bitIf(response.Lease != nil, responseLease)|bitIf(len(response.Leases) > 0, responseLeases)|
		bitIf(response.Lock != nil, responseLock)|bitIf(response.Members != nil, responseMembers)|
		bitIf(len(response.Status) > 0, responseStatus)|bitIf(response.StateHash != nil, responseStateHash)|
		bitIf(raftIndex != 0, responseRaftIndex)|bitIf(isReplay, responseReplay)|bitIf(hasOwner, responseLeaseOwner)|
		bitIf(response.HasPartialMembers, responsePartialMembers)|bitIf(response.IsHashSum, responseHashSum))
	buffer = wire.AppendUint(buffer, response.LogIndex)
	buffer = appendOptionalUint(buffer, raftIndex)
	if response.Txn != nil {
		buffer = appendTxnResult(buffer, response.Txn, response.LogIndex)
	}
	buffer = appendOptionalUint(buffer, response.Session)
	if lease := response.Lease; lease != nil {
		buffer = wire.AppendInt(buffer, lease.ID)
		buffer = wire.AppendInt(buffer, int64(lease.TTL))
		buffer = wire.AppendInt(buffer, int64(lease.Remaining))
		buffer = wire.AppendUint(buffer, uint64(len(lease.Keys)))
		for _, key := range lease.Keys {
			buffer = wire.AppendBytes(buffer, key)
		}
		if hasOwner {
			buffer = append(buffer, lease.Owner[:]...)
		}
	}
	buffer = appendOptionalUint(buffer, uint64(len(response.Leases)))
	for _, id := range response.Leases {
		buffer = wire.AppendInt(buffer, id)
	}
	if lock := response.Lock; lock != nil {
		buffer = wire.AppendUint(wire.AppendBytes(buffer, lock.Key), lock.Token)
	}
	if response.Members != nil {
		buffer = wire.AppendBytes(buffer, response.Members.Append(nil))
	}
	buffer = appendOptionalBytes(buffer, response.Status)
	if hash := response.StateHash; hash != nil {
		buffer = wire.AppendUint(append(buffer, hash.Hash[:]...), hash.KeyCount)
	}
	return buffer
}

func appendTxnResult(buffer []byte, txn *TxnResult, logIndex uint64) []byte {
	buffer = wire.AppendBool(buffer, txn.Succeeded)
	buffer = wire.AppendUint(buffer, uint64(len(txn.Results)))
	for index := range txn.Results {
		result := &txn.Results[index]
		buffer = wire.AppendUint(buffer, bitIf(result.LogIndex != logIndex, resultIndexDelta)|bitIf(result.Count != 0, resultCount)|
			bitIf(result.More, resultMore)|bitIf(len(result.KeyValues) > 0, resultKeyValues)|bitIf(result.Txn != nil, resultTxn))
		buffer = appendOptionalUint(buffer, logIndex-result.LogIndex)
		buffer = appendOptionalUint(buffer, result.Count)
		buffer = appendOptionalUint(buffer, uint64(len(result.KeyValues)))
		buffer = slices.Grow(buffer, estimateEncodedBytes(result.KeyValues))
		for index := range result.KeyValues {
			buffer = appendKeyValue(buffer, &result.KeyValues[index])
		}
		if result.Txn != nil {
			buffer = appendTxnResult(buffer, result.Txn, logIndex)
		}
	}
	return buffer
}

// estimateEncodedBytes lets a large range be encoded without regrowing its buffer.
func estimateEncodedBytes(keyValues []record.KeyValue) (byteCount int) {
	const typicalNumberBytes = 24
	for index := range keyValues {
		byteCount += len(keyValues[index].Key) + len(keyValues[index].Value) + typicalNumberBytes
	}
	return byteCount
}

func appendKeyValue(buffer []byte, keyValue *record.KeyValue) []byte {
	buffer = wire.AppendBytes(buffer, keyValue.Key)
	buffer = wire.AppendBytes(buffer, keyValue.Value)
	buffer = wire.AppendUint(buffer, keyValue.CreateIndex)
	buffer = wire.AppendUint(buffer, keyValue.ModIndex)
	buffer = wire.AppendUint(buffer, keyValue.Version)
	return wire.AppendInt(buffer, keyValue.Lease)
}

func readKeyValue(decoder *wire.Decoder) record.KeyValue {
	return record.KeyValue{
		Key:         decoder.ReadBytes(),
		Value:       decoder.ReadBytes(),
		CreateIndex: decoder.ReadUint(),
		ModIndex:    decoder.ReadUint(),
		Version:     decoder.ReadUint(),
		Lease:       decoder.ReadInt(),
	}
}

// DecodeResponse decodes the output of AppendResponse. The result aliases encoded.
func DecodeResponse(encoded []byte) (*Response, error) {
	response := NewTxnResponse()
	decoder := wire.NewDecoder(encoded)
	readVersion(decoder)
	fields := readFields(decoder, responseFieldsEnd)
	response.LogIndex = decoder.ReadUint()
	response.RaftIndex, response.IsReplay = fields.readUint(responseRaftIndex), fields.has(responseReplay)
	if fields.has(responseTxn) {
		readTxnResult(decoder, &txnBudget{}, response.Txn, response.LogIndex, 1)
	} else {
		response.Txn = nil
	}
	response.Session = fields.readUint(responseSession)
	if fields.has(responseLease) {
		lease := &Lease{ID: decoder.ReadInt(), TTL: time.Duration(decoder.ReadInt()), Remaining: time.Duration(decoder.ReadInt())}
		for range decoder.ReadCount(1) {
			lease.Keys = append(lease.Keys, decoder.ReadBytes())
		}
		if fields.has(responseLeaseOwner) {
			decoder.ReadFixed(lease.Owner[:])
		}
		response.Lease = lease
	}
	if fields.has(responseLeases) {
		for range decoder.ReadCount(1) {
			response.Leases = append(response.Leases, decoder.ReadInt())
		}
	}
	if fields.has(responseLock) {
		response.Lock = &Lock{Key: decoder.ReadBytes(), Token: decoder.ReadUint()}
	}
	if fields.has(responseMembers) {
		var err error
		if response.Members, err = membership.DecodeList(decoder.ReadBytes()); err != nil {
			decoder.Failf("%v", err)
		}
	}
	response.HasPartialMembers = fields.has(responsePartialMembers)
	response.IsHashSum = fields.has(responseHashSum)
	response.Status = fields.readBytes(responseStatus)
	if fields.has(responseStateHash) {
		response.StateHash = &StateHash{}
		decoder.ReadFixed(response.StateHash.Hash[:])
		response.StateHash.KeyCount = decoder.ReadUint()
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode response: %w", err)
	}
	return response, nil
}

func readTxnResult(decoder *wire.Decoder, budget *txnBudget, txn *TxnResult, logIndex uint64, depth int) {
	txn.Succeeded = decoder.ReadBool()
	count := budget.readCount(decoder, 1, depth)
	if count == 0 {
		txn.Results = nil
		return
	}
	txn.Results = slices.Grow(txn.Results, count)[:count]
	for index := range txn.Results {
		result := &txn.Results[index]
		fields := readFields(decoder, resultFieldsEnd)
		result.LogIndex = logIndex - fields.readUint(resultIndexDelta)
		result.Count = fields.readUint(resultCount)
		result.More = fields.has(resultMore)
		if fields.has(resultKeyValues) {
			keyValueCount := decoder.ReadCount(minKeyValueBytes)
			result.KeyValues = slices.Grow(result.KeyValues, keyValueCount)[:keyValueCount]
			for index := range result.KeyValues {
				result.KeyValues[index] = readKeyValue(decoder)
			}
		}
		if fields.has(resultTxn) {
			result.Txn = &TxnResult{}
			readTxnResult(decoder, budget, result.Txn, logIndex, depth+1)
		}
	}
}

// ConvertError returns the wire form of err, with fallback as the code of an untyped error.
func ConvertError(err error, fallback Code) *Error {
	if typed, ok := errors.AsType[*Error](err); ok {
		return typed
	}
	return &Error{Code: fallback, Message: err.Error()}
}

// AppendError appends the encoding of err.
func AppendError(buffer []byte, err *Error) []byte {
	hasPosition := err.LogIndex|err.RaftIndex != 0
	buffer = append(buffer, FormatVersion, byte(err.Code))
	buffer = wire.AppendUint(buffer, bitIf(!err.Leader.IsZero(), errorLeader)|bitIf(err.Index != 0, errorIndex)|
		bitIf(hasPosition, errorPosition)|bitIf(err.ClusterTime != 0, errorClusterTime))
	buffer = wire.AppendBytes(buffer, err.Message)
	if !err.Leader.IsZero() {
		buffer = append(buffer, err.Leader[:]...)
	}
	buffer = appendOptionalUint(buffer, err.Index)
	if hasPosition {
		buffer = wire.AppendUint(wire.AppendUint(buffer, err.LogIndex), err.RaftIndex)
	}
	return appendOptionalUint(buffer, uint64(err.ClusterTime))
}

// DecodeError decodes the output of AppendError.
func DecodeError(encoded []byte) (*Error, error) {
	decoder := wire.NewDecoder(encoded)
	readVersion(decoder)
	decoded := &Error{Code: Code(decoder.ReadUint8())}
	fields := readFields(decoder, errorFieldsEnd)
	decoded.Message = decoder.ReadString()
	if fields.has(errorLeader) {
		decoder.ReadFixed(decoded.Leader[:])
	}
	decoded.Index = fields.readUint(errorIndex)
	decoded.LogIndex, decoded.RaftIndex = fields.readUint(errorPosition), fields.readUint(errorPosition)
	decoded.ClusterTime = time.Duration(fields.readUint(errorClusterTime))
	if decoded.Code == 0 {
		decoder.Failf("error has code 0")
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode error: %w", err)
	}
	return decoded, nil
}
