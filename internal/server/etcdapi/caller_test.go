package etcdapi_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func newCertificate(t *testing.T, key crypto.Signer) tls.Certificate {
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	template.Subject.CommonName = "test"
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
}

func TestClientCertificates(t *testing.T) {
	serverKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(serverKey)
	require.NoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: newCertificate(t, serverKey).Certificate[0]})
	roots, path := x509.NewCertPool(), filepath.Join(t.TempDir(), "server.pem")
	require.True(t, roots.AppendCertsFromPEM(content))
	require.NoError(t, os.WriteFile(path, append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), 0o600))
	cluster := clustertest.Start(t, devcluster.Options{Voters: 1, ConfigureNode: func(_ *membership.Member, config *node.Config) {
		config.EtcdCertFile, config.EtcdKeyFile = path, path
	}})
	ctx, voter := newContext(t), cluster.Nodes[0]
	dialWithCertificates := func(certificates ...tls.Certificate) etcdClient {
		return dialWithCredentials(t, voter, credentials.NewTLS(&tls.Config{RootCAs: roots, Certificates: certificates}))
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)

	for name, refused := range map[string]etcdClient{
		"plaintext":      dial(t, voter),
		"no certificate": dialWithCertificates(),
		"ECDSA key":      dialWithCertificates(newCertificate(t, serverKey)),
		"not a member":   dialWithCertificates(newCertificate(t, privateKey)),
	} {
		_, err := refused.Status(ctx, &pb.StatusRequest{})
		require.Equal(t, codes.Unavailable, status.Code(err), "%s: %v", name, err)
	}

	admin, err := client.Open(cluster.GetClientConfigPath("A"))
	require.NoError(t, err)
	defer admin.Close()
	_, err = admin.ChangeMembers(ctx, client.MemberChange{Add: []client.Member{{
		Name: "billing", Key: client.PublicKey(publicKey), Role: client.RoleClient, Read: client.Prefixes{"billing/"}, Write: client.Prefixes{"billing/"},
	}}})
	require.NoError(t, err)
	member := dialWithCertificates(newCertificate(t, privateKey))
	require.NoError(t, member.put(ctx, "billing/1", 1))
	require.ErrorIs(t, member.put(ctx, "route/1", 1), rpctypes.ErrGRPCPermissionDenied)
	_, err = member.Range(ctx, &pb.RangeRequest{Key: []byte("route/1")})
	require.ErrorIs(t, err, rpctypes.ErrGRPCPermissionDenied)
	_, err = member.Compact(ctx, &pb.CompactionRequest{Revision: 2})
	require.ErrorIs(t, err, rpctypes.ErrGRPCPermissionDenied)
	web := &http.Client{Transport: &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{
		RootCAs: roots, Certificates: []tls.Certificate{newCertificate(t, privateKey)},
	}}}
	defer web.CloseIdleConnections()
	putURL := "https://" + voter.EtcdAddress + "/v3/kv/put"
	require.Contains(t, sendJSON(t, web, "POST", putURL, putBody), "200 OK")
	require.Contains(t, sendJSON(t, web, "POST", putURL, `{"key": "YQ=="}`), "403 Forbidden")
	api := apiClient{t: t, client: web, baseURL: "https://" + voter.EtcdAddress + "/v1/"}
	api.requirePost("^200", "append", `{"key": "billing/paid", "value": ""}`)
	api.requirePost("^403", "append", `{"key": "route/1", "value": ""}`)
	api.requirePost("^403", "claim", `{"queue_prefix": "route/", "claim_prefix": "billing/"}`)
	require.Regexp(t, "^403", sendJSON(t, web, "GET", api.baseURL+"events?match=*/1", ""))
	readMessage := api.openEvents("prefix=billing/&from_oldest=true&events_only=true", "")
	require.Contains(t, readEvent(readMessage)["data"], `"writer":"billing"`)
	w := member.openWatch(t, ctx)
	require.Equal(t, rpctypes.ErrGRPCPermissionDenied.Error(), w.create(&pb.WatchCreateRequest{Key: []byte("route/1")}).CancelReason)
	require.False(t, w.create(&pb.WatchCreateRequest{Key: []byte("billing/1")}).Canceled)

	_, err = admin.ChangeMembers(ctx, client.MemberChange{Remove: []string{"billing"}})
	require.NoError(t, err)
	require.Contains(t, readEvent(readMessage)["data"], "permission_denied")
	api.requirePost("^403", "append", `{"key": "billing/paid", "value": ""}`)
	_, err = w.Recv()
	require.Error(t, err, "removing the key ends its watch")
	_, err = member.Status(ctx, &pb.StatusRequest{})
	require.ErrorIs(t, err, rpctypes.ErrGRPCPermissionDenied)
	require.Contains(t, sendJSON(t, web, "POST", putURL, putBody), "403 Forbidden")
}
