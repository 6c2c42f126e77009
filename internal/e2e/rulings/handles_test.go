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
	out, status := s.Text(append([]string{"rule", "--dir", s.AuditDir, "--ruling", s.ruling}, flags...)...)
	if status != 1 || !strings.Contains(out, thiefs.Public().String()) {
		t.Errorf("want a refusal that offers the thief's key, got status %d:\n%s", status, out)
	}
	if ruling := string(site.Must(os.ReadFile(s.ruling))); strings.Contains(ruling, s.sellersKey.Public().String()) {
		t.Errorf("the holder's true key is ruled stolen:\n%s", ruling)
	}
}
