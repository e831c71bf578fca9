package nativeapi

import (
	"runtime"
	"testing"

	"github.com/delvane/peerlog/internal/race"
)

// Go 1.26's race detector crashes when goroutines of one synctest bubble receive from expired timers in parallel.
func TestMain(m *testing.M) {
	if race.IsEnabled {
		runtime.GOMAXPROCS(1)
	}
	m.Run()
}
