package sitting

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/sig"
)

func TestEveryToolShowsAForgeryThatARulingRevives(t *testing.T) {
	s := site.FoundSmall(t)
	holder, key := s.Enrol(s.Client(), "ALICE")
	s.StopReplicas()
	former := sig.GenerateKey()
	var removal, forged uint64
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.AddContact{Holder: holder, Contact: entry.Contact{Key: former.Public(), Roles: entry.AllRoles}}, site.Keys{key}))
		removal = site.Must(in.Log(&entry.RemoveContact{Holder: holder, Key: former.Public()}, site.Keys{key})).Index
		forged = in.AddMole(holder, sig.GenerateKey().Public(), site.Keys{former}).Index
	})
	says := func(want int, words string, args ...string) {
		t.Helper()
		if output, status := s.Text(args...); status != want || !strings.Contains(output, words) {
			t.Fatalf("%s: want status %d and %q, got %d:\n%s", args[0], want, words, status, output)
		}
	}
	ruling, entries := filepath.Join(t.TempDir(), "ruling.json"), fmt.Sprintf("take effect under it: entries %d", forged)
	s.JSON(findings.FoundStatus, "audit", "--trust", s.Trust, "--dir", s.AuditDir)
	says(0, entries, "explain", "--dir", s.AuditDir, "key:"+key.Public().String(), "--from", fmt.Sprint(removal), "--rule", "stolen", "--ruling", ruling)
	s.Refused(findings.RevivedForgeries, []string{entries}, "--ruling", ruling)
	says(0, "stands only under the ruling", "explain", "--dir", s.AuditDir, fmt.Sprint(forged))
	says(0, "1 proven forgery", "explain", "--dir", s.AuditDir, fmt.Sprint(forged), "--rule", "void", "--ruling", ruling)

	s.Recover(0, "--ruling", s.Instead(fmt.Sprintf(`{"void": [{"index": %d}], "revive": [%d]}`, removal, forged)))
	check := []string{"trustee", "check", filepath.Join(s.AuditDir, "record"), "--trust", s.Trust}
	says(findings.FoundStatus, entries, check...)
	says(0, "REVIVED", append(check, "--revive", fmt.Sprint(forged))...)
}
