package devcluster

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// Manifest is the content of cluster.json. Scripts depend on its field names.
type Manifest struct {
	ClientConfig string `json:"client_config"`
	// SiteClientConfigs maps each site to a client whose delays are that site's.
	SiteClientConfigs map[string]string `json:"site_client_configs"`
	Nodes             []ManifestNode    `json:"nodes"`
}

// ManifestNode describes one node. A relay has an empty EtcdAddress.
type ManifestNode struct {
	Name          string          `json:"name"`
	Role          membership.Role `json:"role"`
	Site          string          `json:"site"`
	Key           identity.Key    `json:"key"`
	PID           int             `json:"pid"`
	Config        string          `json:"config"`
	DataDirectory string          `json:"data_dir"`
	EtcdAddress   string          `json:"etcd_address"`
	HTTPAddress   string          `json:"http_address"`
	Log           string          `json:"log"`
	IsRelayOnly   bool            `json:"relay_only"`
	IsFeedServer  bool            `json:"feed_server"`
	IsStandby     bool            `json:"standby_voter"`
}

// GetManifestPath returns the path of cluster.json.
func (c *Cluster) GetManifestPath() string { return filepath.Join(c.Directory, manifestFileName) }

// WriteManifest writes cluster.json with the current process IDs.
func (c *Cluster) WriteManifest() error {
	manifest := Manifest{ClientConfig: c.GetClientConfigPath(Sites[0]), SiteClientConfigs: map[string]string{}}
	for _, site := range Sites {
		manifest.SiteClientConfigs[site] = c.GetClientConfigPath(site)
	}
	for _, n := range c.Nodes {
		manifest.Nodes = append(manifest.Nodes, ManifestNode{
			Name: n.Name, Role: n.Role, Site: n.Site, Key: n.Key, PID: n.PID(), Config: n.ConfigPath, DataDirectory: n.DataDirectory,
			EtcdAddress: n.EtcdAddress, HTTPAddress: n.HTTPAddress, Log: n.LogPath, IsRelayOnly: n.IsRelayOnly,
			IsFeedServer: n.FeedServer, IsStandby: n.StandbyVoter,
		})
	}
	return writeJSON(c.GetManifestPath(), manifest)
}

// writeJSON renames the file into place, so a script that polls never reads part of it.
func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(content, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// updateFile edits a TOML file atomically, and leaves its relative paths relative.
func updateFile[T any](path string, update func(*T)) error {
	var value T
	if err := configfile.Load(path, &value); err != nil {
		return err
	}
	update(&value)
	if err := configfile.Save(path+".tmp", value); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
