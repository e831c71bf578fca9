package nativeapi

import (
	"testing"

	"github.com/delvane/peerlog/internal/testkit/race"
)

func TestMain(m *testing.M) {
	race.SerializeGoroutines()
	m.Run()
}
