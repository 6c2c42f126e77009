package sources

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

func TestMain(m *testing.M) { site.Main(m) }

func proxyTo(node string) *httputil.ReverseProxy {
	return httputil.NewSingleHostReverseProxy(must(url.Parse(node)))
}

func TestASuspectSourceCannotBorrowTheAuditorsKey(t *testing.T) {
	t.Parallel()
	s := site.FoundSmall(t)
	s.Person(s.Client())
	s.StopReplicas()
	var asked, leaked atomic.Bool
	relay := proxyTo(s.Mirrors[0].URL)
	relay.ModifyResponse = func(r *http.Response) error {
		if strings.HasPrefix(r.Request.URL.Path, archive.DocumentsPath) {
			body := must(io.ReadAll(r.Body))
			r.Body = io.NopCloser(bytes.NewReader(body))
			asked.Store(true)
			leaked.CompareAndSwap(false, bytes.Contains(body, []byte(site.PersonalData)))
		}
		return nil
	}
	suspect := s.Mock("127.0.0.1:0", relay.ServeHTTP)
	s.JSON(0, "audit", "--trust", s.Trust, "--dir", s.AuditDir, "--source", suspect, "--document-key", s.Keys.Trustees[0])
	if !asked.Load() || leaked.Load() {
		t.Errorf("asked for documents: %v; read personal data: %v", asked.Load(), leaked.Load())
	}
	if f := must(findings.Read(s.AuditDir)); f.Documents.Checked != 1 || f.DocumentsUnread+f.DocumentsMissing != 0 {
		t.Errorf("the mirrors themselves were not read: %+v", f.Documents)
	}
}

func TestMirrorsThatDoNotAnswerInTimeAreStillRead(t *testing.T) {
	t.Parallel()
	s := site.FoundSmall(t)
	s.Enrol(s.Client(), "ACME")
	s.StopReplicas()
	addresses := trust.Addresses{Cosigners: map[string]string{}}
	for _, m := range s.Founding.Current().Config.Mirrors.Members {
		proxy := proxyTo(m.URL)
		addresses.Cosigners[m.Name] = s.Mock("127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/status") {
				w.WriteHeader(http.StatusGatewayTimeout)
				return
			}
			proxy.ServeHTTP(w, r)
		})
	}
	client := cosign.NewClient(nil)
	defer client.Close()
	a := audit.Auditor{Setup: audit.Setup{Chain: s.Founding.WithAddresses(addresses), Client: client, Dir: t.TempDir()}}
	if f := must(a.Run(t.Context())).Findings; f.Refusal != nil || f.Changes != 1 {
		t.Errorf("%d changes; refusal: %v", f.Changes, f.Refusal)
	}
}

func TestMirrorsAndTheirBackupsHoldARecoverysVerdicts(t *testing.T) {
	t.Parallel()
	s := site.FoundSmall(t)
	c := s.Client()
	victim, key := s.Enrol(c, "VICTIM")
	thief, thiefKey := s.Enrol(c, "THIEF")
	s.Allocate(c, victim, key, "10.200.0.0/24")
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		must(in.Log(&entry.Transfer{From: victim, To: thief, Range: site.Block("10.200.0.0/24")}, site.Keys{thiefKey, s.Registrar()}))
	})
	s.Recover(0, "--source", s.Disk)
	cert := must(certificate.Parse(must(os.ReadFile(filepath.Join(s.AuditDir, recovery.CertificateFile)))))
	if len(cert.Quarantine) == 0 {
		t.Fatal("nothing was quarantined")
	}
	root, holders := cert.Quarantine.Root(), 0
	for _, m := range s.Mirrors {
		if archive.KeepsQuarantine(m.Dir, root) {
			holders++
		}
	}
	if quorum := s.Founding.Current().Config.Mirrors.Quorum; holders < quorum {
		t.Errorf("%d mirrors hold the verdicts, and %d cosigned", holders, quorum)
	}

	s.Serve()
	backup := filepath.Join(t.TempDir(), "backup")
	s.JSON(0, "backup", "--trust", s.Trust, "--key", s.Keys.Trustees[0], "--from", s.Replicas[0].URL, "--to", backup)
	if !archive.HasRoot(archive.QuarantinePath(backup), root) {
		t.Error("a backup from a URL lacks them")
	}
}
