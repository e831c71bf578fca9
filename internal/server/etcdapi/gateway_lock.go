package etcdapi

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"
)

// lockRoute is a method of the Lock or Election service. Their generated gateways are in etcd's server module.
type lockRoute struct {
	path, method            string
	newRequest, newResponse func() proto.Message
	isStream                bool
}

func newLockRoute[Request, Response any](path, method string) lockRoute {
	return lockRoute{path: path, method: method, newRequest: newMessage[Request], newResponse: newMessage[Response]}
}

func newMessage[Message any]() proto.Message {
	return protoadapt.MessageV2Of(any(new(Message)).(protoadapt.MessageV1))
}

func (g *gateway) registerLockRoutes() (err error) {
	observe := newLockRoute[nameRequest, leaderResponse]("/v3/election/observe", "/v3electionpb.Election/Observe")
	observe.isStream = true
	for _, route := range []lockRoute{
		newLockRoute[acquireRequest, lockResponse]("/v3/lock/lock", "/v3lockpb.Lock/Lock"),
		newLockRoute[unlockRequest, lockResponse]("/v3/lock/unlock", "/v3lockpb.Lock/Unlock"),
		newLockRoute[acquireRequest, campaignResponse]("/v3/election/campaign", "/v3electionpb.Election/Campaign"),
		newLockRoute[leaderKeyRequest, lockResponse]("/v3/election/proclaim", "/v3electionpb.Election/Proclaim"),
		newLockRoute[nameRequest, leaderResponse]("/v3/election/leader", "/v3electionpb.Election/Leader"),
		newLockRoute[leaderKeyRequest, lockResponse]("/v3/election/resign", "/v3electionpb.Election/Resign"),
		observe,
	} {
		serve := func(writer http.ResponseWriter, request *http.Request, _ map[string]string) {
			if err := g.forwardLockCall(writer, request, &route); err != nil {
				g.writeError(writer, request, err)
			}
		}
		err = errors.Join(err, g.routes.HandlePath(http.MethodPost, route.path, serve))
	}
	return err
}

// forwardLockCall returns an error only if it has written nothing.
func (g *gateway) forwardLockCall(writer http.ResponseWriter, request *http.Request, route *lockRoute) error {
	_, marshaler := runtime.MarshalerForRequest(g.routes, request)
	message := route.newRequest()
	if err := marshaler.NewDecoder(request.Body).Decode(message); err != nil && !errors.Is(err, io.EOF) {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	// The server notices that a waiting client has left only after the end of the body.
	_, _ = io.Copy(io.Discard, request.Body)
	ctx, err := runtime.AnnotateContext(request.Context(), g.routes, request, route.method)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(runtime.NewServerMetadataContext(ctx, runtime.ServerMetadata{}))
	defer cancel()
	stream, err := callRouter{}.NewStream(ctx, &grpc.StreamDesc{ServerStreams: route.isStream}, route.method)
	if err != nil {
		return err
	}
	if err := stream.SendMsg(message); err != nil {
		return err
	}
	receive := func() (proto.Message, error) {
		response := route.newResponse()
		return response, stream.RecvMsg(response)
	}
	if route.isStream {
		runtime.ForwardResponseStream(ctx, g.routes, marshaler, writer, request, receive, g.holdResponse)
		return nil
	}
	response, err := receive()
	if err != nil {
		return err
	}
	header, err := stream.Header()
	if err == nil {
		ctx = runtime.NewServerMetadataContext(ctx, runtime.ServerMetadata{HeaderMD: header})
		runtime.ForwardResponseMessage(ctx, g.routes, marshaler, writer, request, response, g.holdResponse)
	}
	return err
}
