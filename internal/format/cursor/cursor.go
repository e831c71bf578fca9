// Package cursor names the positions between the events of a watch, for every front end.
package cursor

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// Cursor is the position after an event. Unlike a log index, it can lie between two events of
// one transaction. The zero value is the beginning of the log. Save it in its text form.
type Cursor struct {
	// logIndex has the next event, and skipCount is the number of its events that precede the cursor.
	logIndex  uint64
	skipCount uint64
	// selection is the hashSelection of the watch that counted skipCount, or 0 if skipCount is 0.
	selection uint32
}

// NewAfterIndex returns the position after every event of logIndex.
func NewAfterIndex(logIndex uint64) Cursor { return Cursor{logIndex: logIndex + 1} }

// LogIndex returns the first log index that a watch from the cursor reads.
func (c Cursor) LogIndex() uint64 { return max(c.logIndex, 1) }

// String returns the text form: a log index, followed within a transaction by two more fields.
func (c Cursor) String() string {
	if c.skipCount == 0 {
		return strconv.FormatUint(c.logIndex, 10)
	}
	return fmt.Sprintf("%d.%d.%d", c.logIndex, c.skipCount, c.selection)
}

// Parse parses the text form of a cursor. The empty string is the zero cursor.
func Parse(text string) (Cursor, error) {
	if text == "" {
		return Cursor{}, nil
	}
	var numbers [3]uint64
	for index, field := range strings.SplitN(text, ".", len(numbers)) {
		numbers[index], _ = strconv.ParseUint(field, 10, 64) // the comparison below rejects a bad field
	}
	parsed := Cursor{logIndex: numbers[0], skipCount: numbers[1], selection: uint32(numbers[2])}
	if parsed.String() != text {
		return Cursor{}, protocol.Errorf(protocol.CodeInvalidArgument, "%q is not the cursor of an event", text)
	}
	return parsed, nil
}

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	*c, err = Parse(string(text))
	return err
}

// hashSelection identifies the events that request selects. Saved cursors depend on its definition.
func hashSelection(request *protocol.WatchRequest) uint32 {
	encoded := wire.AppendBytes(nil, request.Key)
	encoded = wire.AppendBytes(encoded, request.End)
	encoded = wire.AppendBool(encoded, request.IncludeEvents)
	if request.OmitPuts {
		encoded = wire.AppendBool(encoded, request.OmitPuts)
	}
	if !request.Filter.IsZero() {
		encoded = protocol.AppendKeyFilter(encoded, &request.Filter)
	}
	return crc32.ChecksumIEEE(encoded)
}
