package rulings

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func (s *inquest) wantRefusal(args []string, words ...string) {
	s.Helper()
	out, status := s.Text(args...)
	if status != 1 {
		s.Errorf("%v exits %d, want a refusal:\n%s", args, status, out)
	}
	s.Expect(out, words...)
}

func TestNoCommandTakesAShortIdentityForASquatter(t *testing.T) {
	s := newInquest(t)
	short, keyFile, sale := s.buyer.Short(), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "sale")
	for n := 2; strings.Trim(short, "0123456789") == ""; n++ { // That would be no typed name, but an AS number out of range.
		s.buyer, s.buyersKey = s.Enrol(s.Client(), fmt.Sprint("BUYER-", n))
		short = s.buyer.Short()
	}
	s.Check(sig.WriteKeyFile(keyFile, s.sellersKey))
	s.sell(s.sellersKey)
	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	selection := []string{"explain", "--dir", s.AuditDir, fmt.Sprint("key:", s.sellersKey.Public()), "--holder"}
	s.must(append(selection, short)...)

	squatter, _ := s.Enrol(s.Client(), short)
	for _, name := range []string{short, "holder:" + short} {
		for _, args := range [][]string{
			{"lookup", short}, {"holdings", name}, {"history", name}, {"watch", name, "--once"},
			{"transfer", "100.64.9.0/24", "--to", name, "--key", keyFile, "--out", sale},
		} {
			s.wantRefusal(append(args, "--trust", s.Trust), "!"+squatter.String(), "all its 64 digits", "lookup holder:"+short)
		}
	}
	s.Expect(s.must("lookup", "--trust", s.Trust, "holder:"+short), squatter.String(), "also mean the holder whose identity begins so")
	s.Expect(s.must("lookup", "--trust", s.Trust, "100.64.1.0/24"), s.buyer.String())

	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	both := []string{"holder:" + squatter.String(), "holder:" + s.buyer.String()}
	s.Expect(s.must("explain", "--dir", s.AuditDir, short), append(both, "can mean")...)
	s.wantRefusal(append(selection, short, "--rule", "void", "--ruling", s.ruling), both...)
	s.wantRefusal([]string{"explain", "--dir", s.AuditDir, "key:holder:" + short}, both...)
	s.must(append(selection, both[1], "--rule", "void", "--ruling", s.ruling)...)

	newKey := sig.GenerateKey().Public()
	s.Expect(s.Recover(1, "--ruling", s.ruling, "--member-key", fmt.Sprint(short, "=", newKey)).Error, both...)
	s.Recover(0, "--ruling", s.ruling, "--member-key", fmt.Sprint(both[1], "=", newKey))
}

func TestDigitsThatAreAlsoAHandleNameNoKey(t *testing.T) {
	s := newInquest(t)
	sale, digits := s.sell(s.sellersKey), s.sellersKey.Public().String()[:20] // too many for an AS number
	squatter, _ := s.Enrol(s.Client(), digits)
	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	s.wantRefusal([]string{"explain", "--dir", s.AuditDir, "key:" + digits, "--rule", "stolen", "--ruling", s.ruling}, "key:holder:"+squatter.String())
	s.wantStep(1, "is a holder's handle", "--stolen", digits+"@"+sale)
	s.rule("--stolen", s.sellersKey.Public().String()[:21]+"@"+sale)
	s.wantStanding(sale, false)
}

func TestAHandleThatTwoHaveOrThatIsANumberSelectsNeither(t *testing.T) {
	s, thief := newInquest(t), sig.GenerateKey()
	s.do(&entry.AddNumbers{Range: site.Block("AS21461")}, s.Registrar())
	s.Allocate(s.Client(), s.seller, s.sellersKey, "AS21461")
	s.sell(s.sellersKey)
	s.StopReplicas()
	var twin, numeric entry.HolderID
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		twin = site.Must(in.Log(site.Enrolment("buyer", thief, entry.Hash{}, true), site.Keys{thief, s.Registrar()})).ID
		numeric = site.Must(in.Log(site.Enrolment("21461", thief, entry.Hash{}, true), site.Keys{thief, s.Registrar()})).ID
	})
	s.StartReplicas()

	s.Expect(s.must("lookup", "--trust", s.Trust, "21461"), "taken for AS21461", "holder:"+numeric.String(), "SELLER")
	s.Expect(s.must("history", "--trust", s.Trust, "21461"), "holder:"+numeric.String())
	s.Expect(s.must("lookup", "--trust", s.Trust, "::ffff:100.64.0.5"), "also mean 100.64.0.5")
	hold := []string{"operator", "hold", "--key", s.Keys.Operator, "--peer", site.Must(sig.ReadKeyFile(s.Replicas[0].Key)).Public().String() + "@" + s.Replicas[0].Peer, "--reason", "a theft"}
	s.wantRefusal(append(hold, "21461"), "holder:"+numeric.String(), "AS21461")
	s.must(append(hold, "AS21461")...)

	s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	s.wantRefusal([]string{"explain", "--dir", s.AuditDir, fmt.Sprint("key:", s.sellersKey.Public()), "--holder", "BUYER", "--rule", "void", "--ruling", s.ruling},
		"holder:"+twin.String(), "holder:"+s.buyer.String())
	if _, err := os.Stat(s.ruling); err == nil {
		t.Error("a refusal wrote a ruling")
	}
}

func TestAChangeWhoseIDBeginsWithDecimalDigitsIsExplained(t *testing.T) {
	s, thief := newInquest(t), sig.GenerateKey()
	s.StopReplicas()
	var forgery *entry.Change
	var index uint64
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		index = in.Size()
		forgery = &entry.Change{
			Context: s.Founding.Current().Context, Stamp: entry.Stamp{Seen: index},
			Op: &entry.Transfer{From: s.seller, To: s.buyer, Range: site.Block("100.64.0.0/24")},
		}
		for id := forgery.ID().String(); id[0] == '0' || strings.Trim(id[:12], "0123456789") != ""; id = forgery.ID().String() {
			forgery.Stamp.Seq++
		}
		forgery.Sign(thief)
		s.Check(in.Raw(forgery.Bytes()))
	})
	s.JSON(4, "audit", "--trust", s.Trust, "--dir", s.AuditDir)
	id := forgery.ID().String()
	for _, name := range []string{id[:8], id[:12], "change:" + id[:8], fmt.Sprint("entry:", index)} {
		s.Expect(s.must("explain", "--dir", s.AuditDir, name, "--json"), id)
	}
	s.wantRefusal([]string{"explain", "--dir", s.AuditDir, id[:8], "--rule", "void", "--ruling", s.ruling}, "entry's index")
}
