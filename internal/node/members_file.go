package node

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// MembersFile is the TOML form of a member list.
type MembersFile struct {
	Members []membership.Member `toml:"members"`
}

// LoadMembersFile reads a file of at least one member. A membership.MemberError of validate gets its line.
func LoadMembersFile(path string, validate func([]membership.Member) error) ([]membership.Member, error) {
	content, err := configfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return DecodeMembersFile(path, content, validate)
}

// DecodeMembersFile is LoadMembersFile for content that was already read from path.
func DecodeMembersFile(
	path string, content []byte, validate func([]membership.Member) error,
) ([]membership.Member, error) {
	if IsJSONMembersFile(content) {
		members, err := decodeMembersJSON(content, validate)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		return members, nil
	}
	var file MembersFile
	err := configfile.DecodeAndValidate(path, content, &file, nil, func() error {
		if len(file.Members) == 0 {
			return errors.New("the file has no [[members]] table")
		}
		err := validate(file.Members)
		if invalid, ok := errors.AsType[*membership.MemberError](err); ok {
			return &configfile.KeyError{Key: fmt.Sprintf("members.%d.%s", invalid.Index, invalid.Field), Err: err}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return file.Members, nil
}

// IsJSONMembersFile tells the output of `peerlog member list --json` from TOML, which cannot begin with a brace.
// Only the former can hold a prefix that is not UTF-8.
func IsJSONMembersFile(content []byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(content), []byte("{"))
}

func decodeMembersJSON(content []byte, validate func([]membership.Member) error) ([]membership.Member, error) {
	var file struct {
		Version   uint64              `json:"version"`
		Members   []membership.Member `json:"members"`
		IsPartial bool                `json:"is_partial"`
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&file); err != nil {
		return nil, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has more than one JSON document")
	}
	if file.IsPartial {
		return nil, errors.New(`"is_partial" is set, so the file may omit members; list them as an admin, from a voter`)
	}
	if len(file.Members) == 0 {
		return nil, errors.New(`"members" is empty`)
	}
	for index := range file.Members { // the cluster sets these fields
		file.Members[index].RaftID = 0
		file.Members[index].Learner = false
		file.Members[index].Demoted = false
	}
	return file.Members, validate(file.Members)
}

// ValidateNewMembers verifies members whose directories are to be written. They need no keys yet.
func ValidateNewMembers(members []membership.Member) error {
	for index, member := range members {
		if member.Role == membership.RoleRelay && len(member.Addresses) == 0 {
			return &configfile.KeyError{Key: fmt.Sprint("members.", index), Err: fmt.Errorf("relay %q needs addresses", member.Name)}
		}
	}
	return membership.ValidateMembers(addPlaceholderKeys(members))
}

// ValidateFoundingMembers is ValidateNewMembers for the whole list of a new cluster.
func ValidateFoundingMembers(members []membership.Member) error {
	if err := ValidateNewMembers(members); err != nil {
		return err
	}
	return ValidateRestoredMembers(members)
}

// ValidateRestoredMembers verifies that a list which a cluster has accepted can start a new one.
func ValidateRestoredMembers(members []membership.Member) error {
	for _, member := range members {
		if member.IsVacantSeat() {
			return fmt.Errorf("%s is a vacant seat, and the first start needs every voter", member.Name)
		}
	}
	if _, err := membership.NewList(addPlaceholderKeys(members)); err != nil {
		return err
	}
	if !slices.ContainsFunc(listSeeds(members), func(seed transport.Seed) bool { return len(seed.Addresses) > 0 }) {
		return errors.New("at least one relay or voter needs addresses")
	}
	return nil
}

func addPlaceholderKeys(members []membership.Member) []membership.Member {
	members = slices.Clone(members)
	for index := range members {
		if members[index].Key.IsZero() {
			rand.Read(members[index].Key[:])
		}
	}
	return members
}
