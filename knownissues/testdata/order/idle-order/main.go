// Command idle-order writes once with an Order and once without, and again after each line of standard input.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"

	"github.com/delvane/peerlog/client"
)

func main() {
	cluster, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	ctx, order := context.Background(), cluster.NewOrder()
	for input := bufio.NewScanner(os.Stdin); ; {
		unorderedResult := make(chan error)
		go func() {
			_, err := cluster.Append(ctx, "unordered", nil)
			unorderedResult <- err
		}()
		_, err := cluster.Append(ctx, "ordered", nil, client.InOrder(order))
		fmt.Printf("ordered: %v; unordered: %v\n", err, <-unorderedResult)
		if !input.Scan() {
			return
		}
	}
}
