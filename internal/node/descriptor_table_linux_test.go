package node

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrowDescriptorTableRaisesItsSize(t *testing.T) {
	const count = 16_384
	limit, err := getDescriptorLimit()
	require.NoError(t, err)
	growDescriptorTable(count)
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	match := regexp.MustCompile(`FDSize:\s+(\d+)`).FindSubmatch(status)
	require.NotNil(t, match)
	size, err := strconv.ParseInt(string(match[1]), 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, size, min(count, limit))
}
