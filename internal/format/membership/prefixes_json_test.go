package membership

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefixesKeepTheirBytesInJSON(t *testing.T) {
	prefixes := Prefixes{"truck/", "\xff/", "", "\ufffd"}
	encoded, err := json.Marshal(prefixes)
	require.NoError(t, err)
	require.JSONEq(t, `["truck/", {"base64": "/y8="}, "", "\ufffd"]`, string(encoded))
	var decoded Prefixes
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, prefixes, decoded)

	for _, malformed := range []string{`[null]`, `[{}]`, `[{"base64": "!"}]`, `[7]`, `"truck/"`, "[\"\xff\"]"} {
		require.Error(t, json.Unmarshal([]byte(malformed), &decoded), malformed)
	}
}
