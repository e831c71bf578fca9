// Package jsonform has the text and JSON forms that the command line and the HTTP API share.
package jsonform

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// FormatGuard returns the text of the condition that key exists with the create index token.
func FormatGuard(key string, token uint64) string { return fmt.Sprintf("%s=%d", key, token) }

// ParseGuard is the inverse of FormatGuard. Its error follows the name of the argument.
func ParseGuard(guard string) (key string, token uint64, err error) {
	separator := strings.LastIndexByte(guard, '=')
	token, err = strconv.ParseUint(guard[separator+1:], 10, 64)
	if separator <= 0 || err != nil || token == 0 {
		return "", 0, fmt.Errorf("is %q, expected KEY=TOKEN with a positive TOKEN", guard)
	}
	return guard[:separator], token, nil
}

// GuardField is the text of a guard, split by SplitText.
type GuardField struct {
	Guard       *string `json:"guard,omitempty"`
	GuardBase64 []byte  `json:"guard_base64,omitempty"`
}

// NewGuardField takes the result of FormatGuard.
func NewGuardField(guard string) (field GuardField) {
	field.Guard, field.GuardBase64 = SplitText(guard)
	return field
}

// HasGuard reports whether either field is set.
func (f *GuardField) HasGuard() bool { return f.Guard != nil || f.GuardBase64 != nil }

// DecodeGuard returns the condition, whose Number is the token. It fails unless exactly one field is set.
func (f *GuardField) DecodeGuard() (protocol.Compare, error) {
	guard, err := joinText("guard", f.Guard, f.GuardBase64)
	if err != nil {
		return protocol.Compare{}, err
	}
	key, token, err := ParseGuard(string(guard))
	if err != nil {
		return protocol.Compare{}, fmt.Errorf(`"guard" %w`, err)
	}
	keys := protocol.KeyRange{Key: []byte(key)}
	return protocol.Compare{KeyRange: keys, Field: protocol.FieldCreateIndex, Number: convertOperand(token)}, nil
}
