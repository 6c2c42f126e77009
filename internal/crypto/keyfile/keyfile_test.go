package keyfile

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"meridian.example/cadastre/internal/crypto/keyfile/keytext"
	"meridian.example/cadastre/sig"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var example = sig.KeyFromSeed([32]byte{1})

func everyForm(private, public any) [][]byte {
	return [][]byte{
		pem.EncodeToMemory(must(ssh.MarshalPrivateKey(private, ""))),
		pem.EncodeToMemory(must(ssh.MarshalPrivateKeyWithPassphrase(private, "", []byte("x")))),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))}),
		ssh.MarshalAuthorizedKey(must(ssh.NewPublicKey(public))),
	}
}

func TestEachFormGivesItsKeyAsPeopleSaveIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	for _, text := range everyForm(example.Signer(), example.Signer().Public()) {
		for _, saved := range [][]byte{text, bytes.TrimSpace(text), append([]byte("\ufeff"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...)} {
			must(0, os.WriteFile(path, saved, 0o600))
			if public, err := ReadPublic(path); err != nil || public != example.Public() {
				t.Errorf("%q gives %s, %v", saved, public, err)
			}
		}
	}
}

func TestAKeyOfAnotherKindIsRefusedByItsKind(t *testing.T) {
	other := must(ecdsa.GenerateKey(elliptic.P256(), nil))
	for _, text := range everyForm(other, other.Public()) {
		if _, err := keytext.Parse(text); err == nil || !strings.Contains(err.Error(), "only Ed25519") {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestAPassphrasesWordsOpenItsKeyHoweverTheirFileIsSaved(t *testing.T) {
	dir := t.TempDir()
	file, fresh, old := filepath.Join(dir, "passphrase"), filepath.Join(dir, "new"), filepath.Join(dir, "old")
	const wide = "\xff\xfex\x00\r\x00\n\x00"
	must(0, os.WriteFile(file, []byte(wide), 0o600))
	t.Setenv(PassphraseVariable, file)
	must(New(fresh, false))
	must(0, os.WriteFile(old, must(keytext.Lock(example, []byte("\xff\xfex\x00\r\x00"))), 0o600)) // as release 0.17.0 did
	if _, err := must(keytext.Parse(must(os.ReadFile(fresh)))).Unlock([]byte("x")); err != nil {
		t.Errorf("a new key is not locked under the words: %v", err)
	}
	for _, text := range []string{wide, "x\n"} {
		must(0, os.WriteFile(file, []byte(text), 0o600))
		if key, err := ReadSecret(old); err != nil || key.Public() != example.Public() {
			t.Errorf("%q does not open a key that was locked under the bytes of UTF-16: %v", text, err)
		}
	}
}

func FuzzReadTyped(f *testing.F) {
	f.Add([]byte("caf\xe9\tcrème"))
	f.Fuzz(func(t *testing.T, typed []byte) {
		line, err := readTyped(bytes.NewReader(slices.Concat(typed, []byte("\r"))))
		if !bytes.ContainsAny(typed, "\x03\x04\x15\x7f\b\r\n") && (err != nil || !bytes.Equal(line, typed)) {
			t.Errorf("%q is read as %q: %v", typed, line, err)
		}
	})
}

func FuzzParse(f *testing.F) {
	for _, text := range everyForm(example.Signer(), example.Signer().Public()) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if f, err := keytext.Parse(text); err == nil && f.Key != nil && !sig.Verify(f.Public, [32]byte{}, f.Key.Sign([32]byte{})) {
			t.Error("its key does not sign for its public key")
		}
	})
}
