package client

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// TokenPolicy is what an enrolment token grants. Its fields are:
//
//   - Role, which is leaf, follower or client, and optionally Site. A leaf comes with a client NAME-app;
//   - Read and Write, the prefixes, in which {name} stands for the name that the device chooses;
//   - Shared, those of the prefixes that other members may have too;
//   - UseCount and Lifetime.
type TokenPolicy = enrolment.Policy

// Token describes an enrolment token.
type Token struct {
	ID string `json:"id"`
	// Text is the argument of peerlog join, and includes the secret. Only [Client.CreateToken] sets it.
	Text       string    `json:"token,omitempty"`
	Role       Role      `json:"role"`
	Site       string    `json:"site,omitempty"`
	Read       Prefixes  `json:"read,omitempty"`
	Write      Prefixes  `json:"write,omitempty"`
	Shared     Prefixes  `json:"shared,omitempty"`
	UseCount   uint64    `json:"uses"`
	UsedCount  uint64    `json:"used"`
	ExpiryTime time.Time `json:"expires"`
	Creator    string    `json:"creator"`
}

func newToken(record enrolment.Record) Token {
	policy := record.Policy
	return Token{
		ID: enrolment.FormatID(record.Key), Role: policy.Role, Site: policy.Site,
		Read: policy.Read, Write: policy.Write, Shared: policy.Shared,
		UseCount: policy.UseCount, UsedCount: record.UsedCount, ExpiryTime: record.ExpiryTime.UTC(), Creator: record.Creator,
	}
}

// CreateToken makes a token with which devices add themselves. It needs the admin grant. The cluster gets only the
// token's public key, so a lost Text cannot be printed again.
func (c *Client) CreateToken(ctx context.Context, policy TokenPolicy) (Token, error) {
	list, err := c.ListMembers(ctx)
	if err != nil {
		return Token{}, &Error{outcome: ErrNotApplied, cause: getCause(err), detail: err}
	}
	secret := enrolment.Token{ClusterID: c.transport.GetConfiguredClusterID(), Role: policy.Role}
	secret.Seeds = slices.DeleteFunc(list.Members, func(member Member) bool { return !member.IsSeed() })
	rand.Read(secret.Secret[:])
	record := enrolment.Record{Key: secret.GetPrivateKey().Public(), Policy: policy}
	response, err := c.execute(ctx, &protocol.Request{Kind: protocol.KindCreateToken, Name: string(record.Append(nil))})
	if err != nil {
		return Token{}, err
	}
	if record, err = wire.Decode(response.Status, enrolment.ReadRecord); err != nil {
		return Token{}, convertError(errIncompleteResponse, true)
	}
	token := newToken(record)
	token.Text = secret.Encode()
	return token, nil
}

// ListTokens returns the tokens that a device can still use, the earliest expiry first. It needs the admin grant.
func (c *Client) ListTokens(ctx context.Context) ([]Token, error) {
	response, err := c.execute(ctx, &protocol.Request{Kind: protocol.KindListTokens})
	if err != nil {
		return nil, err
	}
	records, err := enrolment.DecodeRecords(response.Status)
	tokens := make([]Token, 0, len(records))
	for _, record := range records {
		tokens = append(tokens, newToken(record))
	}
	slices.SortStableFunc(tokens, func(a, b Token) int { return a.ExpiryTime.Compare(b.ExpiryTime) })
	return tokens, convertError(err, false)
}

// RevokeToken ends the token with tokenID. The members that have joined with it remain. It needs the admin grant.
func (c *Client) RevokeToken(ctx context.Context, tokenID string, id ...RequestID) error {
	_, err := c.execute(ctx, &protocol.Request{Kind: protocol.KindRevokeToken, ID: getRequestID(id), Name: tokenID})
	return err
}
