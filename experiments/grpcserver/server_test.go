package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	testMessageBytes = 1 << 20
	waitTimeout      = 30 * time.Second
)

var (
	unaryPaths  = []string{"/test/Echo", "/test/EchoAsync"}
	testStream  = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	errRejected = status.Error(codes.NotFound, "100% missing: \"ü\"\n a/b")
)

// testService echoes messages, except "reject", which fails, and "block", which waits for release or cancellation.
type testService struct {
	blocked      chan context.Context
	release      chan struct{}
	floodedBytes atomic.Int64
}

func newTestService() *testService {
	return &testService{blocked: make(chan context.Context, 16), release: make(chan struct{})}
}

func (s *testService) echo(ctx context.Context, message *wrapperspb.BytesValue) (*wrapperspb.BytesValue, error) {
	switch string(message.Value) {
	case "reject":
		return nil, errRejected
	case "block":
		signalContext(s.blocked, ctx)
		select {
		case <-s.release:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return message, nil
}

func signalContext(channel chan context.Context, ctx context.Context) {
	select {
	case channel <- ctx:
	default:
	}
}

func (s *testService) describe() *grpc.ServiceDesc {
	unary := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var message wrapperspb.BytesValue
		if err := decode(&message); err != nil {
			return nil, err
		}
		return s.echo(ctx, &message)
	}
	echoStream := func(_ any, stream grpc.ServerStream) (err error) {
		for err == nil {
			var message wrapperspb.BytesValue
			if err = stream.RecvMsg(&message); err == nil {
				err = stream.SendMsg(&message)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
	flood := func(_ any, stream grpc.ServerStream) (err error) {
		for message := wrapperspb.Bytes(make([]byte, 10_000)); err == nil; s.floodedBytes.Add(10_000) {
			err = stream.SendMsg(message)
		}
		return err
	}
	return &grpc.ServiceDesc{
		ServiceName: "test",
		Methods:     []grpc.MethodDesc{{MethodName: "Echo", Handler: unary}, {MethodName: "EchoAsync", Handler: unary}},
		Streams: []grpc.StreamDesc{
			{StreamName: "EchoStream", Handler: echoStream, ClientStreams: true, ServerStreams: true},
			{StreamName: "Flood", Handler: flood, ClientStreams: true, ServerStreams: true},
		},
	}
}

func (s *testService) newServer() *Server {
	server := New(Config{MaxMessageBytes: testMessageBytes, Logger: slog.New(slog.DiscardHandler)})
	server.RegisterService(s.describe(), nil)
	server.RegisterAsync("/test/EchoAsync", func(call *Call, encoded []byte) {
		message := &wrapperspb.BytesValue{}
		switch err := DecodeRequest(encoded, message); {
		case err != nil:
			call.Reply(nil, err)
		case string(message.Value) == "block":
			go func() { call.Reply(s.echo(call, message)) }()
		default:
			call.Reply(s.echo(call, message))
		}
	})
	return server
}

// fixture is a running server. shutdown drains it until ctx ends.
type fixture struct {
	*testService
	address  string
	shutdown func(context.Context) error
}

// implementations has grpc-go too, which shows that the tests expect standard behaviour.
var implementations = map[string]func(*testService, net.Listener) func(context.Context) error{
	"grpcserver": func(service *testService, listener net.Listener) func(context.Context) error {
		server := service.newServer()
		server.Start(listener)
		return server.Shutdown
	},
	"grpc-go": func(service *testService, listener net.Listener) func(context.Context) error {
		server := grpc.NewServer(grpc.MaxRecvMsgSize(testMessageBytes), grpc.NumStreamWorkers(256), grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(8<<20))
		server.RegisterService(service.describe(), nil)
		go func() { _ = server.Serve(listener) }()
		return func(ctx context.Context) error {
			defer context.AfterFunc(ctx, server.Stop)()
			server.GracefulStop()
			return ctx.Err()
		}
	},
}

func startFixture(t testing.TB, implementation string) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := &fixture{testService: newTestService(), address: listener.Addr().String()}
	f.shutdown = implementations[implementation](f.testService, listener)
	t.Cleanup(func() { require.NoError(t, f.shutdown(context.Background())) })
	return f
}

// dial uses HTTP/2's smallest usual windows, so flow control is exercised.
func (f *fixture) dial(t testing.TB) *grpc.ClientConn {
	connection, err := grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(defaultWindowBytes))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func runOnBoth(t *testing.T, test func(*testing.T, *fixture, *grpc.ClientConn)) {
	for name := range implementations {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, name)
			test(t, f, f.dial(t))
		})
	}
}

