package rulings

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

// An inquest is a registry in which a seller disputes its sales.
type inquest struct {
	*site.Site
	seller, buyer         entry.HolderID
	sellersKey, buyersKey *sig.PrivateKey
	ruling                string
	sales                 int
}

func newInquest(t *testing.T) *inquest {
	s := &inquest{Site: site.FoundSmall(t), ruling: filepath.Join(t.TempDir(), "ruling.json")}
	c := s.Client()
	s.do(&entry.AddNumbers{Range: site.Block("100.64.0.0/10")}, s.Registrar())
	s.seller, s.sellersKey = s.Enrol(c, "SELLER")
	s.buyer, s.buyersKey = s.Enrol(c, "BUYER")
	s.Allocate(c, s.seller, s.sellersKey, "100.64.0.0/16")
	return s
}

func (s *inquest) do(op entry.Op, keys ...*sig.PrivateKey) (index string) {
	return fmt.Sprint(site.Must(s.Client().Do(s.Context(), op, keys)).Index)
}

func (s *inquest) sell(keys ...*sig.PrivateKey) (index string) {
	s.sales++
	sale := &entry.Transfer{From: s.seller, To: s.buyer, Range: site.Block(fmt.Sprintf("100.64.%d.0/24", s.sales))}
	return s.do(sale, append(keys, s.buyersKey, s.Registrar())...)
}

func (s *inquest) must(args ...string) string {
	s.Helper()
	out, status := s.Text(args...)
	if status != 0 {
		s.Fatalf("%v exits %d:\n%s", args, status, out)
	}
	return out
}

// accept writes a dispute, and returns the flag that accepts it.
func (s *inquest) accept(holder string, key *sig.PrivateKey, claims ...string) string {
	keyFile, file := filepath.Join(s.TempDir(), "key"), filepath.Join(s.TempDir(), "dispute")
	s.Check(sig.WriteKeyFile(keyFile, key))
	s.must(append([]string{"dispute", holder, "--trust", s.Trust, "--key", keyFile, "--out", file}, claims...)...)
	return "--accept=" + file
}

func (s *inquest) rule(flags ...string) {
	s.Helper()
	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	s.must(append([]string{"rule", "--dir", s.AuditDir, "--ruling", s.ruling}, flags...)...)
}

func (s *inquest) wantStanding(index string, want bool) {
	s.Helper()
	if out := s.must("explain", "--dir", s.AuditDir, index); (strings.Contains(out, " STANDS: ") || strings.Contains(out, ", applied: ")) != want {
		s.Errorf("entry %s should stand: %v\n%s", index, want, out)
	}
}

func at(key *sig.PrivateKey, index string) string { return fmt.Sprint(key.Public(), "@", index) }

func TestADisputeUndoesWhatItsOwnConfirmationBringsBack(t *testing.T) {
	s, second := newInquest(t), sig.GenerateKey()
	first := s.sell(s.sellersKey)
	added := s.do(&entry.AddContact{Holder: s.seller, Contact: entry.Contact{Key: second.Public(), Roles: entry.AllRoles}}, s.sellersKey)
	sale := s.sell(second)
	s.rule("--stolen", at(s.sellersKey, first))
	s.rule(s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, first), "--stolen", at(second, sale), "--mine", added))
	s.wantStanding(sale, false)
	if out := s.must("explain", "--dir", s.AuditDir, "holder:SELLER"); !strings.Contains(out, "and 0 contacts") {
		t.Errorf("a stolen key is said to stand:\n%s", out)
	}
}

func TestAHoldersDisputeOutweighsItsConfirmation(t *testing.T) {
	s := newInquest(t)
	sale := s.sell(s.sellersKey)
	for _, byName := range [][]string{nil, {"--not-mine", sale}} {
		s.rule(s.accept("SELLER", s.sellersKey, "--mine", sale), s.accept("SELLER", s.sellersKey, append(byName, "--stolen", at(s.sellersKey, sale))...))
		s.wantStanding(sale, false)
		s.Check(os.Remove(s.ruling))
	}
}

func TestTheTrusteesExceptionOutweighsEveryDispute(t *testing.T) {
	s := newInquest(t)
	sale := s.sell(s.sellersKey)
	disowned, confirmed := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, sale), "--not-mine", sale), s.accept("BUYER", s.buyersKey, "--mine", sale)
	for range 2 {
		s.rule(disowned, confirmed, "--except", at(s.sellersKey, sale))
		s.wantStanding(sale, true)
	}
}

func TestADisownedOrderFallsThoughItNeedsNoStolenKey(t *testing.T) {
	s := newInquest(t)
	sale := s.sell(append(s.Trustees(), s.sellersKey)...)
	s.rule(s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, sale), "--not-mine", sale))
	s.wantStanding(sale, false)
}

func TestAKeyThatTheTrusteesGaveDisputesAfterItsContactChanges(t *testing.T) {
	s, given := newInquest(t), sig.GenerateKey()
	sale := s.sell(s.sellersKey)
	s.do(&entry.AddContact{Holder: s.seller, Contact: entry.Contact{Key: given.Public(), Roles: entry.AllRoles}}, s.Trustees()...)
	s.do(&entry.AddContact{Holder: s.seller, Contact: entry.Contact{Key: given.Public(), Roles: entry.RoleManage}}, given)
	s.rule(s.accept("SELLER", given, "--stolen", at(s.sellersKey, sale)))
	s.wantStanding(sale, false)
}

func TestAnEarlierDateForATheftKeepsItsCertifiedExceptions(t *testing.T) {
	s := newInquest(t)
	missed, seen, genuine := s.sell(s.sellersKey), s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule("--stolen", at(s.sellersKey, seen), "--except", at(s.sellersKey, genuine))
	s.Recover(0, "--ruling", s.ruling)
	s.Serve()
	s.NewAttempt("second")
	s.Check(os.Remove(s.ruling))
	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	s.must("explain", "--dir", s.AuditDir, fmt.Sprint("key:", s.sellersKey.Public()), "--from", missed, "--ruling", s.ruling, "--rule", "stolen")
	s.wantStanding(missed, false)
	s.wantStanding(genuine, true)
	s.Check(os.Remove(s.ruling))
	s.rule("--stolen", at(s.sellersKey, missed))
	s.wantStanding(missed, false)
	s.wantStanding(genuine, true)
}

func TestATheftThatIsDatedBackInTwoStepsKeepsItsCertifiedExceptions(t *testing.T) {
	s := newInquest(t)
	missed, seen, genuine, late := s.sell(s.sellersKey), s.sell(s.sellersKey), s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule("--stolen", at(s.sellersKey, seen), "--except", at(s.sellersKey, genuine))
	s.Recover(0, "--ruling", s.ruling)
	s.Serve()
	s.NewAttempt("second")
	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	for _, dateBack := range []func(){
		func() { s.rule("--stolen", at(s.sellersKey, missed)) },
		func() {
			s.must("explain", "--dir", s.AuditDir, fmt.Sprint("key:", s.sellersKey.Public()), "--from", missed, "--ruling", s.ruling, "--rule", "stolen")
		},
	} {
		s.Check(os.Remove(s.ruling))
		s.rule("--stolen", at(s.sellersKey, late))
		dateBack()
		s.wantStanding(missed, false)
		s.wantStanding(genuine, true)
	}
}
