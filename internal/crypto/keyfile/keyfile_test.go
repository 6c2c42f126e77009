package keyfile

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"meridian.example/cadastre/internal/base/codec"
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

func TestAPassphraseInUTF16LocksNoNewKeyAndStillOpensAnOldOne(t *testing.T) {
	dir := t.TempDir()
	wide, old, other := filepath.Join(dir, "passphrase"), filepath.Join(dir, "old"), filepath.Join(dir, "other")
	must(0, os.WriteFile(wide, []byte("\xff\xfex\x00\r\x00\n\x00"), 0o600))
	t.Setenv(PassphraseVariable, wide)
	if _, err := New(filepath.Join(dir, "new"), false); !errors.Is(err, codec.ErrUTF16) {
		t.Errorf("a new key: %v", err)
	}
	must(0, os.WriteFile(old, must(keytext.Lock(example, []byte("\xff\xfex\x00\r\x00"))), 0o600))
	if key, err := ReadSecret(old); err != nil || key.Public() != example.Public() {
		t.Errorf("a key that was locked under those bytes: %v", err)
	}
	must(0, os.WriteFile(other, must(keytext.Lock(example, []byte("x"))), 0o600))
	if _, err := ReadSecret(other); !errors.Is(err, codec.ErrUTF16) {
		t.Errorf("a key that was locked under that text: %v", err)
	}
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
