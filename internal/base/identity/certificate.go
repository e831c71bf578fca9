package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"time"
)

// NewCertificate returns a self-signed certificate that only carries k's
// public key. Peers pin the key and ignore every other field, dates included,
// so a wrong clock cannot lock a node out.
func (k PrivateKey) NewCertificate() (tls.Certificate, error) { return k.NewCertificateWithProof(nil) }

// NewCertificateWithProof is NewCertificate with proof, which may be empty, as the subject key identifier.
// Every release parses that field, and an earlier one ignores it.
func (k PrivateKey) NewCertificateWithProof(proof RotationProof) (tls.Certificate, error) {
	if k.signer == nil {
		return tls.Certificate{}, errors.New("private key is missing")
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		SubjectKeyId: proof,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, k.signer.Public(), k.signer)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: k.signer}, nil
}

// GetPeerKey returns the key in the peer's certificate. The peer has proven
// that it holds the private key only once the handshake is complete.
func GetPeerKey(state tls.ConnectionState) (Key, error) {
	if count := len(state.PeerCertificates); count != 1 {
		return Key{}, fmt.Errorf("peer sent %d certificates, expected 1", count)
	}
	public, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return Key{}, fmt.Errorf("peer certificate holds a %T, expected an Ed25519 key", state.PeerCertificates[0].PublicKey)
	}
	return Key(public), nil
}

// ListPeerFormerKeys returns the keys that the peer's key has replaced, as far as its certificate proves that.
func ListPeerFormerKeys(state tls.ConnectionState) ([]Key, error) {
	key, err := GetPeerKey(state)
	if err != nil {
		return nil, err
	}
	return RotationProof(state.PeerCertificates[0].SubjectKeyId).Verify(key)
}
