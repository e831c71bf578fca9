package jsonform

import (
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/delvane/peerlog/internal/format/cursor"
	"github.com/delvane/peerlog/internal/format/record"
)

// LeaseID names a lease. Its text form is hexadecimal, as in etcdctl.
type LeaseID int64

func (id LeaseID) String() string { return strconv.FormatInt(int64(id), 16) }

// MarshalText implements encoding.TextMarshaler.
func (id LeaseID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *LeaseID) UnmarshalText(text []byte) error {
	number, err := strconv.ParseInt(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("lease ID %q is not a hexadecimal number of at most 63 bits", text)
	}
	*id = LeaseID(number)
	return nil
}

// SplitText returns content as text if it is valid UTF-8, and otherwise as bytes, which JSON has as base64.
func SplitText(content string) (text *string, binary []byte) {
	if utf8.ValidString(content) {
		return &content, nil
	}
	return nil, []byte(content)
}

// joinText is the inverse of SplitText for the field name.
func joinText(name string, text *string, binary []byte) ([]byte, error) {
	switch {
	case (text == nil) == (binary == nil):
		return nil, fmt.Errorf(`expected exactly one of "%s" and "%[1]s_base64"`, name)
	case text != nil:
		return []byte(*text), nil
	default:
		return binary, nil
	}
}

// KeyField is a key, split by SplitText.
type KeyField struct {
	Key       *string `json:"key,omitempty"`
	KeyBase64 []byte  `json:"key_base64,omitempty"`
}

// DecodeKey fails unless exactly one field is set.
func (f *KeyField) DecodeKey() ([]byte, error) { return joinText("key", f.Key, f.KeyBase64) }

// ValueField is a value, split by SplitText.
type ValueField struct {
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
}

// DecodeValue fails unless exactly one field is set.
func (f *ValueField) DecodeValue() ([]byte, error) { return joinText("value", f.Value, f.ValueBase64) }

func (f *ValueField) hasValue() bool { return f.Value != nil || f.ValueBase64 != nil }

// KeyValue is one version of a key.
type KeyValue struct {
	KeyField
	ValueField
	CreateIndex uint64  `json:"create_index,omitempty"`
	ModIndex    uint64  `json:"mod_index,omitempty"`
	Version     uint64  `json:"version,omitempty"`
	Lease       LeaseID `json:"lease,omitempty"`
}

// NewKeyValue omits the value unless hasValue is set.
func NewKeyValue(source *record.KeyValue, hasValue bool) KeyValue {
	converted := KeyValue{
		CreateIndex: source.CreateIndex,
		ModIndex:    source.ModIndex,
		Version:     source.Version,
		Lease:       LeaseID(source.Lease),
	}
	converted.Key, converted.KeyBase64 = SplitText(string(source.Key))
	if hasValue {
		converted.Value, converted.ValueBase64 = SplitText(string(source.Value))
	}
	return converted
}

// Claim is a claimed job.
type Claim struct {
	KeyValue
	GuardField
	Attempt  uint64 `json:"attempt"`
	IsReplay bool   `json:"is_replay,omitempty"`
}

// NewClaim takes the claimed key.
func NewClaim(claimed *record.KeyValue, attempt uint64, isReplay bool) Claim {
	return Claim{
		KeyValue:   NewKeyValue(claimed, true),
		GuardField: NewGuardField(FormatGuard(string(claimed.Key), claimed.CreateIndex)),
		Attempt:    attempt,
		IsReplay:   isReplay,
	}
}

// TimeLayout is RFC 3339 with milliseconds, so that the times of a column have one width.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// Stamp has null for an unknown time or writer.
type Stamp struct {
	Time   *string `json:"time"`
	Writer *string `json:"writer"`
	// QueuedAt is omitted unless the write has come through an outbox.
	QueuedAt string `json:"queued_at,omitempty"`
}

// NewStamp takes a zero writeTime if it and writer are unknown, and a zero queuedAt if there was no outbox.
func NewStamp(writeTime time.Time, writer string, queuedAt time.Time) Stamp {
	if writeTime.IsZero() {
		return Stamp{}
	}
	stamp := Stamp{Time: new(writeTime.Format(TimeLayout)), Writer: &writer}
	if !queuedAt.IsZero() {
		stamp.QueuedAt = queuedAt.Format(TimeLayout)
	}
	return stamp
}

// Event is a put, a delete or an appended event.
type Event struct {
	LogIndex uint64        `json:"log_index"`
	Cursor   cursor.Cursor `json:"cursor"`
	Type     string        `json:"type"`
	KeyValue
	Stamp
	Previous *KeyValue `json:"previous,omitempty"`
	// PreviousUnavailable distinguishes a replaced version that is gone from an event that replaced nothing.
	PreviousUnavailable bool `json:"previous_unavailable,omitempty"`
}

var eventTypes = map[record.Kind]string{record.KindPut: "put", record.KindDelete: "delete", record.KindEvent: "append"}

// NewEvent takes the position after change.
func NewEvent(change *record.Change, stamp Stamp, position cursor.Cursor) Event {
	return Event{
		LogIndex: change.ModIndex,
		Cursor:   position,
		Type:     eventTypes[change.Kind],
		KeyValue: NewKeyValue(&change.KeyValue, change.Kind != record.KindDelete),
		Stamp:    stamp,
	}
}

// Progress says that every event before Cursor has been delivered.
type Progress struct {
	LogIndex uint64 `json:"log_index"`
	Cursor   string `json:"cursor"`
	Type     string `json:"type"`
	IsStale  bool   `json:"stale,omitempty"`
}

// NewProgress takes the position of a watch.
func NewProgress(position cursor.Cursor, isStale bool) Progress {
	return Progress{LogIndex: position.LogIndex() - 1, Cursor: position.String(), Type: "progress", IsStale: isStale}
}
