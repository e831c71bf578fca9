package etcdapi

import (
	"encoding/json"
	"errors"
	"io"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// gatewayMarshaler is the JSON codec of the routes. It checks the size of a transaction before it decodes one, and
// reports a malformed request to its reservedBody, because a streaming route treats that like the end of the body.
type gatewayMarshaler struct{ runtime.JSONPb }

func (m *gatewayMarshaler) NewDecoder(reader io.Reader) runtime.Decoder {
	decoder := json.NewDecoder(reader)
	return runtime.DecoderFunc(func(request any) error {
		err := m.decodeRequest(decoder, request.(proto.Message))
		if body, isReserved := reader.(*reservedBody); isReserved && err != nil && !errors.Is(err, io.EOF) {
			body.isMalformed.Store(true)
		}
		return err
	})
}

func (m *gatewayMarshaler) decodeRequest(decoder *json.Decoder, request proto.Message) error {
	var encoded json.RawMessage
	if err := decoder.Decode(&encoded); err != nil {
		return err
	}
	if _, isTxn := request.(*pb.TxnRequest); isTxn {
		if err := checkJSONTxnSize(encoded); err != nil {
			return err
		}
	}
	return m.UnmarshalOptions.Unmarshal(encoded, request)
}
