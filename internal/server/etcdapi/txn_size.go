package etcdapi

import (
	"bytes"
	"errors"
	"io"

	"github.com/go-json-experiment/json/jsontext"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// An empty compare or operation has 2 or 3 encoded bytes, and over 100 once it is decoded. A call reserves only its
// encoded bytes, so the elements of a transaction are counted before it is decoded.

var (
	txnDescriptor       = (*pb.TxnRequest)(nil).ProtoReflect().Descriptor()
	operationDescriptor = (*pb.RequestOp)(nil).ProtoReflect().Descriptor()
)

// txnSize measures the compares and operations of a transaction, nested ones included.
type txnSize struct{ elementCount, maxDepth int }

func (s *txnSize) addElement(depth int) {
	s.elementCount++
	s.maxDepth = max(s.maxDepth, depth)
}

func (s *txnSize) isAboveLimit() bool {
	return s.elementCount > protocol.MaxTxnOperations || s.maxDepth > protocol.MaxTxnDepth
}

// addProtobuf adds the elements of a TxnRequest or RequestOp that is nested in depth lists.
// It stops at a malformed field, as the decoder does.
func (s *txnSize) addProtobuf(encoded []byte, descriptor protoreflect.MessageDescriptor, depth int) {
	for len(encoded) > 0 && !s.isAboveLimit() {
		number, wireType, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 {
			return
		}
		valueBytes := protowire.ConsumeFieldValue(number, wireType, encoded[tagBytes:])
		if valueBytes < 0 {
			return
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && wireType == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			if field.IsList() {
				s.addElement(depth + 1)
			}
			switch field.Message() {
			case operationDescriptor:
				s.addProtobuf(value, operationDescriptor, depth+1)
			case txnDescriptor:
				s.addProtobuf(value, txnDescriptor, depth)
			}
		}
		encoded = encoded[tagBytes+valueBytes:]
	}
}

func checkProtobufTxnSize(encoded []byte) error {
	var size txnSize
	if size.addProtobuf(encoded, txnDescriptor, 0); size.isAboveLimit() {
		return rpctypes.ErrGRPCTooManyOps
	}
	return nil
}

// checkJSONTxnSize counts every value in an array as an element.
func checkJSONTxnSize(encoded []byte) error {
	const containersPerLevel = 3 // the transaction, its array and the element
	decoder := jsontext.NewDecoder(bytes.NewBuffer(encoded), jsontext.AllowDuplicateNames(true))
	var size txnSize
	for !size.isAboveLimit() {
		parentKind, _ := decoder.StackIndex(decoder.StackDepth())
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if token.Kind() != ']' && parentKind == '[' {
			size.addElement(decoder.StackDepth() / containersPerLevel)
		}
	}
	return rpctypes.ErrTooManyOps // the route adds the status code
}
