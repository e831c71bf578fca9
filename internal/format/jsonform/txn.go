package jsonform

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// Txn is a transaction.
type Txn struct {
	If   []Compare   `json:"if"`
	Then []Operation `json:"then"`
	Else []Operation `json:"else"`
}

// Compare is a condition of a Txn.
type Compare struct {
	KeyField
	RangeField
	Relation string `json:"relation"`
	ValueField
	Version     *uint64  `json:"version"`
	CreateIndex *uint64  `json:"create_index"`
	ModIndex    *uint64  `json:"mod_index"`
	Lease       *LeaseID `json:"lease"`
}

// RangeField extends a key to the keys with that prefix, or to those before an end, as a listed queued write does.
type RangeField struct {
	Prefix    bool    `json:"prefix"`
	End       *string `json:"end"`
	EndBase64 []byte  `json:"end_base64"`
}

func (f *RangeField) hasEnd() bool { return f.End != nil || f.EndBase64 != nil }

func (f *RangeField) decodeRange(key []byte) (protocol.KeyRange, error) {
	switch {
	case f.Prefix && f.hasEnd():
		return protocol.KeyRange{}, errors.New(`"prefix" and "end" exclude each other`)
	case f.Prefix:
		return protocol.NewPrefixRange(key), nil
	case !f.hasEnd():
		return protocol.KeyRange{Key: key}, nil
	}
	end, err := joinText("end", f.End, f.EndBase64)
	if err == nil && len(end) == 0 {
		err = errors.New(`"end" is empty`)
	}
	return protocol.KeyRange{Key: key, End: end}, err
}

// Operation is a step of a Txn.
type Operation struct {
	Op string `json:"op"`
	KeyField
	ValueField
	RangeField
	Lease     LeaseID `json:"lease"`
	KeepLease bool    `json:"keep_lease"`
	Previous  bool    `json:"previous"`
	Txn       *Txn    `json:"txn"`
}

// ParseTxn decodes and converts a Txn.
func ParseTxn(document []byte) (*protocol.Txn, error) {
	var parsed Txn
	if err := DecodeObject(document, &parsed); errors.Is(err, errNotAnObject) {
		return nil, fmt.Errorf(`%w with "if", "then" or "else"`, err)
	} else if err != nil {
		return nil, err
	}
	return parsed.Convert()
}

var errNotAnObject = errors.New("expected a JSON object")

// DecodeObject uses a decoder that refuses unknown and duplicate names and unpaired surrogates. encoding/json
// accepts them, and would drop the compares of a repeated "if" or alter a key.
func DecodeObject(document []byte, target any) error {
	if !utf8.Valid(document) {
		return errors.New(`the document is not UTF-8; use "key_base64" and "value_base64" for binary data`)
	}
	if !bytes.HasPrefix(bytes.TrimSpace(document), []byte("{")) {
		return errNotAnObject
	}
	if err := json.Unmarshal(document, target, json.RejectUnknownMembers(true)); err != nil {
		return describeJSONError(document, err)
	}
	return nil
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

// Convert refuses a field that would have no effect.
func (t *Txn) Convert() (_ *protocol.Txn, err error) {
	txn := &protocol.Txn{}
	if txn.Compares, err = convertEach("if", t.If, (*Compare).convert); err != nil {
		return nil, err
	}
	if txn.Then, err = convertEach("then", t.Then, (*Operation).convert); err != nil {
		return nil, err
	}
	txn.Else, err = convertEach("else", t.Else, (*Operation).convert)
	return txn, err
}

func convertEach[From, To any](name string, sources []From, convert func(*From) (To, error)) (converted []To, _ error) {
	for index := range sources {
		element, err := convert(&sources[index])
		if err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", name, index, err)
		}
		converted = append(converted, element)
	}
	return converted, nil
}

var relations = map[string]protocol.Relation{
	"": protocol.RelationEqual, "=": protocol.RelationEqual, "==": protocol.RelationEqual,
	"!=": protocol.RelationNotEqual, "<": protocol.RelationLess, ">": protocol.RelationGreater,
}