func callEcho(ctx context.Context, connection *grpc.ClientConn, path string, value []byte) error {
	var response wrapperspb.BytesValue
	if err := connection.Invoke(ctx, path, wrapperspb.Bytes(value), &response); err != nil {
		return err
	}
	if !bytes.Equal(value, response.Value) {
		return fmt.Errorf("%s returned %d bytes that differ from the %d sent", path, len(response.Value), len(value))
	}
	return nil
}

func startBlockedCall(ctx context.Context, f *fixture, connection *grpc.ClientConn, path string) (serverCtx context.Context, result <-chan error) {
	finished := make(chan error, 1)
	go func() { finished <- callEcho(ctx, connection, path, []byte("block")) }()
	return <-f.blocked, finished
}

func TestConcurrentCallsOfEverySize(t *testing.T) {
	runOnBoth(t, func(t *testing.T, _ *fixture, connection *grpc.ClientConn) {
		group, ctx := errgroup.WithContext(t.Context())
		for worker := range 16 {
			group.Go(func() error {
				for _, size := range []int{0, 1, 1000, maxFrameBytes - 9, maxFrameBytes - 8, maxFrameBytes - 7, defaultWindowBytes, 200_000, testMessageBytes - 4, 1000} {
					if err := callEcho(ctx, connection, unaryPaths[worker%2], bytes.Repeat([]byte{byte(worker)}, size)); err != nil {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
	})
}

func TestErrors(t *testing.T) {
	runOnBoth(t, func(t *testing.T, _ *fixture, connection *grpc.ClientConn) {
		require.Equal(t, codes.Unimplemented, status.Code(callEcho(t.Context(), connection, "/test/Missing", make([]byte, 100_000))))
		for _, path := range unaryPaths {
			require.ErrorIs(t, callEcho(t.Context(), connection, path, []byte("reject")), errRejected)
			err := callEcho(t.Context(), connection, path, make([]byte, 5*testMessageBytes))
			require.EqualError(t, err, "rpc error: code = ResourceExhausted desc = grpc: received message larger than max (5242885 vs. 1048576)")
			require.NoError(t, callEcho(t.Context(), connection, path, []byte("the connection still works")))
		}
	})
}

func TestStreamBeyondBothWindows(t *testing.T) {
	runOnBoth(t, func(t *testing.T, _ *fixture, connection *grpc.ClientConn) {
		sizes := []int{10, testMessageBytes - 4, 0, 400_000, testMessageBytes - 4, 7}
		const messageCount = 60
		stream, err := connection.NewStream(t.Context(), testStream, "/test/EchoStream")
		require.NoError(t, err)
		var sender errgroup.Group
		sender.Go(func() (err error) {
			for index := 0; index < messageCount && err == nil; index++ {
				err = stream.SendMsg(wrapperspb.Bytes(bytes.Repeat([]byte{byte(index)}, sizes[index%len(sizes)])))
			}
			return errors.Join(err, stream.CloseSend())
		})
		var message wrapperspb.BytesValue
		for index := range messageCount {
			require.NoError(t, stream.RecvMsg(&message))
			require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, sizes[index%len(sizes)]), message.Value), "message %d", index)
		}
		require.Equal(t, io.EOF, stream.RecvMsg(&message))
		require.NoError(t, sender.Wait())
	})
}

func TestUnreadStreamIsBoundedAndDelaysNoOther(t *testing.T) {
	runOnBoth(t, func(t *testing.T, f *fixture, connection *grpc.ClientConn) {
		stream, err := connection.NewStream(t.Context(), testStream, "/test/Flood")
		require.NoError(t, err)
		require.NoError(t, stream.RecvMsg(&wrapperspb.BytesValue{}))
		for range 200 {
			require.NoError(t, callEcho(t.Context(), connection, "/test/EchoAsync", make([]byte, 1000)))
		}
		require.Less(t, f.floodedBytes.Load(), int64(defaultWindowBytes+2*sendQuotaBytes))
		for range 100 {
			require.NoError(t, stream.RecvMsg(&wrapperspb.BytesValue{}))
		}
	})
}

func TestCancellationReachesHandler(t *testing.T) {
	runOnBoth(t, func(t *testing.T, f *fixture, connection *grpc.ClientConn) {
		for _, path := range unaryPaths {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			serverCtx, result := startBlockedCall(ctx, f, connection, path)
			if path == "/test/Echo" {
				deadline, _ := serverCtx.Deadline()
				require.WithinDuration(t, time.Now().Add(time.Hour), deadline, time.Minute)
			}
			cancel()
			require.Equal(t, codes.Canceled, status.Code(<-result))
			<-serverCtx.Done()

			other := f.dial(t)
			serverCtx, _ = startBlockedCall(t.Context(), f, other, path)
			require.NoError(t, other.Close())
			<-serverCtx.Done()
		}
	})
}

func TestShutdownFinishesCallsInProgress(t *testing.T) {
	runOnBoth(t, func(t *testing.T, f *fixture, connection *grpc.ClientConn) {
		_, first := startBlockedCall(t.Context(), f, connection, unaryPaths[0])
		_, second := startBlockedCall(t.Context(), f, connection, unaryPaths[1])
		stopped := make(chan error, 1)
		go func() { stopped <- f.shutdown(t.Context()) }()
		require.Eventually(t, func() bool {
			return status.Code(callEcho(t.Context(), connection, unaryPaths[0], nil)) == codes.Unavailable
		}, waitTimeout, time.Millisecond)
		require.Empty(t, stopped)
		close(f.release)
		require.NoError(t, errors.Join(<-first, <-second, <-stopped))
	})
}

func TestShutdownTimeoutCancelsCalls(t *testing.T) {
	runOnBoth(t, func(t *testing.T, f *fixture, connection *grpc.ClientConn) {
		serverCtx, result := startBlockedCall(t.Context(), f, connection, unaryPaths[0])
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, f.shutdown(ctx), context.Canceled)
		<-serverCtx.Done()
		require.Error(t, <-result)
	})
}

func TestMetadata(t *testing.T) {
	f := startFixture(t, "grpcserver")
	connection, long := f.dial(t), strings.Repeat("x", 5000)
	serverCtx, _ := startBlockedCall(metadata.AppendToOutgoingContext(t.Context(), "id", "a", "id", long), f, connection, unaryPaths[1])
	require.Equal(t, []string{"a", long}, GetCall(serverCtx).GetMetadata("id"))
	// The block needs a continuation frame, and the header table must stay in step after it is rejected.
	err := callEcho(metadata.AppendToOutgoingContext(t.Context(), "id", strings.Repeat(long, 5)), connection, unaryPaths[0], nil)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.NoError(t, callEcho(t.Context(), connection, unaryPaths[0], nil))
}

// BenchmarkEcho compares the servers under the same client, whose cost is included.
func BenchmarkEcho(b *testing.B) {
	for _, name := range []string{"grpc-go", "grpcserver"} {
		b.Run(name, func(b *testing.B) {
			connection, value := startFixture(b, name).dial(b), make([]byte, 1024)
			b.ReportAllocs()
			b.SetParallelism(32)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if err := callEcho(b.Context(), connection, "/test/EchoAsync", value); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
