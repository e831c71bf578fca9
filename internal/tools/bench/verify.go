package bench

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
)

const partitionConcurrency = 8

func forEachPartition(ctx context.Context, count int, visit func(ctx context.Context, number int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionConcurrency)
	for number := 1; number <= count; number++ {
		group.Go(func() error { return visit(ctx, number) })
	}
	return group.Wait()
}

// Verify reads this run's keys within prefixes from the node that reader is
// connected to, and compares them with the acknowledged writes. It returns the
// number of keys read; UpdateViolations reports the differences.
func (g *Generator) Verify(ctx context.Context, nodeName string, reader *client.Client, prefixes client.Prefixes) (keyCount int, err error) {
	var mutex sync.Mutex // guards the checker and keyCount
	err = forEachPartition(ctx, PartitionCount, func(ctx context.Context, partition int) error {
		prefix := g.workload.getPartitionPrefix(partition)
		if !prefixes.ContainsKey([]byte(prefix)) {
			return nil
		}
		found := map[uint64]version{}
		for keyValue, err := range reader.Scan(ctx, client.Prefix(prefix), client.Local(), client.MinIndex(g.recorder.highestIndex)) {
			if err != nil {
				return fmt.Errorf("verify %s: %w", nodeName, err)
			}
			keyNumber, err := strconv.ParseUint(strings.TrimPrefix(keyValue.Key, prefix), 10, 32)
			sequence, isIntact := g.workload.parseValue(keyValue.Value)
			if err != nil || !isIntact || keyNumber >= uint64(g.options.KeyCount) {
				g.recorder.addFault("%s has an unexpected key or a damaged value at %q", nodeName, keyValue.Key)
			}
			found[keyNumber] = version{keyValue.ModIndex, sequence}
		}
		mutex.Lock()
		defer mutex.Unlock()
		keyCount += len(found)
		for keyNumber := partition - 1; keyNumber < g.options.KeyCount; keyNumber += PartitionCount {
			g.checker.checkVersion(nodeName, uint32(keyNumber), found[uint64(keyNumber)])
		}
		return nil
	})
	g.recorder.drainInto(g.checker)
	return keyCount, err
}
