package etcdapi_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

// frameClient is a client that can stop in the middle of a request, and that never accepts the data of a response.
type frameClient struct {
	t            *testing.T
	socket       net.Conn
	framer       *http2.Framer
	nextStreamID uint32
}

func dialFrames(t *testing.T, address string) *frameClient {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = socket.Write([]byte(http2.ClientPreface))
	require.NoError(t, err)
	c := &frameClient{t: t, socket: socket, framer: http2.NewFramer(socket, socket), nextStreamID: 1}
	c.framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	require.NoError(t, c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
	return c
}

// call sends request without its last missingBytes.
func (c *frameClient) call(method string, request proto.Message, missingBytes int) {
	require.NoError(c.t, c.tryCall(method, request, missingBytes))
}

// tryCall is call for a connection that the node may close.
func (c *frameClient) tryCall(method string, request proto.Message, missingBytes int) error {
	const maxFrameBytes = 16 << 10
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", method}, {":authority", "node"},
		{"content-type", "application/grpc"},
	} {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	id := c.nextStreamID
	c.nextStreamID += 2
	err := c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headers.Bytes(), EndHeaders: true})
	if err != nil {
		return err
	}
	encoded, err := proto.Marshal(request)
	require.NoError(c.t, err)
	data := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded[:len(encoded)-missingBytes]...)
	for len(data) > 0 && err == nil {
		length := min(len(data), maxFrameBytes)
		err = c.framer.WriteData(id, length == len(data) && missingBytes == 0, data[:length])
		data = data[length:]
	}
	return err
}

// readHeaders returns the error message in the next headers, which is empty at the start of a response.
func (c *frameClient) readHeaders() string {
	for {
		frame, err := c.framer.ReadFrame()
		require.NoError(c.t, err)
		headers, ok := frame.(*http2.MetaHeadersFrame)
		if !ok {
			continue
		}
		for _, field := range headers.Fields {
			if field.Name == "grpc-message" {
				return field.Value
			}
		}
		return ""
	}
}

func TestConnectionMemory(t *testing.T) {
	const shareBytes = 8_000_000
	cluster := clustertest.Start(t, devcluster.Options{
		Voters:        1,
		ConfigureNode: func(_ *membership.Member, config *node.Config) { config.MemoryBytes = 100_000_000 },
	})
	voter, ctx := cluster.Nodes[0], newContext(t)
	client, overloaded := dial(t, voter), rpctypes.ErrTooManyRequests.Error()
	require.NoError(t, client.put(ctx, "key", 1000))

	t.Run("incomplete requests are refused beyond the share", func(t *testing.T) {
		stalled := dialFrames(t, voter.EtcdAddress)
		for range 100 {
			stalled.call(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 500_000)}, 1)
		}
		require.Equal(t, overloaded, stalled.readHeaders())
		waitForUse(t, voter, "receive_bytes", func(used float64) bool { return used > 0 && used <= shareBytes })
		require.NoError(t, client.put(ctx, "key", 1000))
		stalled.socket.Close()
		waitForUse(t, voter, "receive_bytes", isZero)
	})

	t.Run("incomplete messages of streaming calls end the connection beyond the share", func(t *testing.T) {
		const keyBytes, fittingCount = 500_000, 12
		create := &pb.WatchCreateRequest{Key: make([]byte, keyBytes)}
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
		stalled := dialFrames(t, voter.EtcdAddress)
		for range fittingCount {
			stalled.call(pb.Watch_Watch_FullMethodName, request, 1)
		}
		// What arrives before the handler of the first call starts is not counted.
		waitForUse(t, voter, "receive_bytes", func(used float64) bool { return used > 0 })
		require.NoError(t, client.put(ctx, "key", 1000))
		var err error
		for count := 0; err == nil && count < 10*shareBytes/keyBytes; count++ {
			err = stalled.tryCall(pb.Watch_Watch_FullMethodName, request, 1)
		}
		require.Error(t, err)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		waitForUse(t, voter, "receive_bytes", isZero)
	})

	t.Run("decoded messages of streaming calls do not count", func(t *testing.T) {
		stream, err := client.Watch(newContext(t))
		require.NoError(t, err)
		create := &pb.WatchCreateRequest{Key: make([]byte, 100_000), StartRevision: -1}
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
		for range 20 {
			require.NoError(t, stream.Send(request))
			_, err := stream.Recv()
			require.NoError(t, err)
		}
		waitForUse(t, voter, "receive_bytes", isZero)
	})

	t.Run("cancelled requests do not count beside a streaming call", func(t *testing.T) {
		const valueBytes = 500_000
		cancelling := dialFrames(t, voter.EtcdAddress)
		create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("idle")}}
		cancelling.call(pb.Watch_Watch_FullMethodName, &pb.WatchRequest{RequestUnion: create}, 0)
		require.Empty(t, cancelling.readHeaders())
		putStreamID := cancelling.nextStreamID
		cancelling.call(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)}, 1)
		waitForUse(t, voter, "receive_bytes", func(used float64) bool { return used > valueBytes/2 })
		require.NoError(t, cancelling.framer.WriteRSTStream(putStreamID, http2.ErrCodeCancel))
		waitForUse(t, voter, "receive_bytes", isZero)
	})

	t.Run("an idle JSON watch does not hold its last event", func(t *testing.T) {
		url, body := "http://"+voter.EtcdAddress+"/v3/watch", strings.NewReader(`{"create_request": {"key": "bWFw"}}`)
		request, err := http.NewRequestWithContext(newContext(t), http.MethodPost, url, body)
		require.NoError(t, err)
		response, err := new(http.Transport).RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		decoder := json.NewDecoder(response.Body)
		var message json.RawMessage
		require.NoError(t, decoder.Decode(&message))
		require.NoError(t, client.put(ctx, "map", 100_000))
		require.NoError(t, decoder.Decode(&message))
		require.Greater(t, len(message), 100_000)
		waitForUse(t, voter, "small_response_bytes", isZero)
		require.NoError(t, client.put(ctx, "map", 1))
		require.NoError(t, decoder.Decode(&message), "the watch must still be open")
	})

	t.Run("concurrent large requests complete on one connection", func(t *testing.T) {
		var writers errgroup.Group
		for index := range 40 {
			writers.Go(func() error {
				for {
					err := client.put(ctx, fmt.Sprint("large/", index), 1_400_000)
					if rpctypes.Error(err) != rpctypes.ErrTooManyRequests { //nolint:errorlint // it is never wrapped
						return err
					}
					time.Sleep(pollInterval)
				}
			})
		}
		require.NoError(t, writers.Wait())
		waitForUse(t, voter, "receive_bytes", isZero)
	})

	t.Run("unread small responses refuse further calls", func(t *testing.T) {
		stalled := dialFrames(t, voter.EtcdAddress)
		refusal := ""
		for count := 0; refusal == "" && count < shareBytes/1000; count++ {
			stalled.call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("key"), Serializable: true}, 0)
			refusal = stalled.readHeaders()
		}
		require.Equal(t, overloaded, refusal)
		waitForUse(t, voter, "stream_bytes", func(used float64) bool { return used > shareBytes/2 && used <= shareBytes })
		require.NoError(t, client.put(ctx, "key", 1000))
		stalled.socket.Close()
		waitForUse(t, voter, "stream_bytes", isZero)
	})
}

