package upkeep

import (
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
)

func TestAnUpkeepKeepsTheDocumentsOfItsLastEntries(t *testing.T) {
	s := site.FoundOldKind(t)
	s.StopReplicas()
	only, key, details := s.Clone(s.Disk), sig.GenerateKey(), entry.NewDocument([]byte("person: A. Member"))
	signed := s.Forge(only, false, func(in *intruder.Intruder) {
		site.Must(in.Log(site.Enrolment("ACME", key, details.Hash(), true), site.Keys{key, s.Registrar()}, details))
	})
	witnessed := s.Show(only, signed, site.Span(0, len(s.Witnesses))...)
	r := rotateAgainst(s, witnessed.Tree, "--source", only)
	if r.record == nil || r.record.Head != witnessed.Tree {
		t.Fatalf("the upkeep: %s", r.output)
	}
	s.Check(os.RemoveAll(only))
	for _, n := range s.Cosigners() {
		site.Post(n.URL+"/epochs", r.record.Marshal())
	}
	s.Recover(0, "--source", s.Disk, "--source", r.dir)
	if f := site.Must(findings.Read(s.AuditDir)); f.DocumentsMissing > 0 {
		t.Fatal("the enrolment stands, and its document is in no source")
	}
}

// They are personal data, and no erasure reaches the upkeep's directory.
func TestAnUpkeepRemovesItsDocumentsOnceTheMirrorsHaveThem(t *testing.T) {
	s := site.FoundSmall(t)
	dir, replica, next := t.TempDir(), s.Replicas[0], sig.GenerateKey()
	s.Check(archive.Create(provenlog.TailDocumentsDir(dir)))
	s.Check(os.RemoveAll(s.NextLogKey()))
	s.Check(sig.WriteKeyFile(s.NextLogKey(), next))
	args := []string{"operator", "upkeep", "--trust", s.Trust, "--dir", dir, "--log-key", next.Public().String(),
		"--key", s.Keys.Operator, "--replica", site.Must(sig.ReadKeyFile(replica.Key)).Public().String() + "@" + replica.Peer}
	for _, trustee := range s.Keys.Trustees[:3] {
		args = append(args, "--trustee-key", trustee)
	}
	output, status := s.Text(args...)
	// On a loaded machine the nodes may be too slow to show the checkpoint.
	for try := 0; try < 5 && strings.Contains(output, "run this again to remove it"); try++ {
		output, status = s.Text(args...)
	}
	if status != 0 || archive.Exists(provenlog.TailDocumentsDir(dir)) {
		t.Fatalf("exit status %d, and the documents may still be there: %s", status, output)
	}
}