// convertOperand limits number to a value that no key reaches either.
func convertOperand(number uint64) int64 { return int64(min(number, math.MaxInt64)) }

func (c *Compare) convert() (compare protocol.Compare, err error) {
	if compare.Key, err = c.DecodeKey(); err != nil {
		return compare, err
	}
	if compare.KeyRange, err = c.decodeRange(compare.Key); err != nil {
		return compare, err
	}
	operandCount := 0
	for _, isSet := range []bool{c.hasValue(), c.Version != nil, c.CreateIndex != nil, c.ModIndex != nil, c.Lease != nil} {
		if isSet {
			operandCount++
		}
	}
	var isKnown bool
	switch compare.Relation, isKnown = relations[c.Relation]; {
	case operandCount != 1:
		err = errors.New(`expected exactly one of "value", "version", "create_index", "mod_index" and "lease"`)
	case !isKnown:
		err = fmt.Errorf("unknown relation %q, expected =, !=, < or >", c.Relation)
	case c.Version != nil:
		compare.Field, compare.Number = protocol.FieldVersion, convertOperand(*c.Version)
	case c.CreateIndex != nil:
		compare.Field, compare.Number = protocol.FieldCreateIndex, convertOperand(*c.CreateIndex)
	case c.ModIndex != nil:
		compare.Field, compare.Number = protocol.FieldModIndex, convertOperand(*c.ModIndex)
	case c.Lease != nil:
		compare.Field, compare.Number = protocol.FieldLease, int64(*c.Lease)
	default:
		compare.Field = protocol.FieldValue
		compare.Value, err = c.DecodeValue()
	}
	return compare, err
}

// checkFields refuses a field that the operation would ignore.
func (o *Operation) checkFields() error {
	allowed, isKnown := map[string][]string{
		"get": {"key", "prefix", "end"}, "put": {"key", "value", "lease", "keep_lease", "previous"},
		"del":    {"key", "prefix", "end", "previous"},
		"append": {"key", "value"}, "txn": {"txn"},
	}[o.Op]
	if !isKnown {
		return fmt.Errorf("unknown op %q, expected get, put, del, append or txn", o.Op)
	}
	for name, isSet := range map[string]bool{
		"key": o.Key != nil || o.KeyBase64 != nil, "value": o.hasValue(), "prefix": o.Prefix, "end": o.hasEnd(),
		"lease":      o.Lease != 0,
		"keep_lease": o.KeepLease, "previous": o.Previous, "txn": o.Txn != nil,
	} {
		if isSet && !slices.Contains(allowed, name) {
			return fmt.Errorf("op %q takes no %q", o.Op, name)
		}
	}
	return nil
}

func (o *Operation) convert() (operation protocol.Operation, err error) {
	if err := o.checkFields(); err != nil {
		return operation, err
	}
	if o.Op == "txn" {
		if o.Txn == nil {
			return operation, errors.New(`"txn" is missing`)
		}
		nested, err := o.Txn.Convert()
		return protocol.Operation{Kind: protocol.OperationTxn, Txn: nested}, err
	}
	key, err := o.DecodeKey()
	if err != nil {
		return operation, err
	}
	operation = protocol.Operation{Lease: int64(o.Lease), KeepLease: o.KeepLease, PreviousValue: o.Previous}
	if operation.KeyRange, err = o.decodeRange(key); err != nil {
		return operation, err
	}
	switch o.Op {
	case "get":
		operation.Kind = protocol.OperationRange
	case "del":
		operation.Kind = protocol.OperationDelete
		if len(key) == 0 && (o.Prefix || o.hasEnd()) { // an unset shell variable must not empty the store
			err = errors.New(`an empty prefix deletes every key; to do that, run: peerlog del --prefix '' --all`)
		}
	case "put":
		operation.Kind = protocol.OperationPut
		operation.Value, err = o.DecodeValue()
	case "append":
		operation.Kind = protocol.OperationAppend
		operation.Value, err = o.DecodeValue()
	}
	return operation, err
}
