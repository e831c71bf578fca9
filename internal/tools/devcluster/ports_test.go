package devcluster

import (
	"net/netip"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConcurrentAllocatorsShareNoPort(t *testing.T) {
	results := make([][]string, 8)
	var allocations sync.WaitGroup
	for index := range results {
		allocator := &portAllocator{}
		t.Cleanup(allocator.release)
		allocations.Go(func() {
			var err error
			results[index], err = allocator.allocateAddresses(100)
			assert.NoError(t, err)
		})
	}
	allocations.Wait()
	isUsed := map[string]bool{}
	for _, addresses := range results {
		for _, address := range addresses {
			require.False(t, isUsed[address], "%s was allocated twice", address)
			require.Less(t, int(netip.MustParseAddrPort(address).Port()), getPortLimit())
			isUsed[address] = true
		}
	}
}
