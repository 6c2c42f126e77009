package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/trust"
)

func TestAHugeTrustFileIsRefusedUnread(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk.img")
	if err := os.WriteFile(path, nil, 0o600); err != nil || os.Truncate(path, 2*trust.MaxFileBytes) != nil {
		t.Fatal("making a sparse file: ", err)
	}
	if _, err := client.Open(path, client.Options{Dir: t.TempDir()}); err == nil || !strings.Contains(err.Error(), "reading the trust file") {
		t.Errorf("got %v", err)
	}
}
