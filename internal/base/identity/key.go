// Package identity defines the keys that name nodes and clients, and the
// random identifiers of a cluster and of one process start.
package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"fmt"
)

// Key is an Ed25519 public key. Its text form is 64 hexadecimal digits.
type Key [ed25519.PublicKeySize]byte

// ParseKey parses the text form of a key.
func ParseKey(text string) (Key, error) {
	var key Key
	err := key.UnmarshalText([]byte(text))
	return key, err
}

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// ShortString returns the first 8 digits, for logs and tables.
func (k Key) ShortString() string { return hex.EncodeToString(k[:4]) }

// IsZero reports whether k is the zero value, which names no one.
func (k Key) IsZero() bool { return k == Key{} }

// Compare orders keys bytewise.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

// Verify reports whether signature is k's signature of message.
func (k Key) Verify(message, signature []byte) bool {
	return ed25519.Verify(k[:], message, signature)
}

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error { return decodeHex("public key", k[:], text) }

// ClusterID names one history. Restoring a backup creates a new one.
type ClusterID [16]byte

// NewClusterID returns a random cluster ID.
func NewClusterID() (id ClusterID) {
	rand.Read(id[:])
	return id
}

func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ClusterID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ClusterID) UnmarshalText(text []byte) error { return decodeHex("cluster ID", id[:], text) }

// BootID names one start of one process. It is random because a stored
// counter would go back with an old disk.
type BootID [16]byte

// NewBootID returns a random boot ID.
func NewBootID() (id BootID) {
	rand.Read(id[:])
	return id
}

func (id BootID) String() string { return hex.EncodeToString(id[:]) }

func decodeHex(name string, destination, text []byte) error {
	if expected := hex.EncodedLen(len(destination)); len(text) != expected {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", name, len(text), expected)
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s %q is not hexadecimal: %w", name, text, err)
	}
	return nil
}
