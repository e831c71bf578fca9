package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/delvane/peerlog/client"
)

// A dispatcher assigns a route, and changes it only if no one else has.
func Example_assignRoute() {
	ctx := context.Background()
	cluster, err := client.Open(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	if _, err := cluster.Put(ctx, "truck/7/route", []byte("north loop")); err != nil {
		log.Panic(err)
	}
	route, err := cluster.Get(ctx, "truck/7/route")
	if err != nil {
		log.Panic(err)
	}
	for _, change := range []string{"south loop", "east loop"} {
		switch _, err := cluster.CompareAndSwap(ctx, route.Key, route.ModIndex, []byte(change)); {
		case err == nil:
			fmt.Printf("changed %s to %s\n", route.Value, change)
		case errors.Is(err, client.ErrCompareFailed):
			fmt.Printf("did not assign %s: the route has changed\n", change)
		default:
			log.Panic(err)
		}
	}
	// Output:
	// changed north loop to south loop
	// did not assign east loop: the route has changed
}

// Exactly one truck claims a job. The request ID lets a truck that restarts, or
// that got ErrUnknownOutcome, repeat its claim and learn the first result.
func Example_claimJob() {
	ctx := context.Background()
	cluster, err := client.Open(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	for _, truck := range []string{"truck-7", "truck-8", "truck-7"} {
		result, err := cluster.Txn(ctx, client.Txn{
			If:   []client.Compare{client.Missing("job/42/owner")},
			Then: []client.Op{client.OpPut("job/42/owner", []byte(truck)), client.OpAppend("job/42/claimed", []byte(truck))},
			Else: []client.Op{client.OpGet("job/42/owner")},
		}, client.RequestID("claim-42-"+truck))
		if err != nil {
			log.Panic(err)
		}
		if result.Succeeded {
			fmt.Println(truck, "has the job")
		} else {
			fmt.Printf("%s lost to %s\n", truck, result.Results[0].KeyValues[0].Value)
		}
	}
	// Output:
	// truck-7 has the job
	// truck-8 lost to truck-7
	// truck-7 has the job
}

// A guarded write applies only while the lock is held, however long its holder was paused.
func Example_holdDockLock() {
	ctx := context.Background()
	cluster, err := client.Open(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	lock, err := cluster.Lock(ctx, "lock/dock-3", 30*time.Second)
	if err != nil {
		log.Panic(err)
	}
	// lock.Context() ends if the lock may be lost.
	_, err = cluster.Put(lock.Context(), "dock/3", []byte("loading truck-7"), client.If(lock.Guard()))
	fmt.Println("while held:", err)
	if err := lock.Unlock(ctx); err != nil {
		log.Panic(err)
	}
	_, err = cluster.Put(ctx, "dock/3", []byte("stale"), client.If(lock.Guard()))
	fmt.Println("after the release:", err)
	// Output:
	// while held: <nil>
	// after the release: not applied: compare failed
}

// A truck lists its keys on its own leaf, and follows them from that log index.
func Example_followTruckPrefix() {
	ctx := context.Background()
	config, err := client.LoadConfig(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	config.Node = "leaf-1"
	cluster, err := client.New(config)
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	written, err := cluster.Put(ctx, "truck/1/stop/1", []byte("depot"))
	if err != nil {
		log.Panic(err)
	}
	stops := client.Prefix("truck/1/stop/")
	current, err := cluster.List(ctx, stops, client.Local(), client.MinIndex(written))
	if err != nil {
		log.Panic(err)
	}
	for _, stop := range current.KeyValues {
		fmt.Printf("have %s = %s\n", stop.Key, stop.Value)
	}

	// Meanwhile, the dispatcher changes the stops.
	if _, err := cluster.Txn(ctx, client.Txn{Then: []client.Op{
		client.OpPut("truck/1/stop/2", []byte("harbor")), client.OpDelete("truck/1/stop/1"),
	}}); err != nil {
		log.Panic(err)
	}

	for event, err := range cluster.Watch(ctx, stops, client.FromIndex(current.LogIndex+1)) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(event.Type, event.Key)
		if event.Type == client.EventDelete {
			break
		}
	}
	// Output:
	// have truck/1/stop/1 = depot
	// put truck/1/stop/2
	// delete truck/1/stop/1
}
