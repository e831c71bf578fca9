package client

import "github.com/delvane/peerlog/internal/format/cursor"

// Cursor is the position after an [Event]. Unlike a log index, it can lie between two events of one transaction.
// The zero value is the beginning of the log. Save the text form that its methods String and MarshalText return.
// Its method LogIndex returns the first log index that a watch from it reads.
type Cursor = cursor.Cursor

// ParseCursor parses the text form of a cursor. The empty string is the zero cursor.
func ParseCursor(text string) (Cursor, error) {
	parsed, err := cursor.Parse(text)
	return parsed, convertError(err, false)
}
