package rpc_test

import (
	"testing"

	"github.com/delvane/peerlog/internal/race"
)

func TestMain(m *testing.M) {
	race.SerializeGoroutines()
	m.Run()
}
