package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/record"
)

// output prints results as text or JSON. Flush returns the first write error.
type output struct {
	*bufio.Writer
	isJSON bool
}

const outputBufferBytes = 256 << 10

func newOutput(writer io.Writer, isJSON bool) output {
	return output{Writer: bufio.NewWriterSize(writer, outputBufferBytes), isJSON: isJSON}
}

// printResult prints value as one line of JSON, or else the formatted line.
func (o output) printResult(value any, format string, arguments ...any) {
	if o.isJSON {
		o.printJSON(value)
	} else {
		fmt.Fprintf(o, format+"\n", arguments...)
	}
}

func (o output) printJSON(value any) { o.printLine(encodeJSON(value)) }

// printLine adds the newline. A line that was appended to AvailableBuffer needs no allocation.
func (o output) printLine(line []byte) {
	_, _ = o.Write(line) // Flush returns the error
	_ = o.WriteByte('\n')
}

var upperControlCodes = regexp.MustCompile(`[\x7f-\x9f]`)

func encodeJSON(value any) []byte {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		panic(err) // every printed type is encodable
	}
	line := bytes.TrimSuffix(encoded.Bytes(), []byte("\n"))
	// The encoder escapes only the control codes below U+0020. In UTF-8, the others start with one of two bytes.
	if bytes.IndexByte(line, 0x7f) < 0 && bytes.IndexByte(line, 0xc2) < 0 {
		return line
	}
	return upperControlCodes.ReplaceAllFunc(line, func(code []byte) []byte {
		return fmt.Appendf(nil, `\u%04x`, code[len(code)-1])
	})
}

func (o output) printTable(rows [][]string) {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = escapeUnprintable(cell, "")
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	table.Flush()
	for line := range strings.Lines(text.String()) {
		fmt.Fprintln(o, strings.TrimRight(line, " \n"))
	}
}

// quoteIfNeeded keeps a key or value on one line and in one column, and control codes off the terminal.
func quoteIfNeeded(text string) string { return string(appendQuotedIfNeeded(nil, []byte(text))) }

func appendQuotedIfNeeded(line, text []byte) []byte {
	rest := skipPrintableASCII(text)
	isPlain := !bytes.HasPrefix(text, []byte(`"`)) && utf8.Valid(rest) &&
		!bytes.ContainsFunc(rest, func(r rune) bool { return !strconv.IsPrint(r) })
	if isPlain {
		return append(line, text...)
	}
	return strconv.AppendQuote(line, string(text))
}

// skipPrintableASCII removes the leading groups of 8 bytes that are all from ' ' to '~'.
// It is several times faster than a test of each rune.
func skipPrintableASCII(text []byte) []byte {
	const eachByte = 0x0101010101010101
	for ; len(text) >= 8; text = text[8:] {
		// The lowest byte outside that range sets its high bit in one of the two results.
		word := binary.LittleEndian.Uint64(text)
		if ((word-' '*eachByte)|(word+eachByte))&(0x80*eachByte) != 0 {
			break
		}
	}
	return text
}

// escapeUnprintable replaces each unprintable character of text, except those in kept, with its Go escape sequence.
func escapeUnprintable(text, kept string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		isInvalid := character == utf8.RuneError && size == 1
		if strings.ContainsRune(kept, character) || strconv.IsGraphic(character) && !isInvalid {
			escaped.WriteString(text[:size])
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}

// isCharacterDevice reports whether writer may be a terminal.
func isCharacterDevice(writer io.Writer) bool {
	file, ok := writer.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

type keyValueJSON = jsonform.KeyValue

func convertToRecord(source client.KeyValue) *record.KeyValue {
	return &record.KeyValue{
		Key: []byte(source.Key), Value: source.Value, Lease: int64(source.Lease),
		CreateIndex: source.CreateIndex, ModIndex: source.ModIndex, Version: source.Version,
	}
}

func newKeyValueJSON(source client.KeyValue, hasValue bool) keyValueJSON {
	return jsonform.NewKeyValue(convertToRecord(source), hasValue)
}

func appendKeyValue(line []byte, keyValue client.KeyValue, hasValue bool) []byte {
	line = appendQuotedIfNeeded(line, []byte(keyValue.Key))
	if !hasValue {
		return line
	}
	return appendQuotedIfNeeded(append(line, '\t'), keyValue.Value)
}

// writeJSON is the result of a write.
type writeJSON struct {
	LogIndex  uint64  `json:"log_index"`
	Deleted   *uint64 `json:"deleted,omitempty"`
	RequestID string  `json:"request_id,omitempty"`
	IsReplay  bool    `json:"is_replay,omitempty"`
	// FirstLogIndex is set for a deleted range, which may have taken several writes.
	FirstLogIndex uint64 `json:"first_log_index,omitempty"`
}

func printSummary(output io.Writer, isJSON bool, summary any, format string, arguments ...any) error {
	if isJSON {
		format, arguments = "%s\n", []any{encodeJSON(summary)}
	}
	_, err := fmt.Fprintf(output, format, arguments...)
	return err
}
