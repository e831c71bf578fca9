package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	inputBufferBytes = 256 << 10
	// Short reads bound the decoder's unread input, in which lineDecoder counts the newlines for each record.
	// The decoder moves its partial value before each read, so a read also grows by a fraction of a long record.
	minReadBytes      = 8 << 10
	readGrowthDivisor = 32
	// maxRecordTextBytes holds the largest request with every byte written as \u0000.
	maxRecordTextBytes = 6*protocol.MaxRequestBytesCeiling + 64<<10

	jsonWhitespace = " \t\r\n"
)

var errTooLarge = fmt.Errorf("the record has more than %d bytes, which no node accepts",
	protocol.MaxRequestBytesCeiling)

// countingReader counts the bytes and newlines that it returns, and fails after maxRecordTextBytes of a record.
type countingReader struct {
	source               *bufio.Reader
	offset, recordOffset int64
	newlineCount         int
	err                  error // the first error of source, which every later Read repeats
}

func (r *countingReader) Read(buffer []byte) (count int, err error) {
	if r.err != nil {
		return 0, r.err
	}
	recordBytes := r.offset - r.recordOffset
	if recordBytes >= maxRecordTextBytes {
		return 0, errTooLarge
	}
	count, r.err = r.source.Read(buffer[:min(len(buffer), minReadBytes+int(recordBytes/readGrowthDivisor))])
	r.offset += int64(count)
	r.newlineCount += bytes.Count(buffer[:count], []byte("\n"))
	return count, r.err
}

// lineDecoder is a JSON decoder that knows its line number, and bounds the text that it buffers.
type lineDecoder struct {
	*jsontext.Decoder
	reader *countingReader
}

// newLineDecoder skips a UTF-8 byte order mark.
func newLineDecoder(input io.Reader) (*lineDecoder, error) {
	const utf8Mark = "\xef\xbb\xbf"
	reader := &countingReader{source: bufio.NewReaderSize(input, inputBufferBytes)}
	start, err := reader.source.Peek(len(utf8Mark))
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff")):
		return nil, errors.New("line 1: the input is UTF-16, expected UTF-8")
	case string(start) == utf8Mark:
		_, _ = reader.source.Discard(len(utf8Mark)) // those bytes are buffered
	}
	return &lineDecoder{Decoder: jsontext.NewDecoder(reader), reader: reader}, nil
}

// resetLimit allows maxRecordTextBytes after the last token.
func (d *lineDecoder) resetLimit() { d.reader.recordOffset = d.InputOffset() }

// getLineNumber returns the line of the last token.
func (d *lineDecoder) getLineNumber() int { return d.getLineNumberOf(d.UnreadBuffer()) }

// peekLineNumber returns the line of the next unread byte that is not in skipped, and whether there is one.
func (d *lineDecoder) peekLineNumber(skipped string) (lineNumber int, hasText bool) {
	d.PeekKind() // the next read returns its error
	rest := bytes.TrimLeft(d.UnreadBuffer(), skipped)
	return d.getLineNumberOf(rest), len(rest) > 0
}

func (d *lineDecoder) getLineNumberOf(unread []byte) int {
	return 1 + d.reader.newlineCount - bytes.Count(unread, []byte("\n"))
}

// readDelimiter reads the next token, which must be of kind. description names that kind in the error.
func (d *lineDecoder) readDelimiter(kind jsontext.Kind, description string) error {
	token, err := d.ReadToken()
	if err == nil && token.Kind() != kind {
		return fmt.Errorf("expected %s", description)
	}
	return err
}

// readString returns the content of the next value, the field name, in a new slice that is not nil.
func (d *lineDecoder) readString(name string) ([]byte, error) {
	quoted, err := d.ReadValue()
	if err != nil || quoted.Kind() != '"' {
		return nil, cmp.Or(err, fmt.Errorf("%q is not a JSON string", name))
	}
	return jsontext.AppendUnquote(make([]byte, 0, len(quoted)), quoted)
}

// describeSyntaxError removes the decoder's byte offsets from err, because the caller adds a line number.
func describeSyntaxError(err error) error {
	syntax, isSyntax := errors.AsType[*jsontext.SyntacticError](err)
	switch {
	case errors.Is(err, errTooLarge):
		return errTooLarge
	case !isSyntax:
		return err
	case errors.Is(err, jsontext.ErrDuplicateName):
		return fmt.Errorf("duplicate field %q", syntax.JSONPointer.LastToken())
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the input ends within a JSON value")
	default:
		return syntax.Err
	}
}
