// Package enrolment defines how a device becomes a member, and how a member replaces its key.
//
// Promises:
//   - A token is an Ed25519 key pair. Only its public key reaches the cluster, so no log or backup has its secret.
//   - A request is signed by each key that it names, so the nodes that forward it can change nothing.
//   - A verdict is signed by a voter, so a relay cannot make a device discard a key.
//
// See journal/enrolment.md.
package enrolment

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// NamePlaceholder stands for the member's name in a prefix template.
	NamePlaceholder = "{name}"
	// ApplicationSuffix and the name of a leaf form the name of its application's client.
	ApplicationSuffix = membership.ApplicationSuffix

	// MaxLifetime bounds Policy.Lifetime.
	MaxLifetime = 366 * 24 * time.Hour
	// maxPolicyBytes bounds what one join adds to the member list.
	maxPolicyBytes = 4 << 10
)

// Policy is what a token grants.
//
//	role (1) | site | read | write | shared | use count | lifetime in ns
type Policy struct {
	// Role is leaf, follower or client. A leaf comes with a client that has the same grants.
	Role membership.Role
	Site string
	// Read and Write are prefix templates.
	Read, Write membership.Prefixes
	// Shared lists the templates of Read and Write whose prefixes other members may have too.
	Shared   membership.Prefixes
	UseCount uint64
	Lifetime time.Duration
}

// Validate reports the first field that is missing or wrong.
func (p *Policy) Validate() error {
	permittedRoles := []membership.Role{membership.RoleLeaf, membership.RoleFollower, membership.RoleClient}
	switch encodedBytes := len(p.Append(nil)); {
	case !slices.Contains(permittedRoles, p.Role):
		return fmt.Errorf("the role of a token is %s, expected leaf, follower or client", p.Role)
	case p.UseCount == 0 || p.UseCount > membership.MaxMembers:
		return fmt.Errorf("the token has %d uses, expected 1 to %d", p.UseCount, membership.MaxMembers)
	case p.Lifetime <= 0 || p.Lifetime > MaxLifetime:
		return fmt.Errorf("the token expires after %v, expected a positive duration of at most %v", p.Lifetime, MaxLifetime)
	case encodedBytes > maxPolicyBytes:
		return fmt.Errorf("the token's prefixes have %d encoded bytes, above the limit of %d", encodedBytes, maxPolicyBytes)
	case p.Role == membership.RoleLeaf && len(p.Read) == 0:
		return errors.New("the token of a leaf needs a read prefix")
	}
	templates := slices.Concat(p.Read, p.Write)
	for _, template := range p.Shared {
		if !slices.Contains(templates, template) {
			return fmt.Errorf("the shared prefix %q is not among the token's read and write prefixes", template)
		}
	}
	for _, template := range templates {
		if err := validateTemplate(template, slices.Contains(p.Shared, template)); err != nil {
			return err
		}
	}
	_, err := p.NewMembers("name", []identity.Key{{1}, {2}}[:GetKeyCount(p.Role)])
	return err
}

// validateTemplate ensures that two names never give overlapping prefixes, unless the template is shared.
func validateTemplate(template string, isShared bool) error {
	_, suffix, hasPlaceholder := strings.Cut(template, NamePlaceholder)
	switch {
	case strings.ContainsAny(strings.ReplaceAll(template, NamePlaceholder, ""), "{}"):
		return fmt.Errorf("the prefix %q has a brace outside %s, which is the only placeholder", template, NamePlaceholder)
	case !hasPlaceholder && !isShared:
		return fmt.Errorf("the prefix %q lacks %s, so every device would get it; declare it shared if that is intended",
			template, NamePlaceholder)
	case hasPlaceholder && (suffix == "" || suffix[0] == '{' || membership.ValidateName("a"+suffix[:1]) == nil):
		return fmt.Errorf("in the prefix %q, %s must be followed by a character that no name has, such as '/'; "+
			"otherwise the name 7 would get the keys of 70", template, NamePlaceholder)
	default:
		return nil
	}
}

