package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeFlagTakesDays(t *testing.T) {
	var flag timeFlag
	for text, expected := range map[string]time.Duration{
		"7d": 168 * time.Hour, "1d12h30m": 36*time.Hour + 30*time.Minute, "0d": 0, "90m": 90 * time.Minute,
	} {
		require.NoError(t, flag.Set(text), text)
		require.Equal(t, timeFlag{age: expected, isAge: true}, flag, text)
	}
	for _, text := range []string{"d", "-7d", "1.5d", "7d-1h", "7d2", "7days", "99999999999d"} {
		require.ErrorContains(t, flag.Set(text), "expected a duration", text)
	}
}
