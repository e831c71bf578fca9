package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"runtime"
	"slices"

	"github.com/delvane/peerlog/internal/base/configfile"
)

const (
	pemBlockType = "PRIVATE KEY"
	// formerKeysBlockType follows the private key in the file of a rotated one, and holds public keys.
	formerKeysBlockType = "PEERLOG FORMER KEYS"
	// rotationProofBlockType follows the former keys, and holds a RotationProof.
	rotationProofBlockType = "PEERLOG ROTATION PROOF"
)

// PrivateKey is an Ed25519 private key. Its file form is PKCS #8 in PEM.
type PrivateKey struct {
	signer        ed25519.PrivateKey
	formerKeys    []Key
	rotationProof RotationProof
}

// NewPrivateKey returns the key with the seed of signer.
func NewPrivateKey(signer ed25519.PrivateKey) PrivateKey {
	return PrivateKey{signer: ed25519.NewKeyFromSeed(signer.Seed())}
}

// GeneratePrivateKey returns a random key.
func GeneratePrivateKey() PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return PrivateKey{signer: ed25519.NewKeyFromSeed(seed)}
}

// Public returns the key that names the holder of k.
func (k PrivateKey) Public() Key { return Key(k.signer.Public().(ed25519.PublicKey)) }

// Sign signs message.
func (k PrivateKey) Sign(message []byte) []byte { return ed25519.Sign(k.signer, message) }

func (k PrivateKey) encode() ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(k.signer)
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	content := pem.EncodeToMemory(&pem.Block{Type: pemBlockType, Bytes: encoded})
	if len(k.formerKeys) == 0 {
		return content, nil
	}
	block := &pem.Block{Type: formerKeysBlockType}
	for _, key := range k.formerKeys {
		block.Bytes = append(block.Bytes, key[:]...)
	}
	proofBlock := &pem.Block{Type: rotationProofBlockType, Bytes: k.rotationProof}
	return slices.Concat(content, pem.EncodeToMemory(block), pem.EncodeToMemory(proofBlock)), nil
}

// decodeRotations reads the blocks that follow the private key.
func decodeRotations(content []byte) (formerKeys []Key, proof RotationProof) {
	block, content := pem.Decode(content)
	if block == nil || block.Type != formerKeysBlockType {
		return nil, nil
	}
	for rest := block.Bytes; len(rest) >= len(Key{}); rest = rest[len(Key{}):] {
		formerKeys = append(formerKeys, Key(rest))
	}
	if block, _ = pem.Decode(content); block != nil && block.Type == rotationProofBlockType {
		proof = block.Bytes
	}
	return formerKeys, proof
}

// Save writes k to a new file that only its owner can read. It never overwrites a file, or leaves a part of one.
func (k PrivateKey) Save(path string) error {
	content, err := k.encode()
	if err != nil {
		return err
	}
	return configfile.CreatePrivate(path, content, "")
}

// LoadPrivateKey reads a key file, which only its owner and its group may be able to read.
func LoadPrivateKey(path string) (PrivateKey, error) {
	content, err := configfile.ReadFile(path)
	if err != nil {
		return PrivateKey{}, fmt.Errorf("read key file: %w", err)
	}
	block, rest := pem.Decode(content)
	if block == nil || block.Type != pemBlockType {
		return PrivateKey{}, fmt.Errorf("key file %s has no PEM block of type %q", path, pemBlockType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return PrivateKey{}, fmt.Errorf("key file %s: %w", path, err)
	}
	signer, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return PrivateKey{}, fmt.Errorf("key file %s holds a %T, expected an Ed25519 key", path, parsed)
	}
	if err := checkPermissions(path); err != nil {
		return PrivateKey{}, err
	}
	formerKeys, proof := decodeRotations(rest)
	return PrivateKey{signer: signer, formerKeys: formerKeys, rotationProof: proof}, nil
}

// checkPermissions permits group read access, which mounted container secrets need.
func checkPermissions(path string) error {
	const forbiddenBits = 0o027
	info, err := os.Stat(path)
	if err == nil && info.Mode().Perm()&forbiddenBits != 0 && runtime.GOOS != "windows" { // Windows has ACLs instead
		return fmt.Errorf("key file %s has mode %04o, which gives other users access; run chmod 600 on it",
			path, info.Mode().Perm())
	}
	return err
}