// GetKeyCount returns the number of members that one join with a token of role adds.
func GetKeyCount(role membership.Role) int {
	if role == membership.RoleLeaf {
		return 2
	}
	return 1
}

// ListMembers returns the members of one join, without their keys and grants.
func ListMembers(role membership.Role, name string) ([]membership.Member, error) {
	members := []membership.Member{
		{Name: name, Role: role},
		{Name: name + ApplicationSuffix, Role: membership.RoleClient},
	}[:GetKeyCount(role)]
	for _, member := range members {
		if err := membership.ValidateName(member.Name); err != nil {
			return nil, fmt.Errorf("member %.80q: %w", member.Name, err)
		}
	}
	return members, nil
}

// NewMembers returns the validated members that a join as name adds. keys has one element for each.
func (p *Policy) NewMembers(name string, keys []identity.Key) ([]membership.Member, error) {
	members, err := ListMembers(p.Role, name)
	if err != nil {
		return nil, err
	}
	if len(keys) != len(members) {
		return nil, fmt.Errorf("the request has %d keys, expected %d for a %s", len(keys), len(members), p.Role)
	}
	for index := range members {
		member := &members[index]
		member.Key, member.Site = keys[index], p.Site
		member.Read, member.Write = expandTemplates(p.Read, name), expandTemplates(p.Write, name)
	}
	return members, membership.ValidateMembers(members)
}

func expandTemplates(templates membership.Prefixes, name string) (prefixes membership.Prefixes) {
	for _, template := range templates {
		prefixes = append(prefixes, strings.ReplaceAll(template, NamePlaceholder, name))
	}
	return prefixes
}

// ExclusivePrefix is a prefix that a device has chosen by its name, and that is not shared.
type ExclusivePrefix struct {
	Prefix string
	// fixedBytes is the length of the part before the name.
	fixedBytes int
}

// ListExclusivePrefixes returns the prefixes of a join as name that no other member may have.
func (p *Policy) ListExclusivePrefixes(name string) (prefixes []ExclusivePrefix) {
	for _, template := range slices.Concat(p.Read, p.Write) {
		if !slices.Contains(p.Shared, template) {
			prefixes = append(prefixes, ExclusivePrefix{
				Prefix:     strings.ReplaceAll(template, NamePlaceholder, name),
				fixedBytes: strings.Index(template, NamePlaceholder),
			})
		}
	}
	return prefixes
}

// ConflictsWith reports whether the device's choice of name makes p overlap other. A prefix that covers the template
// for every name, such as truck/ for truck/{name}/, is no conflict: the token's creator has chosen that overlap.
func (p ExclusivePrefix) ConflictsWith(other string) bool {
	return len(other) > p.fixedBytes && (strings.HasPrefix(p.Prefix, other) || strings.HasPrefix(other, p.Prefix))
}

// Append appends the encoding of p.
func (p *Policy) Append(buffer []byte) []byte {
	buffer = wire.AppendBytes(append(buffer, byte(p.Role)), p.Site)
	for _, prefixes := range []membership.Prefixes{p.Read, p.Write, p.Shared} {
		buffer = wire.AppendStrings(buffer, prefixes)
	}
	return wire.AppendInt(wire.AppendUint(buffer, p.UseCount), int64(p.Lifetime))
}

// ReadPolicy reads the output of Policy.Append without validating it.
func ReadPolicy(decoder *wire.Decoder) Policy {
	return Policy{
		Role:     membership.Role(decoder.ReadUint8()),
		Site:     decoder.ReadString(),
		Read:     decoder.ReadStrings(),
		Write:    decoder.ReadStrings(),
		Shared:   decoder.ReadStrings(),
		UseCount: decoder.ReadUint(),
		Lifetime: time.Duration(decoder.ReadInt()),
	}
}
