package cli

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"testing"
)

func TestDrillCertificateIsItsOwnRootForItsHostsAlone(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "tls")
	if err := writeCertificate(dir, []string{"node0", "192.0.2.7"}); err != nil {
		t.Fatal(err)
	}
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem"))
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(pair.Leaf)
	for host, valid := range map[string]bool{"node0": true, "192.0.2.7": true, "node1": false} {
		if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); (err == nil) != valid {
			t.Errorf("%s: %v", host, err)
		}
	}
	if writeCertificate(dir, []string{"node0"}) == nil {
		t.Error("a second run replaced the key")
	}
}
