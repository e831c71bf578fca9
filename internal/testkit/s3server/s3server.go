// Package s3server runs SeaweedFS on loopback, as a real S3 server for tests.
package s3server

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// Bucket exists on each server.
const Bucket = "records"

const (
	accessKey, secretKey = "test-access-key", "test-secret-key"
	region               = "us-east-1"
)

// Start returns the AWS_ variables of a new server. It skips the test unless weed is on PATH or
// PEERLOG_REQUIRE_S3 is set.
func Start(t *testing.T) map[string]string {
	executable, err := exec.LookPath("weed")
	if err != nil && os.Getenv("PEERLOG_REQUIRE_S3") == "" {
		t.Skip("SeaweedFS is not installed:", err)
	}
	require.NoError(t, err)
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, accessKey, secretKey)
	require.NoError(t, os.WriteFile(configPath, []byte(identities), 0o600))
	arguments := []string{
		"server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-dir=" + directory,
		"-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=0", "-s3", "-s3.config=" + configPath,
		"-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	services := []string{"s3", "master", "volume", "filer"}
	addresses, release, err := devcluster.ReserveAddresses(2 * len(services))
	require.NoError(t, err)
	t.Cleanup(release)
	for index, address := range addresses {
		_, port, _ := net.SplitHostPort(address)
		suffix := strings.Repeat(".grpc", index%2)
		arguments = append(arguments, fmt.Sprintf("-%s.port%s=%s", services[index/2], suffix, port))
	}
	server := exec.CommandContext(t.Context(), executable, arguments...)
	server.Dir, server.Env = directory, []string{"HOME=" + directory}
	var output strings.Builder
	server.Stdout, server.Stderr = &output, &output
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait() // the end of the test's context has killed it
		if t.Failed() {
			t.Log(output.String())
		}
	})
	createBucket(t, addresses[0])
	return map[string]string{
		"AWS_ENDPOINT_URL": "http://" + addresses[0], "AWS_REGION": region,
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "",
	}
}

// createBucket returns once the server stores objects.
func createBucket(t *testing.T, address string) {
	client, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1,
	})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_ = client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}) // an earlier attempt may have made it
		_, err := client.PutObject(t.Context(), Bucket, "ready", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		assert.NoError(attempt, err)
	}, 3*time.Minute, 200*time.Millisecond)
}