// stalledElection is an election whose observers share one connection that accepts no data.
type stalledElection struct {
	voter         *devcluster.Node
	observers     *frameClient
	proclaimValue func(valueBytes int)
}

const (
	stalledObserverCount = 6
	// blockingValueBytes uses up what gRPC queues for a stream, so the next response blocks.
	blockingValueBytes = 100_000
	largeValueBytes    = 1_000_000
)

func startStalledElection(t *testing.T) stalledElection {
	cluster := clustertest.Start(t, devcluster.Options{
		Voters:        1,
		ConfigureNode: func(_ *membership.Member, config *node.Config) { config.MemoryBytes = 100_000_000 },
	})
	voter, ctx := cluster.Nodes[0], newContext(t)
	client := dial(t, voter)
	lease, err := client.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600})
	require.NoError(t, err)
	proclaimValue := func(valueBytes int) {
		key := fmt.Appendf(nil, "election/%x", lease.ID)
		_, err := client.Put(ctx, &pb.PutRequest{Key: key, Value: make([]byte, valueBytes), Lease: lease.ID})
		require.NoError(t, err)
	}
	proclaimValue(blockingValueBytes)
	stalled := dialFrames(t, voter.EtcdAddress)
	for range stalledObserverCount {
		// The name is field 1 of a LeaderRequest, as the key is here.
		stalled.call("/v3electionpb.Election/Observe", &pb.RangeRequest{Key: []byte("election")}, 0)
		require.Empty(t, stalled.readHeaders())
	}
	return stalledElection{voter: voter, observers: stalled, proclaimValue: proclaimValue}
}

// requireWatchEvent requires that a new watch on voter receives a put of valueBytes.
func requireWatchEvent(t *testing.T, voter *devcluster.Node, valueBytes int) {
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	client := dial(t, voter)
	stream, err := client.Watch(ctx)
	require.NoError(t, err)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("route")}}
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: create}))
	_, err = stream.Recv()
	require.NoError(t, err)
	require.NoError(t, client.put(ctx, "route", valueBytes))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Len(t, response.Events, 1)
}

func TestStalledObserversDoNotBlockOtherWatches(t *testing.T) {
	election := startStalledElection(t)
	election.proclaimValue(largeValueBytes)
	waitForUse(t, election.voter, "watch_bytes", func(used float64) bool { return used > largeValueBytes })
	requireWatchEvent(t, election.voter, largeValueBytes)
}

func TestObserversStalledAtASmallValueDoNotBlockOtherWatches(t *testing.T) {
	election := startStalledElection(t)
	election.proclaimValue(blockingValueBytes)
	// A blocked observer counts the value in its event, its response and its hold.
	const blockedBytes = stalledObserverCount * 3 * blockingValueBytes
	waitForUse(t, election.voter, "watch_bytes", func(used float64) bool { return used >= blockedBytes })
	election.proclaimValue(1)
	election.proclaimValue(largeValueBytes / 2)
	requireWatchEvent(t, election.voter, 1) // events are dispatched in order, so both values are now in one batch

	// The observers accept the first value. The second is then queued, and the value of 1 byte blocks.
	observers := election.observers
	var reader errgroup.Group
	reader.Go(func() error {
		_, err := io.Copy(io.Discard, observers.socket)
		return err
	})
	defer func() {
		observers.socket.Close()
		_ = reader.Wait() // the node or the line above has closed the socket
	}()
	require.NoError(t, observers.framer.WriteWindowUpdate(0, stalledObserverCount*blockingValueBytes))
	window := http2.Setting{ID: http2.SettingInitialWindowSize, Val: blockingValueBytes}
	require.NoError(t, observers.framer.WriteSettings(window))
	waitForUse(t, election.voter, "watch_bytes", func(used float64) bool { return used > blockedBytes*3/2 })
	requireWatchEvent(t, election.voter, largeValueBytes)
}
