package configfile

import (
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// KeyError is a wrong value that decoded without error. The loader adds where the value was set.
type KeyError struct {
	// Key is dotted, with the elements of an array of tables numbered from 0, as in "seeds.0.role".
	Key string
	Err error
}

func (e *KeyError) Error() string { return e.Err.Error() }
func (e *KeyError) Unwrap() error { return e.Err }

// Errorf returns a KeyError whose message is key, a space and the formatted text.
func Errorf(key, format string, arguments ...any) error {
	return &KeyError{key, fmt.Errorf("%s %w", key, fmt.Errorf(format, arguments...))}
}

// addLocation prefixes err with path and, for a KeyError, with the line of its key or of the enclosing table.
func addLocation(err error, path string, content []byte) error {
	if err == nil {
		return nil
	}
	if keyError, ok := errors.AsType[*KeyError](err); ok {
		if line := findLine(content, keyError.Key); line > 0 {
			return fmt.Errorf("%s: line %d: %w", path, line, err)
		}
	}
	return fmt.Errorf("%s: %w", path, err)
}

// findLine returns the line of the longest dotted prefix of key that content sets, or 0.
func findLine(content []byte, key string) (line int) {
	var parser unstable.Parser
	parser.Reset(content)
	table, matchLength, elementCounts := "", 0, map[string]int{}
	for parser.NextExpression() {
		expression, name := parser.Expression(), ""
		var position unstable.Range
		for parts := expression.Key(); parts.Next(); position = parts.Node().Raw {
			name += strings.ToLower(string(parts.Node().Data)) + "." // the decoder ignores letter case
		}
		switch expression.Kind {
		case unstable.ArrayTable:
			table = fmt.Sprintf("%s%d.", name, elementCounts[name])
			elementCounts[name]++
			name = table
		case unstable.Table:
			table = name
		default:
			name = table + name
		}
		if len(name) > matchLength && strings.HasPrefix(key+".", name) {
			matchLength, line = len(name), parser.Shape(position).Start.Line
		}
	}
	return line
}
