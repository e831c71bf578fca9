// Command readload runs one heavy read case against a voter and a leaf of a given executable.
// It prints the outcomes, the node's peak memory and its CPU time. See journal/read-memory.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

const prefix, prefixEnd = "truck/1/", "truck/10"

// loadCase loads keyCount keys, and then calls run on taskCount goroutines.
type loadCase struct {
	keyCount, valueBytes, taskCount int
	isOnLeaf                        bool
	run                             func(t *trial, task int) error
}

var cases = map[string]loadCase{
	"ranges":       {keyCount: 60_000, valueBytes: 1000, taskCount: 24, run: readAll},
	"slow-readers": {keyCount: 20_000, valueBytes: 1000, taskCount: 100, run: readWithoutReceiving},
	"sorted":       {keyCount: 1_500_000, valueBytes: 1, taskCount: 4, run: readSorted},
	"fan-out":      {keyCount: 15_000, valueBytes: 1000, taskCount: 200, run: watchDelete},
	"replay":       {keyCount: 500_000, valueBytes: 100, taskCount: 500, run: replayOneKey},
	"watches":      {keyCount: 1, valueBytes: 1, taskCount: 10, run: createWatches},
	"leaf-ranges":  {keyCount: 60_000, valueBytes: 1000, taskCount: 4, isOnLeaf: true, run: readAll},
	"leaf-pages":   {keyCount: 60_000, valueBytes: 1000, taskCount: 64, isOnLeaf: true, run: readPages},
	"leaf-fan-out": {keyCount: 15_000, valueBytes: 4000, taskCount: 20, isOnLeaf: true, run: watchDelete},
	"large-store":  {keyCount: 15_000_000, valueBytes: 1000, taskCount: 64, run: readMixed},
	"gets":         {keyCount: 1000, valueBytes: 1000, taskCount: 64, run: readKeys},
	"live-watches": {keyCount: 1, valueBytes: 1, taskCount: 100, run: watchPuts},

	"etcd-watchers":   {keyCount: 1, valueBytes: 1, taskCount: watcherConnectionCount, run: watchThroughEtcd},
	"native-watchers": {keyCount: 1, valueBytes: 1, taskCount: watcherConnectionCount, run: watchThroughClient},
}

type trial struct {
	loadCase
	ctx              context.Context
	voter, target    *devcluster.Node
	clientConfigPath string
	started          sync.WaitGroup // of the tasks that must be ready before a write
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func dial(node *devcluster.Node, options ...grpc.DialOption) *grpc.ClientConn {
	options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	return must(grpc.NewClient(node.EtcdAddress, options...))
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "%s%032d", prefix, index) }

func newRange() *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(prefixEnd)}
}

func (t *trial) putKeys(keyCount, valueBytes, keysPerTxn int) {
	client := pb.NewKVClient(dial(t.voter))
	for start := 0; start < keyCount; start += keysPerTxn {
		txn := &pb.TxnRequest{}
		for index := start; index < min(start+keysPerTxn, keyCount); index++ {
			put := &pb.PutRequest{Key: formatKey(index), Value: make([]byte, valueBytes)}
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		must(client.Txn(t.ctx, txn))
	}
}

func readAll(t *trial, _ int) error {
	_, err := pb.NewKVClient(dial(t.target)).Range(t.ctx, newRange())
	return err
}

func readSorted(t *trial, _ int) error {
	request := newRange()
	request.SortTarget = pb.RangeRequest_MOD
	_, err := pb.NewKVClient(dial(t.target)).Range(t.ctx, request)
	return err
}

func readPages(t *trial, _ int) (err error) {
	client, request := pb.NewKVClient(dial(t.target)), newRange()
	request.Limit = 2000
	for start := 0; start < t.keyCount/4 && err == nil; start += int(request.Limit) {
		request.Key = formatKey(start)
		_, err = client.Range(t.ctx, request)
	}
	return err
}

// readMixed repeats large ranges, sorts of all keys, and slow reads for 30 s.
func readMixed(t *trial, task int) error {
	connection, request := dial(t.target), newRange()
	request.Key, request.Limit = formatKey(task*t.keyCount/t.taskCount), 50_000
	switch task % 8 {
	case 0:
		request.SortTarget = pb.RangeRequest_MOD
	case 1:
		connection = dialSlowly(t.target)
	}
	ctx, cancel := context.WithTimeout(t.ctx, 30*time.Second)
	defer cancel()
	servedCount := 0
	for ctx.Err() == nil {
		if _, err := pb.NewKVClient(connection).Range(ctx, request); err == nil {
			servedCount++
		}
	}
	return fmt.Errorf("%d served", servedCount)
}

func readKeys(t *trial, _ int) (err error) {
	client := pb.NewKVClient(dial(t.target))
	for index := 0; index < 2000 && err == nil; index++ {
		_, err = client.Range(t.ctx, &pb.RangeRequest{Key: formatKey(index % t.keyCount)})
	}
	return err
}

// slowConn reads 16 KiB a second.
type slowConn struct{ net.Conn }

func (c slowConn) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return c.Conn.Read(buffer[:min(len(buffer), 16<<10)])
}

