package incident

import (
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/crypto/keyfile"
)

func TestAPersonsNewKeyIsUnderThePassphraseAndIsNotUnlockedAgain(t *testing.T) {
	f, passphrase := recoverFlags{keyDir: t.TempDir()}, filepath.Join(t.TempDir(), "passphrase")
	if err := os.WriteFile(passphrase, []byte("open sesame\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv(keyfile.PassphraseVariable, passphrase)
	logKey, err := f.makeLogKey()
	if err != nil {
		t.Fatal(err)
	}
	made, err := f.newOperators()
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(keyfile.PassphraseVariable, passphrase+".gone")
	if _, err := keyfile.ReadSecret(filepath.Join(f.keyDir, "operator.key")); err == nil {
		t.Error("the operator's key is in the clear")
	}
	if _, err := keyfile.ReadSecret(logKey); err != nil {
		t.Errorf("the log key cannot sign unattended: %v", err)
	}
	if again, err := f.newOperators(); err != nil || again[0] != made[0] {
		t.Errorf("a later run gets %v: %v", again, err)
	}
}
