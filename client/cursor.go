package client

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// Cursor is the position after an [Event]. Unlike a log index, it can lie between two events of
// one transaction. The zero value is the beginning of the log. Save it in its text form.
type Cursor struct {
	// logIndex has the next event, and skipCount is the number of its events that precede the cursor.
	logIndex  uint64
	skipCount uint64
	// selection is the hashSelection of the watch that counted skipCount, or 0 if skipCount is 0.
	selection uint32
}

// LogIndex returns the first log index that a watch from the cursor reads.
func (c Cursor) LogIndex() uint64 { return max(c.logIndex, 1) }

// String returns the text form: a log index, followed within a transaction by two more fields.
func (c Cursor) String() string {
	if c.skipCount == 0 {
		return strconv.FormatUint(c.logIndex, 10)
	}
	return fmt.Sprintf("%d.%d.%d", c.logIndex, c.skipCount, c.selection)
}

// ParseCursor parses the text form of a cursor. The empty string is the zero cursor.
func ParseCursor(text string) (Cursor, error) {
	if text == "" {
		return Cursor{}, nil
	}
	var numbers [3]uint64
	for index, field := range strings.SplitN(text, ".", len(numbers)) {
		numbers[index], _ = strconv.ParseUint(field, 10, 64) // the comparison below rejects a bad field
	}
	parsed := Cursor{logIndex: numbers[0], skipCount: numbers[1], selection: uint32(numbers[2])}
	if parsed.String() != text {
		return Cursor{}, fmt.Errorf("%w: %q is not the cursor of an event", ErrInvalidArgument, text)
	}
	return parsed, nil
}

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCursor(string(text))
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
	return crc32.ChecksumIEEE(encoded)
}

// cursorCounter assigns the cursors of one watch, and omits the events before its start.
type cursorCounter struct {
	start Cursor
	// last is after the last event, in the form that it has within a transaction.
	last Cursor
}

func newCursorCounter(start Cursor, request *protocol.WatchRequest) (*cursorCounter, error) {
	selection := hashSelection(request)
	if start.skipCount > 0 && start.selection != selection {
		return nil, protocol.Errorf(protocol.CodeInvalidArgument,
			"cursor %v is within a transaction, and is from a watch of other keys or other types of event", start)
	}
	return &cursorCounter{start: start, last: Cursor{selection: selection}}, nil
}

// assignCursors sets the cursor of each event of batch, and removes the events before the start.
func (c *cursorCounter) assignCursors(batch *Batch) {
	events := batch.Events
	for index := range events {
		logIndex := events[index].ModIndex
		if logIndex != c.last.logIndex {
			c.last.logIndex, c.last.skipCount = logIndex, 0
		}
		c.last.skipCount++
		events[index].Cursor = c.last

		completeIndex := batch.LogIndex
		if index+1 < len(events) {
			completeIndex = events[index+1].ModIndex - 1
		}
		if logIndex <= completeIndex {
			// This form suits any selection, and does not need the log to retain logIndex.
			events[index].Cursor = Cursor{logIndex: logIndex + 1}
		}
		if logIndex == c.start.logIndex && c.last.skipCount <= c.start.skipCount {
			batch.Events = events[index+1:]
		}
	}
}
