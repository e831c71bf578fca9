package membership

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"unicode/utf8"
)

// Prefixes is a set of key prefixes. The empty prefix matches every key; an
// empty set matches none.
type Prefixes []string

// AllPrefixes matches every key.
var AllPrefixes = Prefixes{""}

// ContainsKey reports whether key starts with one of the prefixes.
func (p Prefixes) ContainsKey(key []byte) bool {
	return slices.ContainsFunc(p, func(prefix string) bool { return hasPrefix(key, prefix) })
}

// GetPrefixEnd returns the smallest key above every key that starts with
// prefix, or nil if there is none.
func GetPrefixEnd(prefix []byte) []byte {
	for index, value := range slices.Backward(prefix) {
		if value != 0xff {
			return append(bytes.Clone(prefix[:index]), value+1)
		}
	}
	return nil
}

func hasPrefix(key []byte, prefix string) bool {
	return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
}

// binaryPrefixJSON is a prefix that is not UTF-8. In a JSON string its bytes would be replaced, which names other keys.
type binaryPrefixJSON struct {
	Base64 []byte `json:"base64"`
}

// MarshalJSON implements json.Marshaler. Each element is a string, or {"base64": ...} if it is not UTF-8.
func (p Prefixes) MarshalJSON() ([]byte, error) {
	var elements []any
	if p != nil {
		elements = make([]any, len(p))
	}
	for index, prefix := range p {
		elements[index] = prefix
		if !utf8.ValidString(prefix) {
			elements[index] = binaryPrefixJSON{Base64: []byte(prefix)}
		}
	}
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false) // the caller's encoder decides
	err := encoder.Encode(elements)
	return encoded.Bytes(), err
}

// UnmarshalJSON implements json.Unmarshaler. It refuses an element such as null or {}, which would grant every key.
func (p *Prefixes) UnmarshalJSON(encoded []byte) error {
	var elements []json.RawMessage
	if err := json.Unmarshal(encoded, &elements); err != nil || elements == nil {
		return err
	}
	*p = make(Prefixes, len(elements))
	for index, element := range elements {
		var text *string
		var binary binaryPrefixJSON
		switch {
		case utf8.Valid(element) && json.Unmarshal(element, &text) == nil && text != nil:
			(*p)[index] = *text
		case json.Unmarshal(element, &binary) == nil && len(binary.Base64) > 0:
			(*p)[index] = string(binary.Base64)
		default:
			return fmt.Errorf(`prefix %q is neither a UTF-8 string nor {"base64": ...}`, element)
		}
	}
	return nil
}
