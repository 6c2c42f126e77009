package upkeep

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/sig"
)

// certify writes a certificate for 127.0.0.1 that the test's programs trust, and
// returns a client that trusts it too.
func certify(t *testing.T) (certFile, keyFile string, client *http.Client) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	write := func(kind string, der []byte) string {
		path := filepath.Join(t.TempDir(), "tls.pem")
		if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	certFile = write("CERTIFICATE", server.Certificate().Raw)
	t.Setenv("SSL_CERT_FILE", certFile)
	return certFile, write("PRIVATE KEY", site.Must(x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey))), server.Client()
}

func TestUpkeepMovesMirrorsToHTTPS(t *testing.T) {
	certFile, keyFile, web := certify(t)
	secure := map[string]bool{}
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, Prepare: func(n *cluster.Node, cmd *exec.Cmd) {
		if secure[n.Name] {
			cmd.Args = append(cmd.Args, "--tls-cert", certFile, "--tls-key", keyFile)
		}
	}})
	member, roster := s.Client(), found.PresentRoster(s.Founding)
	restartWithTLS := func(mirror *cluster.Node) {
		s.Check(s.Stop(mirror))
		secure[mirror.Name] = true
		s.Check(s.Start(t.Context(), mirror))
		moved := "https://" + mirror.Address()
		roster = strings.Replace(roster, mirror.URL, moved, 1)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
			resp, err := web.Get(moved + "/healthz")
			if err == nil {
				s.Check(resp.Body.Close())
				return
			}
			if time.Now().After(deadline) {
				t.Fatal(err)
			}
		}
	}
	upkeep := func() {
		dir, replica := t.TempDir(), s.Replicas[0]
		s.Check(os.WriteFile(filepath.Join(dir, "roster"), []byte(roster), 0o600))
		args := []string{"operator", "upkeep", "--trust", s.Trust, "--dir", dir, "--roster", filepath.Join(dir, "roster"),
			"--key", s.Keys.Operator, "--replica", site.Must(sig.ReadKeyFile(replica.Key)).Public().String() + "@" + replica.Peer}
		for _, key := range s.Keys.Trustees[:3] {
			args = append(args, "--trustee-key", key)
		}
		s.JSON(0, args...)
	}

	restartWithTLS(s.Mirrors[0])
	s.Enrol(member, "ONE") // the other two are a quorum
	upkeep()
	restartWithTLS(s.Mirrors[1])
	s.Enrol(member, "TWO") // which now takes the mirror that moved first
	// With the last one moved too, the epoch that is fenced knows one mirror's URL.
	restartWithTLS(s.Mirrors[2])
	upkeep()
	s.Check(s.Stop(s.Mirrors[0]))
	s.Person(member) // with a document
}
