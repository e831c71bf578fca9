package transport

import (
	"fmt"
	"os"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
)

// FileCacheSuffix ends the default name of a client's cache.
const FileCacheSuffix = ".peers"

// FileCache is the path of a PeerCache that several processes may share.
type FileCache string

// NewClientCache returns the cache at path, or if that is empty, beside keyFile. A key may serve several clusters.
func NewClientCache(path, keyFile string, clusterID identity.ClusterID) FileCache {
	if path == "" {
		path = fmt.Sprintf("%s.%x%s", keyFile, clusterID[:4], FileCacheSuffix)
	}
	return FileCache(path)
}

// Load implements PeerCache.
func (c FileCache) Load() ([]byte, error) { return os.ReadFile(string(c)) }

// Save implements PeerCache.
func (c FileCache) Save(content []byte) error { return configfile.Replace(string(c), content, 0o600) }
