package units

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFormatDuration(t *testing.T) {
	for input, expected := range map[string]string{
		"0s": "0.0ms", "420us": "0.4ms", "9.96ms": "10ms", "999.6ms": "1.0s", "9.99s": "10s", "119s": "119s", "119m59s": "119m", "47h": "47h", "100h": "4d",
	} {
		duration, err := time.ParseDuration(input)
		require.NoError(t, err)
		require.Equal(t, expected, FormatDuration(duration))
	}
}

func TestFormatCountAndBytes(t *testing.T) {
	require.Equal(t, []string{"0", "999", "1,002,030"}, []string{FormatCount(0), FormatCount(999), FormatCount(1_002_030)})
	require.Equal(t, []string{"0 B", "1 MB", "1.25 GB"}, []string{FormatBytes(0), FormatBytes(999_900), FormatBytes(1.25e9)})
}
