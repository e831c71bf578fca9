package identity

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCertificateCarriesTheKey(t *testing.T) {
	privateKey := GeneratePrivateKey()
	certificate, err := privateKey.NewCertificate()
	require.NoError(t, err)
	parsed, err := x509.ParseCertificate(certificate.Certificate[0])
	require.NoError(t, err)
	key, err := GetPeerKey(tls.ConnectionState{PeerCertificates: []*x509.Certificate{parsed}})
	require.NoError(t, err)
	require.Equal(t, privateKey.Public(), key)

	_, err = GetPeerKey(tls.ConnectionState{})
	require.ErrorContains(t, err, "0 certificates")
	_, err = GetPeerKey(tls.ConnectionState{PeerCertificates: []*x509.Certificate{{}}})
	require.ErrorContains(t, err, "expected an Ed25519 key")
}

func TestKeyFile(t *testing.T) {
	path, saved := filepath.Join(t.TempDir(), "node.key"), GeneratePrivateKey()
	require.NoError(t, saved.Save(path))
	require.ErrorIs(t, GeneratePrivateKey().Save(path), os.ErrExist)
	loaded, err := LoadPrivateKey(path)
	require.NoError(t, err)
	require.True(t, saved.Public().Verify([]byte("message"), loaded.Sign([]byte("message"))))

	require.NoError(t, os.Chmod(path, 0o644))
	_, err = LoadPrivateKey(path)
	require.ErrorContains(t, err, "mode 0644")
	require.NoError(t, os.Chmod(path, 0o640))
	_, err = LoadPrivateKey(path)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(path, []byte("not a key"), 0o600))
	_, err = LoadPrivateKey(path)
	require.ErrorContains(t, err, "no PEM block")
}

func TestParseKey(t *testing.T) {
	expected := GeneratePrivateKey().Public()
	key, err := ParseKey(expected.String())
	require.NoError(t, err)
	require.Equal(t, expected, key)
	_, err = ParseKey(expected.ShortString())
	require.ErrorContains(t, err, "8 characters, expected 64")
	_, err = ParseKey("x" + expected.String()[1:])
	require.ErrorContains(t, err, "not hexadecimal")
}

func FuzzParseKey(f *testing.F) {
	f.Add(strings.ToUpper(Key{0xab}.String()))
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := ParseKey(text); err == nil {
			require.Equal(t, strings.ToLower(text), key.String())
		}
	})
}
