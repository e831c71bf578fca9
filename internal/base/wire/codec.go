// Package wire holds the field encoding and the framing that every disk and
// network format shares. Lengths are checked before anything is allocated.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed input")

// AppendUint appends an unsigned varint.
func AppendUint(buffer []byte, value uint64) []byte { return binary.AppendUvarint(buffer, value) }

// AppendInt appends a zigzag varint.
func AppendInt(buffer []byte, value int64) []byte { return binary.AppendVarint(buffer, value) }

// AppendBool appends one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends a varint length and the content.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(AppendUint(buffer, uint64(len(value))), value...)
}

// Decoder reads fields from a buffer. After the first error every read returns
// a zero value, so callers check Finish or Err once.
type Decoder struct {
	remaining []byte
	err       error
	// stringCount counts the elements that ReadStrings has read. A maxStringCount of 0 means no limit.
	stringCount, maxStringCount int
}

// NewDecoder returns a decoder whose byte slices alias buffer.
func NewDecoder(buffer []byte) *Decoder { return &Decoder{remaining: buffer} }

// Failf records a decoding error unless one is already recorded.
func (d *Decoder) Failf(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		d.remaining = nil
	}
}

// Err returns the first error.
func (d *Decoder) Err() error { return d.err }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.remaining) }

// Finish returns the first error, or an error if unread bytes remain.
func (d *Decoder) Finish() error {
	if len(d.remaining) > 0 {
		d.Failf("%d trailing bytes", len(d.remaining))
	}
	return d.err
}

// ReadUint reads an unsigned varint.
func (d *Decoder) ReadUint() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		d.Failf("truncated or overlong varint")
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

// ReadInt reads a zigzag varint.
func (d *Decoder) ReadInt() int64 {
	zigzag := d.ReadUint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if field := d.ReadRaw(1); field != nil {
		return field[0]
	}
	return 0
}

// ReadBool reads one byte that must be 0 or 1.
func (d *Decoder) ReadBool() bool {
	value := d.ReadUint8()
	if value > 1 {
		d.Failf("boolean has value %d", value)
	}
	return value == 1
}

// ReadRaw reads size bytes without copying. It returns nil for size 0.
func (d *Decoder) ReadRaw(size uint64) []byte {
	if size > uint64(len(d.remaining)) {
		d.Failf("field of %d bytes exceeds the %d remaining", size, len(d.remaining))
		return nil
	}
	if size == 0 {
		return nil
	}
	field := d.remaining[:size:size]
	d.remaining = d.remaining[size:]
	return field
}

// ReadFixed fills destination, such as a key or an ID.
func (d *Decoder) ReadFixed(destination []byte) {
	copy(destination, d.ReadRaw(uint64(len(destination))))
}

// ReadBytes reads a length-prefixed field without copying.
func (d *Decoder) ReadBytes() []byte { return d.ReadRaw(d.ReadUint()) }

// ReadString reads a length-prefixed field as a string.
func (d *Decoder) ReadString() string { return string(d.ReadBytes()) }

// ReadCount reads an element count and verifies that the input can hold that
// many elements of at least minElementSize bytes, which bounds the allocation.
func (d *Decoder) ReadCount(minElementSize int) int {
	count := d.ReadUint()
	if count > uint64(len(d.remaining)/minElementSize) {
		d.Failf("count %d exceeds what %d remaining bytes can hold", count, len(d.remaining))
		return 0
	}
	return int(count)
}

// AppendStrings appends a count and each string.
func AppendStrings(buffer []byte, values []string) []byte {
	buffer = AppendUint(buffer, uint64(len(values)))
	for _, value := range values {
		buffer = AppendBytes(buffer, value)
	}
	return buffer
}

// LimitStrings bounds the memory of all string lists by the size of the input, for a message of an untrusted peer.
// An empty string has 1 encoded byte and 16 decoded ones. Only thousands of strings below 3 bytes exceed the limit.
func (d *Decoder) LimitStrings() {
	const baseStringCount, bytesPerString = 4096, 4
	d.maxStringCount = d.stringCount + baseStringCount + len(d.remaining)/bytesPerString
}

// ReadStrings reads the output of AppendStrings.
func (d *Decoder) ReadStrings() []string {
	count := d.ReadCount(1)
	if d.stringCount += count; d.maxStringCount != 0 && d.stringCount > d.maxStringCount {
		d.Failf("%d strings exceed the limit of %d for this message size", d.stringCount, d.maxStringCount)
		return nil
	}
	values := slices.Grow([]string(nil), count)
	for range count {
		values = append(values, d.ReadString())
	}
	return values
}
