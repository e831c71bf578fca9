package kv

import (
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/creationindex"
)

// view is a readable state: the store itself, or the store under an overlay.
type view interface {
	Get(key []byte, query store.Query) (record.KeyValue, bool, error)
	Scan(start, end []byte, query store.Query, visit func(record.KeyValue) bool) error
	// CountKeys needs an atIndex other than 0.
	CountKeys(start, end []byte, atIndex uint64) (uint64, error)
	// FindByCreation reports false for a prefix that IndexByCreation has not loaded.
	FindByCreation(query creationindex.Query, atIndex uint64) (creationindex.Result, bool, error)
	IndexByCreation(prefix []byte, keyCount uint64)
}

// State is the applied state of a replica.
type State interface {
	view
	Position() store.Position
	Members() *membership.List
	ClusterVersion() version.Protocol
	FoundingIndex() uint64
	FindFloorBefore(logIndex uint64) (store.Floor, error)
}