func dialSlowly(node *devcluster.Node) *grpc.ClientConn {
	return dial(node, grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
		socket, err := net.Dial("tcp", address)
		return slowConn{Conn: socket}, err
	}))
}

func readWithoutReceiving(t *trial, _ int) error {
	ctx, cancel := context.WithTimeout(t.ctx, 15*time.Second)
	defer cancel()
	_, err := pb.NewKVClient(dialSlowly(t.target)).Range(ctx, newRange())
	return err
}

func createWatch(stream pb.Watch_WatchClient, request *pb.WatchCreateRequest) error {
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
	response, err := stream.Recv()
	if err == nil && response.Canceled {
		return fmt.Errorf("%s", response.CancelReason)
	}
	return err
}

// watchEvents receives eventCount events. Task 0 calls write once every watch exists.
func (t *trial) watchEvents(task int, request *pb.WatchCreateRequest, eventCount int, write func()) error {
	stream := must(pb.NewWatchClient(dial(t.target)).Watch(t.ctx))
	err := createWatch(stream, request)
	t.started.Done()
	if task == 0 {
		go func() {
			t.started.Wait()
			write()
		}()
	}
	for err == nil && eventCount > 0 {
		var response *pb.WatchResponse
		if response, err = stream.Recv(); response.GetCanceled() {
			return fmt.Errorf("%s", response.CancelReason)
		}
		eventCount -= len(response.GetEvents())
	}
	return err
}

func watchDelete(t *trial, task int) error {
	request := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(prefixEnd), PrevKv: true, Fragment: true}
	return t.watchEvents(task, request, t.keyCount, func() {
		deletion := &pb.DeleteRangeRequest{Key: request.Key, RangeEnd: request.RangeEnd}
		must(pb.NewKVClient(dial(t.voter)).DeleteRange(t.ctx, deletion))
	})
}

func watchPuts(t *trial, task int) error {
	const putCount = 20_000
	request := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(prefixEnd)}
	return t.watchEvents(task, request, putCount, func() { t.putKeys(putCount, 1000, 20) })
}

func replayOneKey(t *trial, task int) error {
	request := &pb.WatchCreateRequest{Key: formatKey(t.keyCount - 1 - task), StartRevision: 2}
	return t.watchEvents(task, request, 1, func() {})
}

func createWatches(t *trial, _ int) (err error) {
	stream := must(pb.NewWatchClient(dial(t.target)).Watch(t.ctx))
	for index := 0; index < 10_000 && err == nil; index++ {
		err = createWatch(stream, &pb.WatchCreateRequest{Key: formatKey(index)})
	}
	return err
}

func main() {
	executable := flag.String("executable", "", "the peerlog program")
	name := flag.String("case", "ranges", "the case to run")
	flag.Parse()
	selected, isKnown := cases[*name]
	if !isKnown {
		log.Fatalf("unknown case %q", *name)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	options := devcluster.Options{Directory: must(os.MkdirTemp("", "readload")), Executable: *executable, Voters: 1}
	defer os.RemoveAll(options.Directory)
	options.Environment = []string{"GOMAXPROCS=4"}
	options.ConfigureNode = func(_ *membership.Member, config *node.Config) { config.HTTPProfiles = true }
	role := membership.RoleVoter
	if selected.isOnLeaf {
		options.Leaves, role = 1, membership.RoleLeaf
	}
	cluster := must(devcluster.Start(ctx, options))
	defer func() { _ = cluster.Stop() }()
	t := &trial{loadCase: selected, ctx: ctx, voter: cluster.FindByName("voter-1"), target: cluster.FilterByRole(role)[0]}
	t.clientConfigPath = cluster.GetClientConfigPath(devcluster.Sites[0])
	t.putKeys(t.keyCount, t.valueBytes, min(1000, 1<<20/t.valueBytes))
	must(pb.NewKVClient(dial(t.target)).Range(ctx, &pb.RangeRequest{Key: formatKey(0)}))

	process := must(procfs.NewProc(t.target.PID()))
	start, startCPU, startBytes := time.Now(), must(process.Stat()).CPUTime(), must(process.NewStatus()).VmHWM
	defer startProfile(t.target)()
	errs := make([]error, t.taskCount)
	var tasks sync.WaitGroup
	t.started.Add(t.taskCount)
	for task := range t.taskCount {
		tasks.Go(func() { errs[task] = t.run(t, task) })
	}
	tasks.Wait()
	outcomes := map[string]int{}
	for _, err := range errs {
		outcomes[fmt.Sprintf("%.90v", err)]++
	}
	fmt.Printf("%s: peak %d MB (%d before), CPU %.2f s, %.1f s, %v\n", *name, must(process.NewStatus()).VmHWM/1e6,
		startBytes/1e6, must(process.Stat()).CPUTime()-startCPU, time.Since(start).Seconds(), outcomes)
}
