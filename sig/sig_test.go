package sig

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The edge cases of ZIP 215 are in internal/crypto/batch, which holds Verify, the batch
// and a second implementation to the same verdicts.
func TestOnlyTheSignersKeyAndDigestVerify(t *testing.T) {
	key, digest := KeyFromSeed([32]byte{1}), [32]byte{2}
	s := key.Sign(digest)
	if !Verify(key.Public(), digest, s) {
		t.Error("a good signature is refused")
	}
	if Verify(GenerateKey().Public(), digest, s) || Verify(key.Public(), [32]byte{3}, s) {
		t.Error("a signature is accepted for another key or digest")
	}
	if Verify(PublicKey{1}, digest, Signature{1}) {
		t.Error("the identity is accepted as a key")
	}
}

func TestKeysAndSignaturesSurviveJSON(t *testing.T) {
	type pair struct {
		Key       PublicKey
		Signature Signature
	}
	key := KeyFromSeed([32]byte{1})
	want := pair{key.Public(), key.Sign([32]byte{})}
	text, err := json.Marshal(want)
	var got pair
	if err = errors.Join(err, json.Unmarshal(text, &got)); err != nil || got != want {
		t.Errorf("%s reads back as %v, %v", text, got, err)
	}
	for _, wrong := range []string{"", "abcd", strings.Repeat("g", 64), strings.Repeat("a", 66)} {
		if _, err := ParsePublicKey(wrong); err == nil {
			t.Errorf("%q is accepted as a key", wrong)
		}
	}
}

func TestAKeyFileIsPrivateAndNeverReplaced(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "key"), GenerateKey()
	if err := WriteKeyFile(path, key); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the file is %v, %v; want mode 0600", info, err)
	}
	if err := WriteKeyFile(path, GenerateKey()); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second write gives %v", err)
	}
	if got, err := ReadKeyFile(path); err != nil || got.Seed() != key.Seed() {
		t.Errorf("the key does not read back: %v", err)
	}
}

func keyFile(key *PrivateKey) string { return fmt.Sprintf(keyFileFormat, key.Public(), key.Seed()) }

func TestAKeyFileSurvivesEditorsButNotDamage(t *testing.T) {
	key := KeyFromSeed([32]byte{0xab, 0xcd})
	text := keyFile(key)
	if got, err := ParseKeyFile([]byte("\ufeff" + strings.ReplaceAll(text, "\n", " \r\n"))); err != nil || got.Seed() != key.Seed() {
		t.Errorf("a file with a BOM and CRLF does not read back: %v", err)
	}
	for cause, damaged := range map[string]string{
		"does not start": key.Public().String(),
		"version":        strings.Replace(text, "v1", "v2", 1),
		"one seed line":  text[:len(text)-5],
		"does not give":  strings.Replace(text, "seed abcd0", "seed abcd1", 1),
	} {
		_, err := ParseKeyFile([]byte(damaged))
		if err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "abcd") {
			t.Errorf("got %v, want an error that says %q and keeps the seed secret", err, cause)
		}
	}
}

func FuzzKeyFile(f *testing.F) {
	f.Add(keyFile(KeyFromSeed([32]byte{1})))
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := ParseKeyFile([]byte(text)); err == nil && !strings.Contains(strings.ToLower(text), key.Public().String()) {
			t.Errorf("%q gives a key that it does not name", text)
		}
	})
}
