package importer

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// location identifies a record in the input.
type location struct {
	lineNumber int
	// elementNumber counts the elements of a "keys" array from 1. It is 0 outside such an array.
	elementNumber int
}

func (l location) String() string {
	if l.elementNumber == 0 {
		return fmt.Sprint("line ", l.lineNumber)
	}
	return fmt.Sprintf("line %d, element %d of \"keys\"", l.lineNumber, l.elementNumber)
}

// record is one key of the input. key and value are nil while the parser has not seen them.
type record struct {
	key, value []byte
	hasLease   bool
	location   location
}

func (r *record) getSize() int { return len(r.key) + len(r.value) }

func (r *record) validate() error {
	switch {
	case r.key == nil:
		return errors.New(`expected "key" or "key_base64"`)
	case r.value == nil:
		return errors.New(`expected "value" or "value_base64"`)
	case len(r.key) == 0:
		return errors.New("the key is empty")
	case len(r.key) > protocol.MaxKeyBytes:
		return fmt.Errorf("the key has %d bytes, above the limit of %d", len(r.key), protocol.MaxKeyBytes)
	case r.getSize() > protocol.MaxRequestBytesCeiling:
		return errTooLarge
	default:
		return nil
	}
}

var errStopIteration = errors.New("the caller has ended the iteration")

// parseRecords iterates over the records of input. Each line is one record, or an object whose array "keys" holds
// records, as "peerlog get --prefix --json" prints it. That line has no size limit. An error ends the iteration.
func parseRecords(input io.Reader) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		decoder, err := newLineDecoder(input)
		if err != nil {
			yield(record{}, err)
			return
		}
		p := parser{decoder: decoder, yield: yield}
		if err := p.parseLines(); err != nil && !errors.Is(err, errStopIteration) {
			yield(record{}, fmt.Errorf("%v: %w", p.location, describeSyntaxError(err)))
		}
	}
}

type parser struct {
	decoder  *lineDecoder
	yield    func(record, error) bool
	location location // of the object that is being parsed
}

func (p *parser) parseLines() error {
	p.decoder.resetLimit()
	nextLineNumber, hasText := p.decoder.peekLineNumber(jsonWhitespace)
	for hasText {
		p.location = location{lineNumber: nextLineNumber}
		parsed, hasArray, err := p.parseObject()
		if err != nil {
			return err
		}
		p.decoder.resetLimit()
		endLineNumber := p.decoder.getLineNumber()
		nextLineNumber, hasText = p.decoder.peekLineNumber(jsonWhitespace)
		if hasText && nextLineNumber == endLineNumber {
			return errors.New("expected the end of the line after the JSON object")
		}
		if hasArray {
			continue
		}
		if err := p.emitRecord(parsed); err != nil {
			return err
		}
	}
	p.location = location{lineNumber: nextLineNumber}
	if _, err := p.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (p *parser) emitRecord(parsed record) error {
	if err := parsed.validate(); err != nil {
		return err
	}
	if !p.yield(parsed, nil) {
		return errStopIteration
	}
	return nil
}

// parseObject returns one record, or reports that the object has an array of records, which it has emitted.
func (p *parser) parseObject() (parsed record, hasArray bool, err error) {
	parsed.location = p.location
	if err := p.decoder.readDelimiter('{', `a JSON object with "key" and "value"`); err != nil {
		return parsed, false, err
	}
	for p.decoder.PeekKind() != '}' {
		token, err := p.decoder.ReadToken()
		if err != nil {
			return parsed, false, err
		}
		name := token.String()
		hasContent := parsed.key != nil || parsed.value != nil
		switch {
		case name == "keys" && parsed.location.elementNumber == 0 && !hasContent:
			hasArray, err = true, p.parseArray()
		case hasArray && name != "log_index":
			err = fmt.Errorf(`unexpected field %q after "keys"`, name)
		default:
			err = p.parseField(name, &parsed)
		}
		if err != nil {
			return parsed, false, err
		}
	}
	_, err = p.decoder.ReadToken()
	return parsed, hasArray, err
}

func (p *parser) parseArray() error {
	if err := p.decoder.readDelimiter('[', `an array in "keys"`); err != nil {
		return err
	}
	outer := p.location
	for {
		p.decoder.resetLimit()
		if p.decoder.PeekKind() == ']' {
			break
		}
		p.location.lineNumber, _ = p.decoder.peekLineNumber(jsonWhitespace + ",")
		p.location.elementNumber++
		parsed, _, err := p.parseObject()
		if err == nil {
			err = p.emitRecord(parsed)
		}
		if err != nil {
			return err
		}
	}
	p.location = outer
	_, err := p.decoder.ReadToken()
	return err
}

func (p *parser) parseField(name string, parsed *record) error {
	switch name {
	case "key", "key_base64":
		return p.parseContent(name, &parsed.key)
	case "value", "value_base64":
		return p.parseContent(name, &parsed.value)
	case "lease":
		text, err := p.decoder.readString(name)
		var lease client.LeaseID
		if err == nil {
			err = lease.UnmarshalText(text)
		}
		parsed.hasLease = lease != 0
		return err
	case "create_index", "mod_index", "version", "log_index", "found": // they describe the key in its former cluster
		_, err := p.decoder.ReadValue()
		return err
	default:
		return fmt.Errorf("unknown field %q", name)
	}
}

// parseContent sets content to the bytes of the field name, which is text or base64.
func (p *parser) parseContent(name string, content *[]byte) (err error) {
	textName, isBase64 := strings.CutSuffix(name, "_base64")
	if *content != nil {
		return fmt.Errorf(`expected exactly one of "%s" and "%[1]s_base64"`, textName)
	}
	if *content, err = p.decoder.readString(name); err != nil || !isBase64 {
		return err
	}
	if *content, err = base64.StdEncoding.AppendDecode([]byte{}, *content); err != nil {
		return fmt.Errorf("%q: %w", name, err)
	}
	return nil
}
