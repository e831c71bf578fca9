package client

import (
	"strings"

	"github.com/delvane/peerlog/internal/format/cursor"
)

// runIDSeparator precedes the run ID in the cursor key of a [Client.ConsumeLog] with [WithBatchedCommits].
const runIDSeparator = ";run="

// Cursor is the position after an [Event]. Unlike a log index, it can lie between two events of one transaction.
// The zero value is the beginning of the log. Save the text form that its methods String and MarshalText return.
// Its method LogIndex returns the first log index that a watch from it reads.
type Cursor = cursor.Cursor

// ParseCursor parses the text form of a cursor, or the value of a consumer's cursor key.
// The empty string is the zero cursor.
func ParseCursor(text string) (Cursor, error) {
	text, _, _ = strings.Cut(text, runIDSeparator)
	parsed, err := cursor.Parse(text)
	return parsed, convertError(err, false)
}
