package node

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/direct/directtest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
)

func TestMirrorThatOthersWouldCallInPlainHTTPDoesNotStart(t *testing.T) {
	for _, c := range []struct {
		scheme  string
		flags   []string
		refused bool
	}{
		{"http", []string{"--listen", "0.0.0.0:x"}, true},
		{"http", []string{"--listen", "127.0.0.1:x"}, false},
		{"http", []string{"--listen", "0.0.0.0:x", "--tls-proxy", directtest.Host}, false},
		{"https", []string{"--listen", "0.0.0.0:x"}, false},
	} {
		founding, dir := trusttest.Founding(4, 3, 1), t.TempDir()
		self := &founding.Config.Mirrors.Members[0]
		self.URL = c.scheme + "://" + directtest.Host
		trustFile, keyFile, data := filepath.Join(dir, "trust"), filepath.Join(dir, "key"), filepath.Join(dir, "data")
		err := errors.Join(os.WriteFile(trustFile, trusttest.Found(t, founding).Marshal(), 0o600), sig.WriteKeyFile(keyFile, trusttest.Key(self.Name)))
		if err != nil {
			t.Fatal(err)
		}
		cmd := mirrorCommand()
		cmd.SetOut(t.Output())
		cmd.SetErr(io.Discard)
		cmd.SilenceUsage = true
		cmd.SetArgs(append(c.flags, "--trust", trustFile, "--key", keyFile, "--dir", data))
		// The port is no number, so a mirror that passes the check makes its directory, and stops there.
		err = cmd.ExecuteContext(t.Context())
		_, missing := os.Stat(data)
		if errors.Is(err, direct.ErrPlain) != c.refused || errors.Is(missing, fs.ErrNotExist) != c.refused {
			t.Errorf("at an %s URL, with %v: %v; its directory: %v", c.scheme, c.flags, err, missing)
		}
	}
}
