// Command application uses a cluster as the manual of version 2 describes, until SIGTERM. It then checks every
// acknowledged write, and exits with 1 at the first error. run.sh builds it against the client of that version.
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/delvane/peerlog/client"
)

const (
	leafName    = "truck-old"
	eventPrefix = "truck/7/event/"
	writerCount = 8
	leaseTTL    = 5 * time.Second
)

// ctx has no deadline, so that SIGTERM cancels no write.
var ctx = context.Background()

func requireNoError(operation string, err error) {
	if err != nil {
		log.Fatalf("%s: %v", operation, err)
	}
}

// openClient returns a client that reads only from nodeName, or from any voter if nodeName is empty.
func openClient(nodeName string) *client.Client {
	config, err := client.LoadConfig(os.Getenv("PEERLOG_CONFIG"))
	requireNoError("load the configuration", err)
	config.Node = nodeName
	config.NodeOnly = nodeName != ""
	cluster, err := client.New(config)
	requireNoError("open the client", err)
	return cluster
}

// followEvents counts the appended events in eventCount. The values of each topic must be 0, 1, 2 and so on.
func followEvents(cluster *client.Client, eventCount *atomic.Int64) {
	nextSequences := map[string]int{}
	for event, err := range cluster.FollowLog(ctx, client.Prefix(eventPrefix), 0) {
		requireNoError("follow the log", err)
		if string(event.Value) != strconv.Itoa(nextSequences[event.Key]) {
			log.Fatalf("topic %s has value %s, expected %d", event.Key, event.Value, nextSequences[event.Key])
		}
		nextSequences[event.Key]++
		eventCount.Add(1)
	}
}

// writeAndRead appends one event with a put under guard, and reads that put from reader.
func writeAndRead(cluster, reader *client.Client, guard client.Compare, writerIndex, sequence int) {
	key := fmt.Sprintf("truck/7/state/%d/%d", writerIndex, sequence)
	value := []byte(strconv.Itoa(sequence))
	result, err := cluster.Txn(ctx, client.Txn{
		If:   []client.Compare{guard, client.Missing(key)},
		Then: []client.Op{client.OpPut(key, value), client.OpAppend(eventPrefix+strconv.Itoa(writerIndex), value)},
	})
	requireNoError("write "+key, err)
	if !result.Succeeded {
		log.Fatalf("the compares of %s failed: the lock is lost, or the write applied twice", key)
	}
	stored, err := reader.Get(ctx, key)
	requireNoError("read "+key, err)
	if !bytes.Equal(stored.Value, value) {
		log.Fatalf("%s has value %q, expected %q", key, stored.Value, value)
	}
}

// completeJob enqueues, claims and completes one job.
func completeJob(cluster *client.Client, order *client.Order, sequence int) {
	value := []byte(strconv.Itoa(sequence))
	_, err := cluster.Put(ctx, "jobs/"+string(value), value, client.InOrder(order))
	requireNoError("enqueue a job", err)
	claim, err := cluster.Claim(ctx, "jobs/", "running/", leaseTTL)
	requireNoError("claim a job", err)
	if !bytes.Equal(claim.Value, value) {
		log.Fatalf("the claim has job %s, expected %s", claim.Value, value)
	}
	requireNoError("complete a job", claim.Complete(ctx, client.OpAppend("done/job", value)))
}

// consumeJobs creates one invoice for each completed job.
func consumeJobs(cluster *client.Client) {
	createInvoice := func(event client.Event) ([]client.Op, error) {
		return []client.Op{client.OpPut("invoice/"+string(event.Value), event.Value)}, nil
	}
	err := cluster.ConsumeLog(ctx, "cursor/billing", client.Prefix("done/"), createInvoice)
	log.Fatalf("the consumer ended: %v", err)
}

func waitForCount(description string, expectedCount int64, getCount func() int64) {
	deadline := time.Now().Add(20 * time.Second)
	for getCount() != expectedCount {
		if time.Now().After(deadline) {
			log.Fatalf("%s: %d, expected %d", description, getCount(), expectedCount)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// countKeys returns the number of keys under prefix, each of which must have been put once.
func countKeys(cluster *client.Client, prefix string) int64 {
	list, err := cluster.List(ctx, client.Prefix(prefix))
	requireNoError("list "+prefix, err)
	for _, stored := range list.KeyValues {
		if stored.Version != 1 {
			log.Fatalf("%s has version %d, expected 1", stored.Key, stored.Version)
		}
	}
	return int64(len(list.KeyValues))
}

func main() {
	running, stop := signal.NotifyContext(ctx, syscall.SIGTERM)
	defer stop()
	cluster := openClient("")
	readers := []*client.Client{cluster, openClient(leafName)}
	lock, err := cluster.Lock(ctx, "lock/dock", leaseTTL)
	requireNoError("take the lock", err)

	eventCounts := make([]atomic.Int64, len(readers))
	for index, reader := range readers {
		go followEvents(reader, &eventCounts[index])
	}
	go consumeJobs(cluster)

	var writers sync.WaitGroup
	var writeCount atomic.Int64
	for writerIndex := range writerCount {
		writers.Go(func() {
			for sequence := 0; running.Err() == nil; sequence++ {
				writeAndRead(cluster, readers[writerIndex%len(readers)], lock.Guard(), writerIndex, sequence)
				writeCount.Add(1)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	jobCount := 0
	for order := cluster.NewOrder(); running.Err() == nil; jobCount++ {
		completeJob(cluster, order, jobCount)
		time.Sleep(50 * time.Millisecond)
	}
	writers.Wait()

	for index, reader := range readers {
		waitForCount("followed events", writeCount.Load(), eventCounts[index].Load)
		waitForCount("stored keys", writeCount.Load(), func() int64 { return countKeys(reader, "truck/7/state/") })
	}
	waitForCount("invoices", int64(jobCount), func() int64 { return countKeys(cluster, "invoice/") })
	requireNoError("release the lock", lock.Unlock(ctx))
	fmt.Printf("%d writes and %d jobs, each applied once\n", writeCount.Load(), jobCount)
}
