package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/enrolclient"
	"github.com/delvane/peerlog/internal/network/transport"
)

// KeyRotator replaces the key of one member on the member's own machine. See journal/enrolment.md.
type KeyRotator struct {
	config Config // of a client, only the fields that a node has too
	// cachePath is the member's peer cache, whose voters may be newer than the seeds.
	cachePath string
	network   transport.Network
}

// NewNodeKeyRotator returns the rotator of a node, which may be running.
func NewNodeKeyRotator(config Config) *KeyRotator {
	return &KeyRotator{config: config, cachePath: config.GetPeerCachePath(), network: config.getNetwork()}
}

// NewClientKeyRotator returns the rotator of a client.
func NewClientKeyRotator(clientConfig client.Config) *KeyRotator {
	config, cachePath := ConvertClientConfig(clientConfig)
	return &KeyRotator{config: config, cachePath: cachePath, network: config.getNetwork()}
}

// RotateKey starts a rotation, or continues an unfinished one, and returns the new key.
func (r *KeyRotator) RotateKey(ctx context.Context) (identity.Key, error) {
	if err := enrolment.CheckRotatable(r.config.Role); err != nil {
		return identity.Key{}, err
	}
	rotation, err := identity.BeginKeyRotation(r.config.KeyFile)
	if err != nil {
		return identity.Key{}, err
	}
	return rotation.Next.Public(), r.finishRotation(ctx, rotation)
}

// finishRotation keeps the next key after a refusal, because an earlier request with it may still be applied.
func (r *KeyRotator) finishRotation(ctx context.Context, rotation *identity.KeyRotation) error {
	cluster := enrolclient.Client{Network: r.network, Seeds: r.config.ListKnownSeeds(r.cachePath, rotation.Current)}
	if err := cluster.RotateKey(ctx, rotation.Current, rotation.Next); err != nil {
		return err
	}
	if err := rotation.Commit(); err != nil {
		return fmt.Errorf("the cluster has the new key, but the key file does not; repeat the command: %w", err)
	}
	return nil
}

// UpdateApplicationConfigs gives the leaf's key to each client.toml that names one of its former keys and is in a
// sibling directory of the leaf's key file. It returns the files that it has changed.
func (r *KeyRotator) UpdateApplicationConfigs() (updatedPaths []string, err error) {
	if r.config.Role != membership.RoleLeaf {
		return nil, nil
	}
	privateKey, err := identity.LoadPrivateKey(r.config.KeyFile)
	if err != nil || len(privateKey.GetFormerKeys()) == 0 {
		return nil, err
	}
	parent := filepath.Dir(filepath.Dir(r.config.KeyFile))
	entries, err := os.ReadDir(parent)
	for _, entry := range entries {
		path := filepath.Join(parent, entry.Name(), ClientConfigName)
		isUpdated, updateErr := replaceFormerKeys(path, privateKey)
		if err = errors.Join(err, updateErr); isUpdated {
			updatedPaths = append(updatedPaths, path)
		}
	}
	return updatedPaths, err
}

// replaceFormerKeys skips a path that is no readable regular file, because it is not known to concern privateKey.
func replaceFormerKeys(path string, privateKey identity.PrivateKey) (isUpdated bool, err error) {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return false, nil
	}
	content, _ := configfile.ReadFile(path)
	updated := content
	for _, former := range privateKey.GetFormerKeys() {
		updated = bytes.ReplaceAll(updated, []byte(former.String()), []byte(privateKey.Public().String()))
	}
	if bytes.Equal(updated, content) {
		return false, nil
	}
	err = configfile.Replace(path, updated, info.Mode().Perm())
	return err == nil, err
}

// isRotated reports whether the key file holds a successor of current.
func (r *KeyRotator) isRotated(current identity.Key) bool {
	stored, err := identity.LoadPrivateKey(r.config.KeyFile)
	return err == nil && slices.Contains(stored.GetFormerKeys(), current)
}

// resumeRotation finishes a rotation of current whose verdict was lost, if there is one.
func (r *KeyRotator) resumeRotation(ctx context.Context, current identity.Key) error {
	rotation, err := identity.FindKeyRotation(r.config.KeyFile)
	if rotation == nil || rotation.Current.Public() != current {
		return err
	}
	return r.finishRotation(ctx, rotation)
}

// keyRotatedError ends a process that must start again with the new content of its key file.
type keyRotatedError struct {
	advertiseAddresses []string // which SIGHUP may have changed
}

func (keyRotatedError) Error() string { return "the key was rotated" }

func (i *instance) newKeyRotator() *KeyRotator {
	rotator := NewNodeKeyRotator(i.config)
	rotator.network = i.getNetwork()
	return rotator
}

func (i *instance) restartWithRotatedKey() error {
	i.isKeyReplaced = true
	i.logger.Info("restarting with the rotated key")
	if _, err := i.newKeyRotator().UpdateApplicationConfigs(); err != nil {
		i.logger.Warn("an application's config file still has the former key of this leaf", "error", err)
	}
	return keyRotatedError{advertiseAddresses: i.config.AdvertiseAddresses}
}

// runWithCurrentKey repeats runProcess after each rotation.
func runWithCurrentKey(ctx context.Context, config Config, options Options) error {
	for {
		err := runProcess(ctx, config, options)
		rotated, isRotated := errors.AsType[keyRotatedError](err)
		if !isRotated {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		config.AdvertiseAddresses = rotated.advertiseAddresses
	}
}
