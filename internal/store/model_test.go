package store_test

import (
	"testing"

	"go.uber.org/goleak"

	"github.com/delvane/peerlog/internal/store/indexstore"
	"github.com/delvane/peerlog/internal/store/storetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestSeededOperationsMatchModel(t *testing.T) {
	storetest.RunSeededOperations(t, 12, nil, indexstore.Open)
}
