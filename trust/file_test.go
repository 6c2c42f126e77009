package trust_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"filippo.io/torchwood"

	"meridian.example/cadastre/checkpoint"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// everything returns a chain that uses every kind of line.
func everything(t testing.TB) *trust.Chain {
	founding := tt.Founding(8, 5, 3)
	founding.Import = trust.Hash{3}
	founding.Config.Replicas = []string{"https://a.example"}
	founding.Config.Witnesses.Members[7].Stock = true
	founding.Config.Witnesses.Members[0].URL = "https://w.example/x"
	chain := tt.Found(t, founding)
	r := tt.Recovery(chain.Current(), log.Tree(10))
	r.QuarantineRoot = trust.Hash{4}
	r.Ruling = rules.Ruling{
		Stolen: []rules.Theft{{Key: tt.Key("registrar").Public(), From: 4, Except: []uint64{6}}},
		Void:   []rules.Void{{Index: 7, ID: trust.Hash{5}}},
	}
	r.Lost, r.Abandoned = []trust.Hole{{First: 0, End: 4, Hash: log.Tree(4).Root}}, []checkpoint.Tree{log.Tree(11)}
	return tt.Extend(t, chain, r).WithAddresses(trust.Addresses{
		Replicas: []string{"https://b.example"}, Cosigners: map[string]string{"mirror-1": "https://m.example"},
	})
}

func TestTrustFileSurvivesEditorsAndMail(t *testing.T) {
	clean := everything(t).Marshal()
	mailed := "\ufeff# from the trustees\r\n" + strings.ReplaceAll(string(clean), "\n", " \t\r\n\r\n")
	chain, err := trust.Parse([]byte(mailed))
	if err != nil || !bytes.Equal(chain.Marshal(), clean) {
		t.Fatal(err)
	}
	if c := chain.Current().Config; fmt.Sprint(c.Replicas) != "[https://b.example https://a.example]" || c.Mirrors.Members[1].URL != "https://m.example" {
		t.Errorf("addresses were not applied: %+v", c)
	}
}

func TestNoSignedLineCanBeDroppedOrRepeated(t *testing.T) {
	file := string(trust.Bundle{Records: everything(t).Records(0)}.Marshal())
	for line := range strings.Lines(file) {
		for _, replacement := range []string{"", line + line} {
			if _, err := trust.Parse([]byte(strings.Replace(file, line, replacement, 1))); err == nil {
				t.Errorf("accepted with %q in place of %q", replacement, line)
			}
		}
	}
}

func TestWrongFilesNameTheCause(t *testing.T) {
	chain := everything(t)
	file := string(chain.Marshal())
	for bad, want := range map[string]string{
		"":                                   "founding record",
		"2|afrinic|20260505":                 "not a trust file",
		strings.Replace(file, "v1", "v4", 1): "version",
		strings.Replace(file, "a.example", "c.example", 1): "any edit voids them",
		string(chain.Current().Record.Marshal()):           "not a founding",
		file + "witness x\n":                               "replica URL",
	} {
		if _, err := trust.Parse([]byte(bad)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestUnsafeConfigsAreRefused(t *testing.T) {
	if g := tt.Group("w", 40, 25); g.Liars() != 9 || tt.Group("w", 1000, 625).Liars() != 249 {
		t.Errorf("%d liars", g.Liars())
	}
	stock := func(n int) func(*trust.Config) {
		return func(c *trust.Config) {
			for i := range n {
				c.Witnesses.Members[i].Stock = true
			}
		}
	}
	for want, spoil := range map[string]func(*trust.Config){
		"":                           stock(6),
		"recovery needs 34":          stock(7),
		"20 of 40 witnesses is half": func(c *trust.Config) { c.Witnesses.Quorum = 20 },
		"1 of 3 mirrors is half":     func(c *trust.Config) { c.Mirrors.Quorum = 1 },
		"2 of 5 trustees is half":    func(c *trust.Config) { c.TrusteeQuorum = 2 },
		"more than the 40":           func(c *trust.Config) { c.Witnesses.Quorum = 41 },
		"the same key":               func(c *trust.Config) { c.Mirrors.Members[0].Key = c.Witnesses.Members[0].Key },
		"is taken":                   func(c *trust.Config) { c.Mirrors.Members[0].Name = "witness-0" },
		"not a usable":               func(c *trust.Config) { c.Witnesses.Members[0].Key = sig.PublicKey{1} },
		"not a name":                 func(c *trust.Config) { c.Trustees[0].Name = "a\nquorum none" },
		"not a base URL":             func(c *trust.Config) { c.Replicas = []string{"ftp://a.example"} },
	} {
		config := tt.Founding(40, 25, 3).Config
		spoil(&config)
		if err := config.Check(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestPolicyMeansTheSameToAnotherLibrary(t *testing.T) {
	e := standard(t).Current()
	policy, err := torchwood.ParsePolicy(e.Policy())
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range [][2]int{{25, 2}, {24, 3}, {40, 1}, {40, 3}} {
		s := cosigned(e, 9, n[0], n[1])
		_, ours := e.Verify(s)
		if _, _, theirs := torchwood.VerifyCheckpoint(s.Bytes(), policy); (ours == nil) != (theirs == nil) {
			t.Errorf("%v: we say %v, torchwood says %v", n, ours, theirs)
		}
	}
}

func TestCopiesSignedApartMergeInAnyOrder(t *testing.T) {
	e := standard(t).Current()
	draft := e.Fence("line one\nsignature \x1b[2J").Marshal()
	merged := func(order ...int) []byte {
		all, _ := trust.ParseStatement(draft)
		for _, i := range order {
			mine, err := trust.ParseStatement(draft)
			if err != nil {
				t.Fatal(err)
			}
			mine.Sign(tt.Key(fmt.Sprint("trustee-", i)))
			if err := trust.Merge(all, mine); err != nil {
				t.Fatal(err)
			}
		}
		return all.Marshal()
	}
	order, err := trust.ParseFence(merged(4, 0, 2))
	if err != nil || e.CheckFence(order) != nil || !bytes.Equal(merged(2, 4, 0, 0), order.Marshal()) {
		t.Fatal(err, e.CheckFence(order))
	}
	if trust.Merge(order, tt.Approve(e.Fence("other"))) == nil {
		t.Error("merged the signatures of another order")
	}
	if strings.Contains(order.Describe(), "\x1b") {
		t.Error("the reason reaches the terminal unescaped")
	}
}

func TestTrusteesAreToldOfRulingsAndLosses(t *testing.T) {
	text := everything(t).Current().Record.Describe()
	for _, want := range []string{"was stolen", "from entry 4", "entries [6]", "at entry 7", "GIVES UP entries 0 to 3", "branch of size 11"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func FuzzParse(f *testing.F) {
	chain := everything(f)
	r := chain.Current().Record
	for _, seed := range [][]byte{chain.Marshal(), r.Marshal(), r.Fence.Marshal(), r.Answers[0].Marshal()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, in []byte) {
		_, _ = trust.Parse(in)
		_, _ = trust.ParseAnswer(in)
		s, err := trust.ParseStatement(in)
		if err != nil {
			return
		}
		if again, err := trust.ParseStatement(s.Marshal()); err != nil || again.Digest() != s.Digest() || s.Describe() == "" {
			t.Fatalf("%q does not survive a round trip: %v", in, err)
		}
	})
}
