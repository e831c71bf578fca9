// Package jsonform has the text and JSON forms that the command line and the HTTP API share.
package jsonform

import (
	"fmt"
	"strconv"
	"strings"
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
