// Package configfile reads and writes TOML files. Reading is strict: an unknown
// key is an error, and errors name the file, the line and the key.
package configfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Load decodes the file at path into value, which keeps its fields for absent keys.
func Load(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err = decode(content, value); err == nil {
		return nil
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := decodeError.Position()
		message := strings.TrimPrefix(decodeError.Error(), "toml: ")
		if key := decodeError.Key(); len(key) > 0 {
			message = fmt.Sprintf("key %q: %s", strings.Join(key, "."), message)
		}
		return fmt.Errorf("%s: line %d: %s", path, line, message)
	}
	// The library gives no position when UnmarshalText rejects a number or a
	// boolean, so search for the shortest prefix of content with the same error.
	lines := bytes.SplitAfter(content, []byte("\n"))
	index := sort.Search(len(lines)-1, func(index int) bool {
		prefixError := decode(bytes.Join(lines[:index+1], nil), value)
		return prefixError != nil && prefixError.Error() == err.Error()
	})
	return fmt.Errorf("%s: line %d: %s: %w", path, index+1, bytes.TrimSpace(lines[index]), err)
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

// ResolvePaths joins each relative, non-empty path to the directory of configPath.
func ResolvePaths(configPath string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(configPath), *path)
		}
	}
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
