package chaos

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"google.golang.org/grpc/credentials"

	"github.com/delvane/peerlog/internal/base/identity"
)

func loadCertificate(keyPath string) (tls.Certificate, error) {
	privateKey, err := identity.LoadPrivateKey(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return privateKey.NewCertificate()
}

// writeCertificate writes a self-signed certificate of the key in keyPath, for etcd_cert_file.
func writeCertificate(keyPath, certificatePath string) error {
	certificate, err := loadCertificate(keyPath)
	if err != nil {
		return err
	}
	return os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600)
}

// newEtcdCredentials authenticates with the key in keyPath, to a listener that must have serverKey.
func (r *Run) newEtcdCredentials(keyPath string, serverKey identity.Key) credentials.TransportCredentials {
	certificate, err := loadCertificate(keyPath)
	r.Must(err)
	return credentials.NewTLS(&tls.Config{
		Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true, // the key is pinned instead
		VerifyConnection: func(state tls.ConnectionState) error {
			if key, err := identity.GetPeerKey(state); err != nil || key != serverKey {
				return errors.Join(err, fmt.Errorf("the server's key is %s, expected %s", key, serverKey))
			}
			return nil
		},
	})
}
