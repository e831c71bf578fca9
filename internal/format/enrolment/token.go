package enrolment

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// TokenPrefix starts the text of every token.
const TokenPrefix = "peerlog-token-1."

// Token is all that a device needs in order to join. Its text is TokenPrefix and, in base64url:
//
//	secret (32) | cluster ID (16) | role (1) | seeds, as members with no name and no grants | CRC-32C
type Token struct {
	Secret    [ed25519.SeedSize]byte
	ClusterID identity.ClusterID
	// Role only tells the device which files to write. The cluster uses the role of its own Record.
	Role  membership.Role
	Seeds []membership.Member
}

// GetPrivateKey returns the key that signs the token's requests.
func (t *Token) GetPrivateKey() identity.PrivateKey {
	return identity.NewPrivateKey(ed25519.NewKeyFromSeed(t.Secret[:]))
}

// Encode returns the text of t, which includes its secret.
func (t *Token) Encode() string {
	var seeds []membership.Member
	for _, seed := range t.Seeds {
		seeds = append(seeds, membership.Member{
			Key: seed.Key, Role: seed.Role, Addresses: seed.Addresses, FeedServer: seed.FeedServer,
		})
	}
	encoded := membership.AppendMembers(slices.Concat(t.Secret[:], t.ClusterID[:], []byte{byte(t.Role)}), seeds)
	return TokenPrefix + base64.RawURLEncoding.EncodeToString(wire.AppendChecksum(encoded, 0))
}

// ParseToken decodes the output of Token.Encode. Its errors never quote text.
func ParseToken(text string) (*Token, error) {
	text, hasPrefix := strings.CutPrefix(strings.TrimSpace(text), TokenPrefix)
	if !hasPrefix {
		return nil, fmt.Errorf("the token does not start with %q", TokenPrefix)
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	content, isIntact := wire.StripChecksum(encoded)
	if err != nil || !isIntact {
		return nil, errors.New("the token is truncated or has a wrong character")
	}
	token, decoder := &Token{}, wire.NewDecoder(content)
	decoder.ReadFixed(token.Secret[:])
	decoder.ReadFixed(token.ClusterID[:])
	token.Role = membership.Role(decoder.ReadUint8())
	token.Seeds = membership.ReadMembers(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode the token: %w", err)
	}
	return token, nil
}
