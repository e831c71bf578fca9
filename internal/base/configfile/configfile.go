// Package configfile reads and writes TOML files. Reading is strict: an unknown
// key is an error, and errors name the file, the line and the key.
package configfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes holds a list of membership.MaxMembers members twice over.
const MaxFileBytes = 64 << 20

// Load decodes the file at path into the struct that value points to, which keeps its fields for absent keys.
func Load(path string, value any) error {
	content, err := ReadFile(path)
	if err != nil {
		return err
	}
	return Decode(path, content, value)
}

// Decode is Load for content that was already read from path.
func Decode(path string, content []byte, value any) error {
	_, err := decodeFile(path, content, value)
	return err
}

// decodeFile also returns content as UTF-8.
func decodeFile(path string, content []byte, value any) ([]byte, error) {
	content, err := DecodeText(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, addLocation(decodeStrictly(content, value), path, content)
}

// DecodeText returns content as UTF-8 without a byte order mark. Windows PowerShell redirects output as UTF-16.
func DecodeText(content []byte) ([]byte, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return content, err
}

// ReadFile returns the text of a file of at most MaxFileBytes; see DecodeText.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if len(content) > MaxFileBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, MaxFileBytes)
	} else if err != nil {
		return nil, err
	}
	return DecodeText(content)
}

func decodeStrictly(content []byte, value any) error {
	var document map[string]any
	err := decode(content, &document)
	if err == nil {
		err = checkValue("", document, reflect.TypeOf(value))
	}
	if err == nil {
		err = decode(content, value)
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		_, isUnknownKey := errors.AsType[*toml.StrictMissingError](err)
		line, _ := decodeError.Position()
		return fmt.Errorf("line %d: %s", line, describeDecodeError(decodeError, isUnknownKey, content, value))
	}
	return err
}

// leadByteName matches the decoder's name for a non-ASCII character, which is that of its first byte.
var leadByteName = regexp.MustCompile(`U\+00[C-F][0-9A-F] '.'`)

func describeDecodeError(err *toml.DecodeError, isUnknownKey bool, content []byte, value any) string {
	message, key := strings.TrimPrefix(err.Error(), "toml: "), err.Key()
	if len(key) == 0 { // a syntax error; quoting reveals invisible characters
		line, column := err.Position()
		text := bytes.TrimRight(bytes.Split(content, []byte("\n"))[line-1], "\r")
		character, _ := utf8.DecodeRune(text[min(column-1, len(text)):])
		message = leadByteName.ReplaceAllLiteralString(message, fmt.Sprintf("%#U", character))
		return fmt.Sprintf("%s, in %.80q", message, text)
	}
	isTopLevel := func(setting Setting) bool { return setting.Key == key[len(key)-1] }
	if isUnknownKey && slices.ContainsFunc(ListSettings(value), isTopLevel) {
		message += "; move this top-level setting above the first [table]"
	}
	return fmt.Sprintf("key %q: %s", strings.Join(key, "."), message)
}

func decode(content []byte, value any) error {
	return toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(value)
}

// Save durably writes value to the file at path, replacing any previous content.
func Save(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return overwriteFile(path, content)
}

// Duration is a time.Duration whose text form needs a unit, as in "300ms". It is
// a struct because the TOML decoder would store a bare integer in an integer type.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil || d.Duration < 0 {
		return fmt.Errorf(`invalid duration %q, expected a non-negative number and a unit, such as "300ms" or "5s"`, text)
	}
	return nil
}
