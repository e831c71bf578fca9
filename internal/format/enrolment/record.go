package enrolment

import (
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// minRecordBytes is less than any encoded Record.
const minRecordBytes = len(identity.Key{})

// Record is what the cluster stores of a token.
//
//	key (32) | policy | creator | member list version | expiry in Unix ms | used count
type Record struct {
	// Key is the public half of the token.
	Key    identity.Key
	Policy Policy
	// Creator is the name of the admin that has made the token, at the list version MembersVersion.
	Creator        string
	MembersVersion uint64
	// ExpiryTime is by the leader's wall clock, because the cluster clock stands still during an outage.
	ExpiryTime time.Time
	UsedCount  uint64
}

// FormatID returns the name of the token with key in listings, logs and errors.
func FormatID(key identity.Key) string { return fmt.Sprintf("%x", key[:8]) }

// CheckValid fails unless a device may use the token at now, with members as the member list.
func (r *Record) CheckValid(members *membership.List, now time.Time) error {
	switch creator, id := members.FindByName(r.Creator), FormatID(r.Key); {
	case !now.Before(r.ExpiryTime):
		return fmt.Errorf("token %s expired at %s", id, r.ExpiryTime.UTC().Format(time.RFC3339))
	case creator == nil || !creator.IsAdmin():
		return fmt.Errorf("token %s is void, because its creator is no longer an admin", id)
	case membership.IsRecoveryBetween(r.MembersVersion, members.Version()):
		// The recovery may have lost a revocation or a use.
		return fmt.Errorf("token %s is void, because the cluster was recovered after its creation", id)
	default:
		return nil
	}
}

// Append appends the encoding of r.
func (r *Record) Append(buffer []byte) []byte {
	buffer = r.Policy.Append(append(buffer, r.Key[:]...))
	buffer = wire.AppendUint(wire.AppendBytes(buffer, r.Creator), r.MembersVersion)
	return wire.AppendUint(wire.AppendInt(buffer, r.ExpiryTime.UnixMilli()), r.UsedCount)
}

// ReadRecord reads the output of Record.Append.
func ReadRecord(decoder *wire.Decoder) (record Record) {
	decoder.ReadFixed(record.Key[:])
	record.Policy = ReadPolicy(decoder)
	record.Creator = decoder.ReadString()
	record.MembersVersion = decoder.ReadUint()
	record.ExpiryTime = time.UnixMilli(decoder.ReadInt())
	record.UsedCount = decoder.ReadUint()
	return record
}

// EncodeRecords returns a count and each of records.
func EncodeRecords(records []Record) []byte {
	encoded := wire.AppendUint(nil, uint64(len(records)))
	for index := range records {
		encoded = records[index].Append(encoded)
	}
	return encoded
}

// DecodeRecords decodes the output of EncodeRecords.
func DecodeRecords(encoded []byte) ([]Record, error) {
	return wire.Decode(encoded, func(decoder *wire.Decoder) (records []Record) {
		for range decoder.ReadCount(minRecordBytes) {
			records = append(records, ReadRecord(decoder))
		}
		return records
	})
}
