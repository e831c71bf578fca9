package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableCellCannotForgeARow(t *testing.T) {
	var text strings.Builder
	printer := newOutput(&text, false)
	printer.printTable([][]string{{"a", "\x1bc\nvoter-9\tvoter:1\u202e\xff"}, {"b", `read="é"`}})
	require.NoError(t, printer.Flush())
	require.Equal(t, `a  \x1bc\nvoter-9\tvoter:1\u202e\xff`+"\n"+`b  read="é"`+"\n", text.String())
}

func TestJSONEscapesEveryControlCode(t *testing.T) {
	const original = "\x1b\x7f\u009b\u00a0"
	encoded := encodeJSON(original)
	require.Equal(t, `"\u001b\u007f\u009b`+"\u00a0\"", string(encoded))
	var decoded string
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, original, decoded)
}

func TestErrorMessageHasNoControlCodes(t *testing.T) {
	var stdout, stderr strings.Builder
	require.Equal(t, exitFailure, runCommand(t.Context(), []string{"backup", "--verify", "a\x1bc"}, nil, &stdout, &stderr))
	require.Contains(t, stderr.String(), `a\x1bc`)
}

func TestEveryUnprintableByteIsQuotedAtEveryOffset(t *testing.T) {
	for code := range 256 {
		for offset := 1; offset < 20; offset++ {
			text := []byte("~ ~ ~  ~~ ~ ~ ~~  ~ ")
			text[offset] = byte(code)
			isQuoted := quoteIfNeeded(string(text)) != string(text)
			require.Equal(t, code < ' ' || code > '~', isQuoted, "byte %#x at offset %d", code, offset)
		}
	}
	require.Equal(t, "1234567é12345678", quoteIfNeeded("1234567é12345678"))
}
