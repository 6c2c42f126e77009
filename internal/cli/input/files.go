// Package input reads what commands are given: files, keys, lists, and an answer at the terminal.
package input

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// MaxEvidence is room for a certificate with several million verdicts.
const MaxEvidence = 1 << 30

// ReadTrust reads and verifies a trust file.
func ReadTrust(path string) (*trust.Chain, error) {
	if path == "" {
		return nil, errors.New("name the registry's trust file with --trust")
	}
	return ReadText(path, trust.MaxFileBytes, trust.Parse)
}

// ReadSigningKeys reads key files.
func ReadSigningKeys(files []string) ([]*sig.PrivateKey, error) {
	return Each(files, keyfile.Read)
}

// ParsePublicKeys reads the values of a repeatable flag.
func ParsePublicKeys(flag string, texts []string) ([]sig.PublicKey, error) {
	keys, err := Each(texts, sig.ParsePublicKey)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flag, err)
	}
	return keys, nil
}

// ReadPublicKey reads a public key, or the name of a key file.
func ReadPublicKey(text string) (sig.PublicKey, error) {
	public, err := sig.ParsePublicKey(text)
	if err == nil {
		return public, nil
	}
	key, fileErr := keyfile.ReadPublic(text)
	if errors.Is(fileErr, fs.ErrNotExist) {
		return public, fmt.Errorf("%w, or name a key file", err)
	}
	return key, fileErr
}

// Each reads a list of arguments, and stops at the first that fails.
func Each[T any](texts []string, read func(string) (T, error)) ([]T, error) {
	var values []T
	for _, text := range texts {
		value, err := read(text)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

// ReadStatement reads an epoch record or a fence order, signed or not.
func ReadStatement(path string) (trust.Statement, error) {
	return ReadText(path, trust.MaxFileBytes, trust.ParseStatement)
}

// ReadText parses a text file, and names it in any error.
func ReadText[T any](path string, limit int, parse func([]byte) (T, error)) (value T, err error) {
	file, err := bounded.ReadFile(path, limit)
	if err != nil {
		return value, err
	}
	value, err = parse(file)
	return value, BlameFile(path, file, err)
}

// BlameFile names the file in err, if any.
func BlameFile(path string, file []byte, err error) error { return codec.BlameFile(path, file, err) }

// MergeStatements adds to s the signatures on the copies in paths.
func MergeStatements(s trust.Statement, paths []string) error {
	for _, path := range paths {
		other, err := ReadStatement(path)
		if err != nil {
			return err
		}
		if err := cmp.Or(trust.Merge(s, other), ceremony.MergeOrder(s, other)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func IsUnchanged(a, b fs.FileInfo) bool {
	return a != nil && b != nil && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}
