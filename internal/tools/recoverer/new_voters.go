package recoverer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// NewVoters are the voters that a successor adds. Each has a subdirectory, which outlives one run of the command,
// because the voter must be started from it before the parent cluster retires.
type NewVoters struct {
	Members       []membership.Member
	directory     string
	generatedKeys map[identity.Key]identity.PrivateKey
}

// LoadNewVoters reads a members file. A voter without a key gets the one in its subdirectory, or else a new one.
func LoadNewVoters(path, directory string) (*NewVoters, error) {
	members, err := node.LoadMembersFile(path, node.ValidateNewMembers)
	if err != nil {
		return nil, err
	}
	voters := &NewVoters{Members: members, directory: directory, generatedKeys: map[identity.Key]identity.PrivateKey{}}
	for index := range members {
		member := &members[index]
		if member.Role != membership.RoleVoter || len(member.Addresses) == 0 {
			return nil, fmt.Errorf("%s: %s must be a voter with addresses", path, member.Name)
		}
		if !member.Key.IsZero() {
			continue
		}
		privateKey, err := identity.LoadPrivateKey(filepath.Join(directory, member.Name, node.KeyFileName))
		if errors.Is(err, fs.ErrNotExist) {
			privateKey = identity.GeneratePrivateKey()
			voters.generatedKeys[privateKey.Public()] = privateKey
		} else if err != nil {
			return nil, err
		}
		member.Key = privateKey.Public()
	}
	return voters, nil
}

// WriteDirectories writes each key and configuration file that does not exist yet.
func (v *NewVoters) WriteDirectories(configuredID identity.ClusterID, proposal *Proposal) error {
	for _, member := range v.Members {
		if err := disk.CreateDirectory(vfs.Default, filepath.Join(v.directory, member.Name)); err != nil {
			return err
		}
		if privateKey, isGenerated := v.generatedKeys[member.Key]; isGenerated {
			if err := privateKey.Save(filepath.Join(v.directory, member.Name, node.KeyFileName)); err != nil {
				return err
			}
		}
		configPath := node.GetConfigPath(v.directory, &member)
		if _, err := os.Stat(configPath); err == nil {
			continue
		}
		content, err := node.NewConfigEncoder(configuredID, proposal.members.Members()).Encode(member)
		if err != nil {
			return err
		}
		if err := configfile.WriteFile(configPath, content); err != nil {
			return err
		}
	}
	return nil
}
