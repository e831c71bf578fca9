package pebblestore_test

import (
	"testing"

	"github.com/delvane/peerlog/experiments/pebblestore"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

func TestBothEnginesMatchTheModelAndEachOther(t *testing.T) {
	storetest.RunSeededOperations(t, 8, pebblestore.Open, indexstore.Open)
}
