package etcdapi

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	gatewayHeaderTimeout = 5 * time.Second
	gatewayIdleTimeout   = 5 * time.Minute
	maxGatewayHeaderSize = 16 << 10
	// jsonExpansion covers base64 and field names.
	jsonExpansion = 2
	// The gateway holds a message as JSON, decoded and as protobuf.
	gatewayCopyCount = 3
	healthTimeout    = 2 * time.Second
)

// gateway serves etcd's JSON API. It is a gRPC client of its own server, so that grants and limits apply as they are.
type gateway struct {
	server  *Server
	http    *http.Server
	routes  *runtime.ServeMux
	clients *queueListener
	// pipes carry the gRPC calls of the gateway.
	pipes *queueListener
}

func newGateway(server *Server, address net.Addr) (*gateway, error) {
	g := &gateway{server: server, clients: newQueueListener(address), pipes: newQueueListener(address)}
	g.routes = runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, &gatewayMarshaler{JSONPb: runtime.JSONPb{
			MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
			UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
		}}),
		runtime.WithForwardResponseOption(g.holdResponse),
		runtime.WithForwardResponseOption(prepareStreamHeaders),
		runtime.WithErrorHandler(handleCallError),
		runtime.WithIncomingHeaderMatcher(matchGatewayHeader),
		runtime.WithMetadata(convertRequestIDHeaders),
	)
	ctx, router := context.Background(), callRouter{}
	err := errors.Join(
		gw.RegisterKVHandlerClient(ctx, g.routes, pb.NewKVClient(router)),
		gw.RegisterWatchHandlerClient(ctx, g.routes, pb.NewWatchClient(router)),
		gw.RegisterLeaseHandlerClient(ctx, g.routes, pb.NewLeaseClient(router)),
		gw.RegisterClusterHandlerClient(ctx, g.routes, pb.NewClusterClient(router)),
		gw.RegisterMaintenanceHandlerClient(ctx, g.routes, pb.NewMaintenanceClient(router)),
		gw.RegisterAuthHandlerClient(ctx, g.routes, pb.NewAuthClient(router)),
		g.registerLockRoutes(),
	)
	mux := http.NewServeMux()
	mux.HandleFunc("/v3/", g.serveCall)
	mux.HandleFunc("/v3beta/", g.serveCall)
	mux.HandleFunc("GET /version", serveVersion)
	mux.HandleFunc("GET /health", serveHealth)
	g.http = &http.Server{
		Handler:           g.refuseBrowsers(mux, g.newAPIHandler()),
		ConnContext:       withGatewayClient,
		ConnState:         closeAfterUnreadBody,
		ReadHeaderTimeout: gatewayHeaderTimeout,
		IdleTimeout:       gatewayIdleTimeout,
		MaxHeaderBytes:    maxGatewayHeaderSize,
		ErrorLog:          slog.NewLogLogger(server.config.Logger.Handler(), slog.LevelDebug),
	}
	return g, err
}

// accept serves stream, the decrypted form of conn, for caller.
func (g *gateway) accept(stream net.Conn, conn *connection, caller identity.Key) error {
	client, err := newGatewayClient(stream, conn, caller, g.pipes)
	if err != nil {
		return err
	}
	return g.clients.push(client)
}

