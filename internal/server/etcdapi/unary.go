package etcdapi

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc"
)

// meteredRegistrar registers services whose calls count against the memory of their connection.
type meteredRegistrar struct {
	server *grpc.Server
	gate   *largeWriteGate // may be nil
}

func (r meteredRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	metered := *description
	metered.Methods = slices.Clone(description.Methods)
	for index, method := range metered.Methods {
		metered.Methods[index].Handler = meterHandler(method.Handler, r.gate)
	}
	metered.Streams = slices.Clone(description.Streams)
	for index, stream := range metered.Streams {
		metered.Streams[index].Handler = meterStreamHandler(stream.Handler)
	}
	r.server.RegisterService(&metered, implementation)
}

// meteredMessage passes a message to responseCodec, which sets encodedBytes or encodes into queue.
type meteredMessage struct {
	message      any
	encodedBytes int
	queue        *responseQueue
	// refusal is set if responseCodec has refused to decode message.
	refusal error
}

// meterHandler is no interceptor, because gRPC calls those only once it has received the request.
func meterHandler(handler grpc.MethodHandler, gate *largeWriteGate) grpc.MethodHandler {
	return func(server any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		conn := getConnection(ctx)
		isReceived := false
		defer func() {
			if !isReceived {
				conn.requests.abandonRequest()
			}
		}()
		isStalled, err := conn.responses.admitCall()
		if isStalled {
			conn.disconnect()
		}
		if err != nil {
			return nil, err
		}
		if pipe, isFromGateway := conn.Conn.(gatewayPipe); isFromGateway {
			var cancel context.CancelFunc
			ctx, cancel = pipe.client.newCallContext(ctx)
			defer cancel()
		}
		metered := &meteredMessage{queue: &conn.responses}
		releaseGate := func() {}
		defer func() { releaseGate() }()
		receiveMetered := func(request any) error {
			if source := gate.findSource(ctx, request); source != nil {
				length, release, err := gate.admitMessage(ctx, source)
				if err != nil {
					return err
				}
				releaseGate = release
				receive = func(message any) error { return gate.readMessage(ctx, source, length, message) }
			}
			if err := conn.requests.begin(); err != nil {
				return err
			}
			metered.message = request
			err := receive(metered)
			conn.requests.finish(metered.encodedBytes)
			isReceived = err == nil
			return cmp.Or(err, metered.refusal)
		}
		metered.message, err = handler(server, ctx, receiveMetered, nil)
		return metered, err
	}
}

func meterStreamHandler(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(server any, stream grpc.ServerStream) error {
		requests := &getConnection(stream.Context()).requests
		requests.changeStreamCount(1)
		defer requests.changeStreamCount(-1)
		return handler(server, meteredStream{ServerStream: stream, requests: requests})
	}
}

// meteredStream reports each decoded message of a streaming call.
type meteredStream struct {
	grpc.ServerStream
	requests *requestReceiver
}

func (s meteredStream) RecvMsg(message any) error {
	metered := &meteredMessage{message: message}
	err := s.ServerStream.RecvMsg(metered)
	s.requests.subtract(metered.encodedBytes)
	return err
}
