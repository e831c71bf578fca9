package main

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/delvane/peerlog/client"
)

type txnJSON struct {
	If   []compareJSON   `json:"if"`
	Then []operationJSON `json:"then"`
	Else []operationJSON `json:"else"`
}

type compareJSON struct {
	keyJSON
	Relation string `json:"relation"`
	valueJSON
	Version     *uint64         `json:"version"`
	CreateIndex *uint64         `json:"create_index"`
	ModIndex    *uint64         `json:"mod_index"`
	Lease       *client.LeaseID `json:"lease"`
}

type operationJSON struct {
	Op string `json:"op"`
	keyJSON
	valueJSON
	Prefix    bool           `json:"prefix"`
	Lease     client.LeaseID `json:"lease"`
	KeepLease bool           `json:"keep_lease"`
	Previous  bool           `json:"previous"`
	Txn       *txnJSON       `json:"txn"`
}

// parseTxn uses a decoder that refuses duplicate names and unpaired surrogates. encoding/json
// accepts both, and would drop the compares of a repeated "if" or alter a key.
func parseTxn(document []byte) (client.Txn, error) {
	if !utf8.Valid(document) {
		return client.Txn{}, errors.New(`the document is not UTF-8; use "key_base64" and "value_base64" for binary data`)
	}
	if !bytes.HasPrefix(bytes.TrimSpace(document), []byte("{")) {
		return client.Txn{}, errors.New(`expected a JSON object with "if", "then" or "else"`)
	}
	var parsed txnJSON
	if err := json.Unmarshal(document, &parsed, json.RejectUnknownMembers(true)); err != nil {
		return client.Txn{}, describeJSONError(document, err)
	}
	return parsed.convert()
}

// describeJSONError adds the line number to err, and omits the names of Go types.
func describeJSONError(document []byte, err error) error {
	var offset int64
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if offset, err = syntax.ByteOffset, syntax.Err; errors.Is(err, jsontext.ErrDuplicateName) {
			err = fmt.Errorf("duplicate field %q", syntax.JSONPointer.LastToken())
		}
	} else if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		switch offset = semantic.ByteOffset; {
		case errors.Is(err, json.ErrUnknownName):
			err = fmt.Errorf("unknown field %q", semantic.JSONPointer.LastToken())
		case semantic.Err == nil:
			err = fmt.Errorf("%s has the wrong JSON type", semantic.JSONPointer)
		default:
			err = fmt.Errorf("%s: %w", semantic.JSONPointer, semantic.Err)
		}
	}
	return fmt.Errorf("line %d: %w", 1+bytes.Count(document[:offset], []byte("\n")), err)
}

func (t *txnJSON) convert() (txn client.Txn, err error) {
	if txn.If, err = convertEach("if", t.If, (*compareJSON).convert); err != nil {
		return txn, err
	}
	if txn.Then, err = convertEach("then", t.Then, (*operationJSON).convert); err != nil {
		return txn, err
	}
	txn.Else, err = convertEach("else", t.Else, (*operationJSON).convert)
	return txn, err
}

func convertEach[From, To any](name string, sources []From, convert func(*From) (To, error)) ([]To, error) {
	converted := make([]To, len(sources))
	for index := range sources {
		var err error
		if converted[index], err = convert(&sources[index]); err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", name, index, err)
		}
	}
	return converted, nil
}

// joinText is the inverse of splitText.
func joinText(name string, text *string, binary []byte) (string, error) {
	switch {
	case (text == nil) == (binary == nil):
		return "", fmt.Errorf(`expected exactly one of "%s" and "%[1]s_base64"`, name)
	case text != nil:
		return *text, nil
	default:
		return string(binary), nil
	}
}

func (v valueJSON) isSet() bool { return v.Value != nil || v.ValueBase64 != nil }

func (c *compareJSON) convert() (compare client.Compare, err error) {
	key, err := joinText("key", c.Key, c.KeyBase64)
	if err != nil {
		return compare, err
	}
	operandCount := 0
	for _, isSet := range []bool{c.isSet(), c.Version != nil, c.CreateIndex != nil, c.ModIndex != nil, c.Lease != nil} {
		if isSet {
			operandCount++
		}
	}
	switch {
	case operandCount != 1:
		return compare, errors.New(`expected exactly one of "value", "version", "create_index", "mod_index" and "lease"`)
	case c.Version != nil:
		return newCompare(client.Version(key), c.Relation, *c.Version)
	case c.CreateIndex != nil:
		return newCompare(client.CreateIndex(key), c.Relation, *c.CreateIndex)
	case c.ModIndex != nil:
		return newCompare(client.ModIndex(key), c.Relation, *c.ModIndex)
	case c.Lease != nil:
		return newCompare(client.LeaseOf(key), c.Relation, *c.Lease)
	}
	value, err := joinText("value", c.Value, c.ValueBase64)
	if err != nil {
		return compare, err
	}
	return newCompare(client.Value(key), c.Relation, []byte(value))
}

func newCompare[T uint64 | []byte | client.LeaseID](field client.Field[T], relation string, operand T) (client.Compare, error) {
	switch relation {
	case "", "=", "==":
		return field.Equal(operand), nil
	case "!=":
		return field.NotEqual(operand), nil
	case "<":
		return field.Less(operand), nil
	case ">":
		return field.Greater(operand), nil
	default:
		return client.Compare{}, fmt.Errorf("unknown relation %q, expected =, !=, < or >", relation)
	}
}

// checkFields refuses a field that the operation would ignore.
func (o *operationJSON) checkFields() error {
	allowed, isKnown := map[string][]string{
		"get": {"key", "prefix"}, "put": {"key", "value", "lease", "keep_lease", "previous"},
		"del":    {"key", "prefix", "previous"},
		"append": {"key", "value"}, "txn": {"txn"},
	}[o.Op]
	if !isKnown {
		return fmt.Errorf("unknown op %q, expected get, put, del, append or txn", o.Op)
	}
	for name, isSet := range map[string]bool{
		"key": o.Key != nil || o.KeyBase64 != nil, "value": o.isSet(), "prefix": o.Prefix,
		"lease":      o.Lease != 0,
		"keep_lease": o.KeepLease, "previous": o.Previous, "txn": o.Txn != nil,
	} {
		if isSet && !slices.Contains(allowed, name) {
			return fmt.Errorf("op %q takes no %q", o.Op, name)
		}
	}
	return nil
}

func (o *operationJSON) convert() (op client.Op, err error) {
	if err := o.checkFields(); err != nil {
		return op, err
	}
	if o.Op == "txn" {
		if o.Txn == nil {
			return op, errors.New(`"txn" is missing`)
		}
		nested, err := o.Txn.convert()
		return client.OpTxn(nested), err
	}
	key, err := joinText("key", o.Key, o.KeyBase64)
	if err != nil {
		return op, err
	}
	keys := client.Key(key)
	if o.Prefix {
		keys = client.Prefix(key)
	}
	value, valueError := joinText("value", o.Value, o.ValueBase64)
	switch o.Op {
	case "get":
		op = client.OpList(keys)
	case "del":
		if key == "" && o.Prefix { // an unset shell variable must not empty the store
			return op, errors.New(`an empty prefix deletes every key; to do that, run: peerlog del --prefix '' --all`)
		}
		op = client.OpDeleteRange(keys)
	case "put":
		op, err = client.OpPut(key, []byte(value)).WithLease(o.Lease), valueError
	case "append":
		op, err = client.OpAppend(key, []byte(value)), valueError
	}
	if o.KeepLease {
		op = op.KeepLease()
	}
	if o.Previous {
		op = op.WithPrevious()
	}
	return op, err
}
