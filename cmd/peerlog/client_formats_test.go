package main

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestParseTxn(t *testing.T) {
	txn, err := client.ParseTxn([]byte(`{
		"if": [{"key_base64": "/w==", "relation": "!=", "value": ""}, {"key": "k", "relation": "<", "mod_index": 18446744073709551615}],
		"then": [{"op": "put", "key": "k", "value_base64": "AA==", "lease": "1f", "previous": true}],
		"else": [{"op": "txn", "txn": {"then": [{"op": "del", "key": "p/", "prefix": true}]}}]}`))
	require.NoError(t, err)
	require.Equal(t, client.Txn{
		If:   []client.Compare{client.Value("\xff").NotEqual([]byte{}), client.ModIndex("k").Less(1<<64 - 1)},
		Then: []client.Op{client.OpPut("k", []byte{0}).WithLease(0x1f).WithPrevious()},
		Else: []client.Op{client.OpTxn(client.Txn{Then: []client.Op{client.OpDeleteRange(client.Prefix("p/"))}})},
	}, txn)

	for document, expected := range map[string]string{
		"":     "expected a JSON object",
		"null": "expected a JSON object",
		`{"if": [{"key": "k", "version": 0}], "if": []}`:       `duplicate field "if"`,
		`{"if": [{"key": "k", "version": 0}], "IF": []}`:       `unknown field "IF"`,
		`{"if": [{"key": "\ud800", "version": 0}]}`:            "surrogate",
		`{"if": [{"key": "k", "value": 3}]}`:                   "line 1: /if/0/value has the wrong JSON type",
		`{"if": [{"key": "k", "lease": "z"}]}`:                 `/if/0/lease: lease ID "z"`,
		`{"then": [{"op": "del", "key": "", "prefix": true}]}`: "deletes every key",
		"{\n\"if\": [,]}":        "line 2",
		"{}{}":                   "after top-level value",
		"{\"\xff\": 1}":          "not UTF-8",
		`{"iff": []}`:            `unknown field "iff"`,
		`{"if": [{"key": "k"}]}`: `if[0]: expected exactly one of "value", "version"`,
		`{"if": [{"key": "k", "version": 1, "relation": ">="}]}`: "unknown relation",
		`{"else": [{"op": "del", "key": "k", "value": "v"}]}`:    `else[0]: op "del" takes no "value"`,
		`{"then": [{"op": "del", "prefix": true}]}`:              `expected exactly one of "key"`,
	} {
		_, err := client.ParseTxn([]byte(document))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseTxn(f *testing.F) {
	f.Add([]byte(`{"if": [{"key_base64": "/w==", "relation": "<", "lease": "1f"}], "then": [{"op": "put", "key": "k", "value": "v"}],
		"else": [{"op": "txn", "txn": {"then": [{"op": "del", "key": "p/", "prefix": true}]}}]}`))
	f.Add([]byte("{\n\"if\": [,"))
	f.Fuzz(func(t *testing.T, document []byte) {
		txn, err := client.ParseTxn(slices.Clip(document))
		if err != nil {
			return
		}
		var compacted bytes.Buffer
		require.NoError(t, json.Compact(&compacted, document), "parseTxn accepted a document that is not one JSON value")
		again, err := client.ParseTxn(compacted.Bytes())
		require.NoError(t, err)
		require.Equal(t, txn, again)
	})
}

func TestCompareHashes(t *testing.T) {
	first, second := &client.StateHash{KeyCount: 1}, &client.StateHash{KeyCount: 2}
	voter := func(hash *client.StateHash) hashReport { return hashReport{Role: client.RoleVoter, hash: hash} }
	leaf := func(hash, expected *client.StateHash) hashReport {
		return hashReport{Role: client.RoleLeaf, hash: hash, expected: expected}
	}
	for _, test := range []struct {
		reports  []hashReport
		expected []string // each node's result, then the cluster's
	}{
		{[]hashReport{voter(first), voter(first), leaf(second, second)}, []string{"match", "match", "match", "match"}},
		{[]hashReport{voter(first), voter(second), voter(first), voter(nil)}, []string{"match", "mismatch", "match", "unknown", "mismatch"}},
		{[]hashReport{voter(first), voter(second)}, []string{"mismatch", "mismatch", "mismatch"}},
		{[]hashReport{voter(first), voter(nil)}, []string{"unknown", "unknown", "unknown"}},
		{[]hashReport{voter(first), leaf(first, nil), leaf(first, second)}, []string{"match", "unknown", "mismatch", "mismatch"}},
	} {
		overall := compareHashes(test.reports)
		var results []string
		for _, report := range test.reports {
			results = append(results, report.Result)
		}
		require.Equal(t, test.expected, append(results, overall))
	}
}
