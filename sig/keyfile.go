package sig

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
)

// A key file is three lines. The public key lets a person see whose file it is,
// and lets a reader notice a damaged seed.
const (
	keyFileHeader = "cadastre-private-key"
	keyFileFormat = keyFileHeader + " v1\npublic %s\nseed %x\n"
	maxKeyFile    = 4096
)

// ReadKeyFile reads the key that WriteKeyFile saved at path.
func ReadKeyFile(path string) (*PrivateKey, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	defer func() { _ = f.Close() }()
	text, err := io.ReadAll(io.LimitReader(f, maxKeyFile))
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	key, err := ParseKeyFile(text)
	if err != nil {
		return nil, fmt.Errorf("read key file %s: %w", path, err)
	}
	return key, nil
}

// ParseKeyFile is ReadKeyFile for the text of a file. It never quotes that in an error, since it holds a secret.
func ParseKeyFile(text []byte) (*PrivateKey, error) {
	words := strings.Fields(strings.TrimPrefix(string(text), "\ufeff"))
	if len(words) < 2 || words[0] != keyFileHeader {
		return nil, fmt.Errorf("it does not start with %q: give a private key file, saved as UTF-8", keyFileHeader)
	}
	if words[1] != "v1" {
		return nil, errors.New("its version is not v1: use the release that wrote it")
	}
	var seed [32]byte
	var public PublicKey
	if len(words) != 6 || words[2] != "public" || words[4] != "seed" ||
		!decodeHex(public[:], words[3]) || !decodeHex(seed[:], words[5]) {
		return nil, errors.New("it needs one public line and one seed line, each of 64 hexadecimal digits: restore it from a backup")
	}
	key := KeyFromSeed(seed)
	if key.Public() != public {
		return nil, errors.New("its seed does not give its public key: restore it from a backup")
	}
	return key, nil
}

// WriteKeyFile saves key durably in a new file that only its owner can read.
// It never replaces a file, because a lost key cannot be made again; the error
// then matches fs.ErrExist.
func WriteKeyFile(path string, key *PrivateKey) error {
	return WriteKeyText(path, MarshalKeyFile(key))
}

// MarshalKeyFile returns the text that WriteKeyFile saves.
func MarshalKeyFile(key *PrivateKey) []byte {
	return fmt.Appendf(nil, keyFileFormat, key.Public(), key.Seed())
}

// WriteKeyText is WriteKeyFile for a key in another format.
func WriteKeyText(path string, text []byte) error {
	err := writeWhole(path, text)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("write key file %s: %w: a key is never replaced, so choose another name", path, os.ErrExist)
	}
	if err != nil {
		return fmt.Errorf("write key file %s: %w", path, err)
	}
	if err := durable.Reporting.SyncDir(filepath.Dir(path)); err != nil {
		return fmt.Errorf("write key file %s: %w", path, errors.Join(err, os.Remove(path)))
	}
	return nil
}

// writeWhole gives a new file its name only once it is written, so that a kill leaves no empty key.
func writeWhole(path string, text []byte) error {
	f, err := durable.CreatePrivate(filepath.Dir(path))
	if err != nil {
		return errors.Unwrap(err) // the temporary name would mean nothing to whoever chose path
	}
	defer os.Remove(f.Name())
	_, err = f.Write(text)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	err = os.Link(f.Name(), path)
	if err == nil || errors.Is(err, os.ErrExist) {
		return err
	}
	// A trustee's USB stick may have no links. There the name is taken first, and then replaced.
	taken, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(taken.Close(), os.Rename(f.Name(), path))
}
