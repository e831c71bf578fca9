package devcluster

import (
	"net/http"
	"path/filepath"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

// OpenNode returns a stopped node for an existing config file, such as that of a
// cluster that spans machines. options supplies Executable, Environment, and the
// counts of the followers and leaves that share this machine.
func OpenNode(member membership.Member, configPath string, options Options) (*Node, error) {
	config, err := node.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	return &Node{
		Member: member, ConfigPath: configPath, LogPath: filepath.Join(filepath.Dir(configPath), logFileName),
		DataDirectory: config.DataDirectory, MarkerPath: config.MarkerFile, IsRelayOnly: config.RelayOnly,
		HTTPAddress: config.HTTPAddress, EtcdAddress: config.EtcdAddress,
		cluster: &Cluster{options: options, httpClient: &http.Client{Transport: &http.Transport{}}},
	}, nil
}
