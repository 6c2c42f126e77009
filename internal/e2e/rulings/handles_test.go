package rulings

import (
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
)

func TestARuleThatIsRunAgainTakesAHandleForNoOtherKey(t *testing.T) {
	s := newInquest(t)
	thiefs := s.buyersKey
	added := s.do(&entry.AddContact{Holder: s.seller, Contact: entry.Contact{Key: thiefs.Public(), Roles: entry.AllRoles}}, s.sellersKey)
	s.do(&entry.RemoveContact{Holder: s.seller, Key: s.sellersKey.Public()}, thiefs)
	flags := []string{"--stolen", "key:holder:SELLER@" + added, "--void", added}
	s.rule(flags...)
	first := string(site.Must(os.ReadFile(s.ruling)))
	if !strings.Contains(first, thiefs.Public().String()) || strings.Contains(first, s.sellersKey.Public().String()) {
		t.Fatalf("the first ruling should name only the thief's key:\n%s", first)
	}
	wantSame := func(after string) {
		t.Helper()
		if ruling := string(site.Must(os.ReadFile(s.ruling))); ruling != first {
			t.Errorf("after %s the ruling is\n%s\nand was\n%s", after, ruling, first)
		}
	}
	out, status := s.Text(append([]string{"rule", "--dir", s.AuditDir, "--ruling", s.ruling}, flags...)...)
	if status != 1 || !strings.Contains(out, thiefs.Public().String()) {
		t.Errorf("want a refusal that offers the thief's key, got status %d:\n%s", status, out)
	}
	wantSame("the refusal")
	s.must("rule", "--dir", s.AuditDir, "--ruling", s.ruling, "--stolen", at(thiefs, added), "--void", added)
	wantSame("a run with the key's digits")
}
