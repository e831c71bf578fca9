package importer

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// describeRecords returns each record of input as text, and the error that has ended it.
func describeRecords(input io.Reader) (descriptions []string, err error) {
	for parsed, err := range parseRecords(input) {
		if err != nil {
			return descriptions, err
		}
		descriptions = append(descriptions, fmt.Sprintf("%v: %q=%q", parsed.location, parsed.key, parsed.value))
	}
	return descriptions, nil
}

func TestParseAcceptsEveryForm(t *testing.T) {
	const first, second = `{"key":"a","value":"1"}`, `{"value_base64":"/wA=", "key_base64":"/g==", "version":3}`
	expectedLines := []string{`line 1: "a"="1"`, `line 2: "\xfe"="\xff\x00"`}
	for input, expected := range map[string][]string{
		"":                                         nil,
		"\ufeff\r\n":                               nil,
		`{"log_index":3,"keys":[]}` + "\n":         nil,
		first + "\n" + second + "\n":               expectedLines,
		"\ufeff" + first + "\r\n" + second:         expectedLines,
		"\n \r\n" + first + " \n\n":                {`line 3: "a"="1"`},
		`{"key":"\u00e9\n","value":""}`:            {`line 1: "é\n"=""`},
		`{"key":"keys","value_base64":""}`:         {`line 1: "keys"=""`},
		`{"log_index":3,"found":true,` + first[1:]: {`line 1: "a"="1"`},
		`{"log_index":3,"keys":[` + first + ",\n" + second + "]}\n" + first: {
			`line 1, element 1 of "keys": "a"="1"`, `line 2, element 2 of "keys": "\xfe"="\xff\x00"`, `line 3: "a"="1"`,
		},
	} {
		for _, reader := range []io.Reader{strings.NewReader(input), iotest.OneByteReader(strings.NewReader(input))} {
			actual, err := describeRecords(reader)
			require.NoError(t, err, input)
			require.Equal(t, expected, actual, input)
		}
	}
}

func TestParseNamesTheBadLine(t *testing.T) {
	const goodLine, goodCount = `{"key":"a","value":"1"}` + "\n", 1000 // several reads
	for badLine, expected := range map[string]string{
		`{"key":"b"}`:                              `expected "value"`,
		`{"value":"1"}`:                            `expected "key"`,
		`{"key":"","value":"1"}`:                   "the key is empty",
		`{"key":"b","value":1}`:                    `"value" is not a JSON string`,
		`{"key":"b","value":null}`:                 `"value" is not a JSON string`,
		`{"key":"b","value":"1","type":"delete"}`:  `unknown field "type"`,
		`{"key":"b","key":"c","value":"1"}`:        `duplicate field "key"`,
		`{"key":"b","value":"","value_base64":""}`: "exactly one of",
		`{"key":"b","value_base64":"?"}`:           "illegal base64",
		`{"key":"b","value":"\ud800"}`:             "surrogate",
		`{"key":"b","value":"` + "\xff" + `"}`:     "UTF-8",
		`{"key":"b","value":"1"},`:                 "expected the end of the line",
		`{"key":"b","value":"1"} {}`:               "expected the end of the line",
		`{"key":"b","value":"1"`:                   "invalid character",
		`{"key":"b","value":"1`:                    "invalid character",
		`["b","1"]`:                                "expected a JSON object",
		`b=1`:                                      "invalid character",
		`,`:                                        "invalid character",
		`{"keys":[{"key":"b"}]}`:                   `element 1 of "keys": expected "value"`,
		`{"keys":[{"keys":[]}]}`:                   `unknown field "keys"`,
		`{"keys":[],"key":"b"}`:                    `unexpected field "key"`,
		`{"value":"","key":"` + strings.Repeat("k", 4097) + `"}`: "4097 bytes",
	} {
		actual, err := describeRecords(strings.NewReader(strings.Repeat(goodLine, goodCount) + badLine + "\n" + goodLine))
		require.ErrorContains(t, err, expected, badLine)
		require.Regexp(t, "^line 1001[:,]", err.Error(), badLine)
		require.Len(t, actual, goodCount, badLine)
	}
}

func TestParseRefusesAnIncompleteInput(t *testing.T) {
	const complete = `{"log_index":3,"keys":[{"key":"a","value":"1"},{"key":"b","value":"2"}]}`
	for length := 1; length < len(complete); length++ {
		_, err := describeRecords(strings.NewReader(complete[:length]))
		require.Error(t, err, complete[:length])
	}
	readErr := errors.New("bad sector")
	_, err := describeRecords(io.MultiReader(strings.NewReader(complete+"\n"), iotest.ErrReader(readErr)))
	require.ErrorIs(t, err, readErr)
	_, err = describeRecords(strings.NewReader("\xff\xfe{\x00"))
	require.ErrorContains(t, err, "UTF-16")
}

// endlessReader repeats one byte, and counts what it has returned.
type endlessReader struct{ byteCount int }

func (r *endlessReader) Read(buffer []byte) (int, error) {
	count := copy(buffer, strings.Repeat("v", len(buffer)))
	r.byteCount += count
	return count, nil
}

func TestParseStopsWithinAnEndlessLine(t *testing.T) {
	endless := &endlessReader{}
	_, err := describeRecords(io.MultiReader(strings.NewReader("\n"+`{"key":"a","value":"`), endless))
	require.ErrorIs(t, err, errTooLarge)
	require.ErrorContains(t, err, "line 2:")
	require.Less(t, endless.byteCount, maxRecordTextBytes+maxRecordTextBytes/16)
}
