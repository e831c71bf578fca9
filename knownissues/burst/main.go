// Command burst submits many asynchronous puts with no deadline, for the known issues that need a Go client.
// It prints its result as JSON, and exits with 1 only if it cannot start the burst.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/client"
)

var (
	writeCount = flag.Int("writes", 1, "number of puts")
	valueBytes = flag.Int("value-bytes", 8, "size of each value")
	isOrdered  = flag.Bool("ordered", false, "submit the puts in one Order")
	lockTTL    = flag.Duration("lock-ttl", 0, "TTL of a lock to hold during the burst; 0 takes no lock")
	startDelay = flag.Duration("start-delay", 0, "delay between the lock and the burst")
	putTimeout = flag.Duration("put-timeout", 0,
		"instead of a burst, put without end under the shared fence, and give every second put this timeout")
)

// result is printed after the last put, the first failed put or the loss of the lock.
type result struct {
	Seconds    float64 `json:"seconds"`
	WriteError string  `json:"write_error"`
	IsLockLost bool    `json:"is_lock_lost"`
}

func main() {
	flag.Parse()
	outcome, err := runBurst(context.Background())
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(outcome)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runBurst(ctx context.Context) (result, error) {
	config, err := client.LoadConfig(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		return result{}, err
	}
	config.SharesWriteFence = *putTimeout > 0
	c, err := client.New(config)
	if err != nil {
		return result{}, err
	}
	if *putTimeout > 0 {
		return result{}, repeatPuts(ctx, c)
	}
	var lockDone <-chan struct{}
	if *lockTTL > 0 {
		lock, err := c.Lock(ctx, "lock/"+rand.Text(), *lockTTL)
		if err != nil {
			return result{}, err
		}
		lockDone = lock.Done()
		time.Sleep(*startDelay)
	}

	var outcome result
	startTime := time.Now()
	select {
	case err := <-submitPuts(ctx, c):
		if err != nil {
			outcome.WriteError = err.Error()
		}
	case <-lockDone:
		outcome.IsLockLost = true
	}
	outcome.Seconds = time.Since(startTime).Seconds()
	return outcome, nil
}

// repeatPuts alternates between a put with no timeout, whose first error it returns, and a put with putTimeout.
func repeatPuts(ctx context.Context, c *client.Client) error {
	for {
		if _, err := c.Put(ctx, "repeated", nil); err != nil {
			return err
		}
		putCtx, cancel := context.WithTimeout(ctx, *putTimeout)
		_, _ = c.Put(putCtx, "repeated", make([]byte, *valueBytes)) // The next put carries the raised fence.
		cancel()
		time.Sleep(20 * time.Millisecond)
	}
}

// submitPuts returns a channel with the error of the first failed put, or with nil after the last put.
func submitPuts(ctx context.Context, c *client.Client) <-chan error {
	var options []client.TxnOption
	if *isOrdered {
		options = append(options, client.InOrder(c.NewOrder()))
	}
	done := make(chan error, 1)
	var finishedCount atomic.Int64
	onResult := func(_ client.TxnResult, err error) {
		if err != nil || finishedCount.Add(1) == int64(*writeCount) {
			select {
			case done <- err:
			default:
			}
		}
	}
	for index := range *writeCount {
		value := make([]byte, *valueBytes)
		_, _ = rand.Read(value) // It never fails.
		put := client.OpPut(fmt.Sprint("burst/", index), value)
		c.TxnAsync(ctx, client.Txn{Then: []client.Op{put}}, onResult, options...)
	}
	return done
}
