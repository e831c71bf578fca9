// Package configfile reads and writes TOML files. Reading is strict: an unknown
// key is an error, and errors name the file, the line and the key.
package configfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Load decodes the file at path into the struct that value points to, which keeps its fields for absent keys.
func Load(path string, value any) error {
	_, err := decodeFile(path, value)
	return err
}

func decodeFile(path string, value any) (content []byte, err error) {
	if content, err = os.ReadFile(path); err != nil {
		return nil, err
	}
	if content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := decode(content, value); err != nil {
		line, message := describeDecodeError(err, content, value)
		return nil, fmt.Errorf("%s: line %d: %s", path, line, message)
	}
	return content, nil
}

func describeDecodeError(err error, content []byte, value any) (line int, message string) {
	lines := bytes.SplitAfter(content, []byte("\n"))
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ = decodeError.Position()
		message = strings.TrimPrefix(decodeError.Error(), "toml: ")
		key := decodeError.Key()
		if len(key) == 0 { // a syntax error; quoting reveals invisible characters
			return line, fmt.Sprintf("%s, in %.80q", message, bytes.TrimRight(lines[line-1], "\r\n"))
		}
		_, isUnknown := errors.AsType[*toml.StrictMissingError](err)
		if isUnknown && slices.ContainsFunc(ListSettings(value), func(setting Setting) bool { return setting.Key == key[len(key)-1] }) {
			message += "; move this top-level setting above the first [table]"
		}
		return line, fmt.Sprintf("key %q: %s", strings.Join(key, "."), message)
	}
	// The library gives no position when UnmarshalText rejects a number or a
	// boolean, so search for the shortest prefix of content with the same error.
	index := sort.Search(len(lines)-1, func(index int) bool {
		prefixError := decode(bytes.Join(lines[:index+1], nil), value)
		return prefixError != nil && prefixError.Error() == err.Error()
	})
	return index + 1, fmt.Sprintf("%s: %v", bytes.TrimSpace(lines[index]), err)
}

func decode(content []byte, value any) error {
	return toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(value)
}

// Save writes value to the file at path, replacing any previous content.
func Save(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, content, 0o644)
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
