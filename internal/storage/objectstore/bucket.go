package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// partBytes is the memory of an Upload. S3 allows 10,000 parts, which makes 1.3 TB.
	partBytes = 128 << 20
	// idleTimeout ends a request to a server that has stopped reading or writing a body.
	idleTimeout = 2 * time.Minute
)

// idleTimeoutConn fails once no read or write has begun for timeout.
type idleTimeoutConn struct {
	net.Conn
	timeout time.Duration
}

func (c idleTimeoutConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // it fails only on a closed connection
	return c.Conn.Read(buffer)
}

func (c idleTimeoutConn) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // also for the read that awaits the response
	return c.Conn.Write(buffer)
}

func newTransport(isSecure bool, timeout time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return idleTimeoutConn{Conn: conn, timeout: timeout}, nil
	}
	return transport, nil
}

type bucketStore struct {
	client         minio.Core
	bucket, prefix string
}

// openBucket has no default endpoint, and takes credentials from no file and no metadata service.
func openBucket(bucket, prefix string, getenv func(string) string, timeout time.Duration) (Store, error) {
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		if getenv(name) == "" {
			return nil, fmt.Errorf("an s3:// URL needs the environment variable %s", name)
		}
	}
	endpoint, err := url.Parse(getenv("AWS_ENDPOINT_URL"))
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected https://HOST or http://HOST:PORT",
			getenv("AWS_ENDPOINT_URL"))
	}
	transport, err := newTransport(endpoint.Scheme == "https", timeout)
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(
			getenv("AWS_ACCESS_KEY_ID"), getenv("AWS_SECRET_ACCESS_KEY"), getenv("AWS_SESSION_TOKEN")),
		Secure:    endpoint.Scheme == "https",
		Region:    getenv("AWS_REGION"),
		Transport: transport,
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: %w", err)
	}
	return &bucketStore{client: *client, bucket: bucket, prefix: prefix}, nil
}

func (b *bucketStore) getKey(name string) string { return path.Join(b.prefix, name) }

func (b *bucketStore) convertError(err error, operation, name string) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = fs.ErrExist
	}
	return &fs.PathError{Op: operation, Path: "s3://" + b.bucket + "/" + b.getKey(name), Err: err}
}

func (b *bucketStore) putObject(
	ctx context.Context, name string, content []byte, options minio.PutObjectOptions,
) error {
	options.SendContentMd5, options.DisableMultipart = true, true
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.getKey(name),
		bytes.NewReader(content), int64(len(content)), options)
	return b.convertError(err, "write", name)
}

func (b *bucketStore) Create(ctx context.Context, name string, content []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return b.putObject(ctx, name, content, options)
}

func (b *bucketStore) Replace(ctx context.Context, name string, content []byte) error {
	return b.putObject(ctx, name, content, minio.PutObjectOptions{})
}

func (b *bucketStore) Upload(ctx context.Context, name string, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	uploadErr := make(chan error, 1)
	go func() {
		options := minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true}
		_, err := b.client.Client.PutObject(ctx, b.bucket, b.getKey(name), reader, -1, options)
		err = b.convertError(err, "write", name)
		reader.CloseWithError(err)
		uploadErr <- err
	}()
	err := write(writer)
	if err == nil {
		writer.Close()
	} else {
		writer.CloseWithError(fs.ErrClosed) // the library would take an io.EOF within err for the end of the object
	}
	return cmp.Or(err, <-uploadErr)
}

func (b *bucketStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	object, _, _, err := b.client.GetObject(ctx, b.bucket, b.getKey(name), minio.GetObjectOptions{})
	return object, b.convertError(err, "read", name)
}

func (b *bucketStore) List(ctx context.Context, directory string) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: b.getKey(directory) + "/"}
	for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if object.Err != nil {
			return nil, b.convertError(object.Err, "list", directory)
		}
		names = append(names, strings.TrimPrefix(object.Key, options.Prefix))
	}
	return names, ctx.Err() // the iteration ends with no error if ctx does
}
