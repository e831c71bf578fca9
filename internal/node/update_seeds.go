package node

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// seedSettings is what the files of nodes and clients share.
type seedSettings struct {
	ClusterID *identity.ClusterID `toml:"cluster_id,omitempty"`
	Seeds     []transport.Seed    `toml:"seeds"`
}

// UpdateSeeds replaces the seeds in the config file at path by the voters and relays of members.
// It changes nothing else in the file.
func UpdateSeeds(path string, clusterID identity.ClusterID, members []membership.Member) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if err == nil {
		content, err = replaceSeeds(content, clusterID, members)
	}
	if err != nil {
		return fmt.Errorf("update the seeds of %s: %w", path, err)
	}
	return configfile.Replace(path, content, info.Mode().Perm())
}

func replaceSeeds(content []byte, clusterID identity.ClusterID, members []membership.Member) ([]byte, error) {
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	var current seedSettings
	if err := toml.Unmarshal(content, &current); err != nil {
		return nil, err
	}
	if current.ClusterID == nil || *current.ClusterID != clusterID {
		return nil, fmt.Errorf("its cluster_id is not %s", clusterID)
	}
	tables, err := toml.Marshal(seedSettings{Seeds: mergeSeeds(current.Seeds, members)})
	if err != nil {
		return nil, err
	}
	rest, err := removeSeedTables(content)
	if err != nil {
		return nil, err
	}
	return slices.Concat(bytes.TrimRight(rest, "\r\n"), []byte("\n\n"), tables), nil
}

// mergeSeeds keeps what only the file knows: a follower or leaf as a seed, and the addresses of a member that has none.
func mergeSeeds(configured []transport.Seed, members []membership.Member) []transport.Seed {
	seeds := listSeeds(members)
	for _, seed := range configured {
		index := slices.IndexFunc(seeds, func(current transport.Seed) bool { return current.Key == seed.Key })
		isMember := slices.ContainsFunc(members, func(member membership.Member) bool {
			return member.Key == seed.Key && member.Role == seed.Role
		})
		if index < 0 && isMember {
			seeds = append(seeds, seed)
		} else if index >= 0 && len(seeds[index].Addresses) == 0 {
			seeds[index].Addresses = seed.Addresses
		}
	}
	return seeds
}

// removeSeedTables removes the lines of each [[seeds]] table, except for its comment lines.
func removeSeedTables(content []byte) ([]byte, error) {
	parser := unstable.Parser{KeepComments: true}
	parser.Reset(content)
	var kept []byte
	start, isKept := 0, true // of the lines of the previous expression
	isTopLevel, isInSeeds := true, false
	for parser.NextExpression() {
		expression := parser.Expression()
		first := expression
		if expression.Kind != unstable.Comment {
			key := expression.Key()
			key.Next()
			first = key.Node()
		}
		lineStart := bytes.LastIndexByte(content[:first.Raw.Offset], '\n') + 1
		if isKept {
			kept = append(kept, content[start:lineStart]...)
		}
		isSeeds := string(first.Data) == "seeds"
		switch expression.Kind {
		case unstable.Table, unstable.ArrayTable:
			isTopLevel, isInSeeds = false, isSeeds
		case unstable.KeyValue:
			if isTopLevel && isSeeds {
				return nil, errors.New("it has seeds as an inline array, expected [[seeds]] tables")
			}
		}
		start, isKept = lineStart, !isInSeeds || expression.Kind == unstable.Comment
	}
	if isKept {
		kept = append(kept, content[start:]...)
	}
	return kept, parser.Error()
}