// refuseBrowsers keeps a web page from using the grants of a loopback listener, directly or by a name that it
// resolves to a loopback address. api has its own list of origins.
func (g *gateway) refuseBrowsers(etcdRoutes, api http.Handler) http.Handler {
	next := http.NewServeMux()
	next.Handle("/", http.NewCrossOriginProtection().Handler(etcdRoutes))
	next.Handle("/v1/", api)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host := (&url.URL{Host: request.Host}).Hostname()
		address, _ := netip.ParseAddr(host)
		isLoopback := address.IsLoopback() || strings.EqualFold(host, "localhost")
		if !isLoopback && !g.server.usesTLS() {
			g.writeError(writer, request, status.Errorf(codes.PermissionDenied,
				"peerlog: without TLS the host must be localhost or a loopback address, not %q", host))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (g *gateway) writeError(writer http.ResponseWriter, request *http.Request, err error) {
	_, marshaler := runtime.MarshalerForRequest(g.routes, request)
	runtime.HTTPError(request.Context(), g.routes, marshaler, writer, request, err)
}

// refuseBody answers a request whose body is unread.
func (g *gateway) refuseBody(writer http.ResponseWriter, request *http.Request, err error) {
	if request.Header.Get("Expect") == "" { // otherwise the client sends the body only once it is read
		discardBody(writer, request.Body, discardTimeout)
	}
	g.writeError(writer, request, err)
}

func (s *Server) getMaxBodyBytes() int64 {
	return int64(jsonExpansion * (s.config.MaxAcceptedBytes + messageOverheadBytes))
}

func (g *gateway) serveCall(writer http.ResponseWriter, request *http.Request) {
	client := getGatewayClient(request.Context())
	maxBodyBytes := g.server.getMaxBodyBytes()
	bodyBytes := max(request.ContentLength, 0) // a chunked body is reserved as it arrives
	if bodyBytes > maxBodyBytes {
		g.refuseBody(writer, request, convertError(protocol.Errorf(protocol.CodeTooLarge,
			"request body has %d bytes, above the limit of %d", bodyBytes, maxBodyBytes)))
		return
	}
	reservation := g.server.service.GetMemory().GetReceivePool().NewReservation(client.caller)
	if err := reservation.Grow(bodyBytes); err != nil {
		g.refuseBody(writer, request, convertOverload(err))
		return
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	body := &reservedBody{
		ReadCloser: request.Body, maxMessageBytes: maxBodyBytes, reservation: reservation, cancelCall: cancel,
		writer: writer,
	}
	defer body.releaseReservation()
	defer client.replaceHold(nil)
	request = request.WithContext(context.WithValue(ctx, reservedBodyKey{}, body))
	request.Body = body
	// A watch or a renewal may send further requests after its first response.
	_ = http.NewResponseController(writer).EnableFullDuplex() // an HTTP/1 server supports it
	if path, isBeta := strings.CutPrefix(request.URL.Path, "/v3beta/"); isBeta {
		request.URL.Path = "/v3/" + path
	}
	g.routes.ServeHTTP(writer, request)
	client.hasUnreadBody = !body.discardRemainder(request)
}

// holdResponse counts message until its call waits for the next one, or ends.
func (g *gateway) holdResponse(ctx context.Context, _ http.ResponseWriter, message proto.Message) error {
	client := getGatewayClient(ctx)
	byteCount := gatewayCopyCount * int64(proto.Size(message))
	client.replaceHold(g.server.service.GetMemory().HoldBytes(client.caller, byteCount, client.conn.disconnect))
	return nil
}

// prepareStreamHeaders relies on the library, which starts only a stream with a nil message.
func prepareStreamHeaders(_ context.Context, writer http.ResponseWriter, message proto.Message) error {
	if message == nil {
		disableProxyBuffering(writer)
	}
	return nil
}

// disableProxyBuffering keeps nginx from holding the messages of a stream until its buffer is full.
func disableProxyBuffering(writer http.ResponseWriter) {
	writer.Header().Set("X-Accel-Buffering", "no")
}

func serveVersion(writer http.ResponseWriter, _ *http.Request) {
	writeJSON(writer, http.StatusOK, version.Versions{Server: apiVersion, Cluster: apiVersion, Storage: apiVersion})
}

// serveHealth reads the member list, which needs no grant and works on a leaf.
func serveHealth(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), healthTimeout)
	defer cancel()
	list := &pb.MemberListRequest{Linearizable: request.URL.Query().Get("serializable") != "true"}
	_, err := pb.NewClusterClient(callRouter{}).MemberList(ctx, list)
	if err == nil || errors.Is(err, errNoEndpoints) {
		writeJSON(writer, http.StatusOK, map[string]string{"health": "true", "reason": ""})
		return
	}
	reason := status.Convert(err).Message()
	writeJSON(writer, http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": reason})
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(value) // fails only if the client has left
}
