// Package objectstore keeps named objects in a directory or an S3 bucket. An object appears whole or not at all,
// and is durable once the call that writes it has returned.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"runtime"
	"strings"
)

// Store is safe for concurrent use, also by several processes. A name is a path with slashes.
type Store interface {
	// Create fails with fs.ErrExist if name exists.
	Create(ctx context.Context, name string, content []byte) error
	Replace(ctx context.Context, name string, content []byte) error
	// Upload is for an object of unknown size, whose name no other writer uses.
	Upload(ctx context.Context, name string, write func(io.Writer) error) error
	// Open fails with fs.ErrNotExist if name does not exist.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// List returns the sorted names in directory, without that part.
	List(ctx context.Context, directory string) ([]string, error)
}

// Open returns the store at file:///DIRECTORY or s3://BUCKET/PREFIX. It reads and writes nothing.
// getenv supplies the AWS_ variables of an S3 store.
func Open(rawURL string, getenv func(string) string) (Store, error) {
	location, err := url.Parse(rawURL)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the URL is malformed: %w", errors.Unwrap(err))
	case location.User != nil || strings.ContainsAny(rawURL, "?#"):
		return nil, errors.New("the URL must have no user, query or fragment")
	case location.Scheme == "s3" && location.Host != "":
		return openBucket(location.Host, strings.Trim(location.Path, "/"), getenv, idleTimeout)
	case location.Scheme == "file" && location.Host == "" && location.Path != "":
		path := location.Path
		if runtime.GOOS == "windows" {
			path = strings.TrimPrefix(path, "/")
		}
		return directoryStore{root: filepath.FromSlash(path)}, nil
	default:
		return nil, fmt.Errorf("the URL is %q, expected file:///DIRECTORY or s3://BUCKET/PREFIX", rawURL)
	}
}

// Read returns the content of the object name.
func Read(ctx context.Context, store Store, name string) ([]byte, error) {
	object, err := store.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
}
