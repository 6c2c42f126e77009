package certificate

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func logOf(label string, size int) *merkle.Pyramid {
	leaves := make([]merkle.Hash, size)
	for i := range leaves {
		leaves[i] = merkle.Leaf([]byte{label[0], byte(i)})
	}
	return merkle.NewPyramid(0, 0, leaves, nil)
}

func treeOf(log merkle.Tree, size uint64) checkpoint.Tree {
	root, _ := merkle.Root(log, size)
	return checkpoint.Tree{Size: size, Root: root}
}

func answer(e *trust.Epoch, order *trust.Fence, name string, tree checkpoint.Tree) trust.Answer {
	a := trust.Answer{Cosigner: name, Tree: tree}
	a.LogSignature, _ = e.CheckLog(trusttest.Sign(e, tree))
	a.Sign(order, trusttest.Key(name))
	return a
}

// issue returns a trust file's chain and a certificate of a head of 100 entries,
// with a bare quorum of answers. The trustees sign the record as edit leaves it.
func issue(t testing.TB, verdicts int, edit func(*trust.Epoch, *trust.Record)) (*trust.Chain, *Certificate) {
	t.Helper()
	founded, log := trusttest.Found(t, trusttest.Founding(40, 25, 3)), logOf("true", 100)
	e := founded.Current()
	quarantine := verdict.List{{Index: 40, ID: entry.Hash{1}, Class: verdict.Unauthorized, Fault: rules.NoAuthority}}
	for i := range uint64(verdicts) {
		quarantine = append(quarantine, verdict.Verdict{Index: 41 + i, ID: entry.Hash{2}, Class: verdict.Dependent, Fault: rules.NoAuthority, ReliedOn: []uint64{40}})
	}
	record := trusttest.Recovery(e, treeOf(log, 100))
	record.QuarantineRoot = quarantine.Root()
	record.Ruling = rules.Ruling{Stolen: []rules.Theft{{Key: trusttest.Key("thief").Public(), From: 30}}, Void: []rules.Void{{Index: 7, ID: entry.Hash{7}}}}
	record.Answers[0] = answer(e, record.Fence, record.Answers[0].Cosigner, treeOf(log, 61))
	if edit != nil {
		edit(e, record)
	}
	chain := trusttest.Extend(t, founded, record)
	c, err := New(chain, log, quarantine)
	if err != nil {
		t.Fatal(err)
	}
	opening, err := Opening(record, c.Edge)
	if err != nil {
		t.Fatal(err)
	}
	cosign(c, chain.Current(), opening, 25, 2)
	return founded, c
}

func cosign(c *Certificate, e *trust.Epoch, tree checkpoint.Tree, witnesses, mirrors int) {
	members := slices.Concat(e.Config.Witnesses.Members[:witnesses], e.Config.Mirrors.Members[:mirrors])
	c.Checkpoint = trusttest.Cosign(trusttest.Sign(e, tree), time.Unix(1e9, 0), members...)
}

// verify goes through the file form, as a reader would.
func verify(c *Certificate, chain *trust.Chain) (*Verified, error) {
	file, err := c.Marshal()
	if err == nil {
		c, err = Parse(file)
	}
	if err != nil {
		return nil, err
	}
	return c.Verify(chain)
}

func TestAnyTamperingIsRejected(t *testing.T) {
	chain, c := issue(t, 3, nil)
	v, err := verify(c, chain)
	if err != nil || len(v.Witnesses) != 25 || v.Quarantined != 4 || !v.HeadHoldsEverySavedUpdate() {
		t.Fatalf("the honest certificate: %+v, %v", v, err)
	}
	opened := v.Chain.Current()
	for name, test := range map[string]struct {
		tamper func(*Certificate)
		want   string
	}{
		"a verdict flipped":    {func(c *Certificate) { c.Quarantine[1].Class = verdict.Unauthorized }, "quarantine root"},
		"a verdict removed":    {func(c *Certificate) { c.Quarantine = c.Quarantine[:3] }, "quarantine root"},
		"a link moved":         {func(c *Certificate) { c.Quarantine[2].ReliedOn = []uint64{41} }, "quarantine root"},
		"a stolen key removed": {func(c *Certificate) { c.Records[0].Ruling.Stolen = nil }, "not approved"},
		"a void removed":       {func(c *Certificate) { c.Records[0].Ruling.Void = nil }, "not approved"},
		"two trustees":         {func(c *Certificate) { c.Records[0].Signatures = c.Records[0].Signatures[:2] }, "not approved"},
		"24 cosigners":         {func(c *Certificate) { cosign(c, opened, c.Checkpoint.Tree, 24, 3) }, "24 witnesses"},
		"one mirror":           {func(c *Certificate) { cosign(c, opened, c.Checkpoint.Tree, 40, 1) }, "1 mirrors"},
		"24 cosigners, one twice": {func(c *Certificate) {
			cosign(c, opened, c.Checkpoint.Tree, 24, 2)
			c.Checkpoint.Signatures = append(c.Checkpoint.Signatures, c.Checkpoint.Signatures[1])
		}, "24 witnesses"},
		"the old epoch's cosignatures": {func(c *Certificate) { cosign(c, chain.Current(), c.Checkpoint.Tree, 40, 3) }, "another registry"},
		"another checkpoint":           {func(c *Certificate) { cosign(c, opened, treeOf(logOf("x", 102), 102), 40, 3) }, "not the head followed by"},
		"a proof left out":             {func(c *Certificate) { c.Prefixes = nil }, "24 witnesses"},
		"a proof spoiled":              {func(c *Certificate) { c.Prefixes[0].Proof[0][0] ^= 1 }, "proof"},
		"another edge":                 {func(c *Certificate) { c.Edge[1][0] ^= 1 }, "edge"},
		"a head that nobody cosigned":  {func(c *Certificate) { c.Cosigned = trusttest.Sign(chain.Current(), c.Records[0].Head) }, "too few"},
		"mirrors for witnesses": {func(c *Certificate) {
			fenced := chain.Current()
			members := slices.Concat(fenced.Config.Witnesses.Members[:24], fenced.Config.Mirrors.Members)
			c.Cosigned = trusttest.Cosign(trusttest.Sign(fenced, c.Records[0].Head), time.Unix(1e9, 0), members...)
		}, "too few"},
		"no record":      {func(c *Certificate) { c.Records = nil }, "needs a record"},
		"a later format": {func(c *Certificate) { c.Format = "cadastre certificate 2" }, "this release reads"},
	} {
		_, c := issue(t, 3, nil)
		test.tamper(c)
		if _, err := verify(c, chain); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: want an error with %q, got %v", name, test.want, err)
		}
	}
	if _, err := verify(c, trusttest.Found(t, trusttest.Founding(40, 26, 3))); err == nil {
		t.Error("another registry's trust file accepts it")
	}
}

func TestTrusteesCannotQuietlyCutWhatAWitnessAnswered(t *testing.T) {
	fork := treeOf(logOf("fork", 90), 90)
	onFork := func(e *trust.Epoch, r *trust.Record) { r.Answers[1] = answer(e, r.Fence, r.Answers[1].Cosigner, fork) }
	chain, c := issue(t, 1, onFork)
	if _, err := verify(c, chain); err == nil || !strings.Contains(err.Error(), "24 witnesses") {
		t.Fatalf("got %v", err)
	}
	chain, c = issue(t, 1, func(e *trust.Epoch, r *trust.Record) { onFork(e, r); r.Abandoned = []checkpoint.Tree{fork} })
	v, err := verify(c, chain)
	if err != nil || v.HeadHoldsEverySavedUpdate() || !strings.Contains(strings.Join(v.NotProven(), "\n"), fork.Root.String()) ||
		strings.Contains(strings.Join(v.Proven(), "\n"), "every update saved") {
		t.Fatalf("giving it up by name: %v, %+v", err, v)
	}
}

func TestAHeadLongerThanEveryAnswerIsNotCalledWitnessed(t *testing.T) {
	chain, c := issue(t, 1, func(e *trust.Epoch, r *trust.Record) {
		for i, a := range r.Answers {
			r.Answers[i] = answer(e, r.Fence, a.Cosigner, treeOf(logOf("true", 100), 90))
		}
	})
	if v, err := verify(c, chain); err != nil || !strings.Contains(strings.Join(v.NotProven(), "\n"), "last entries were witnessed") {
		t.Fatalf("got %+v, %v", v, err)
	}
	e := chain.Current()
	c.Cosigned = trusttest.Cosign(trusttest.Sign(e, c.Records[0].Head), time.Unix(1e9, 0), e.Config.Witnesses.Members[:25]...)
	if v, err := verify(c, chain); err != nil || !v.Vouched {
		t.Fatalf("with its cosignatures: %+v, %v", v, err)
	}
}

func TestAFileCannotShowOneQuarantineAndProveAnother(t *testing.T) {
	_, c := issue(t, 1, nil)
	file, _ := c.Marshal()
	for _, extra := range []string{`{"quarantine":[],`, `{"QUARANTINE":[],`, `{"note":"all is well",`} {
		if _, err := Parse(bytes.Replace(file, []byte("{"), []byte(extra), 1)); err == nil {
			t.Errorf("accepted %s", extra)
		}
	}
}

func FuzzParse(f *testing.F) {
	chain, c := issue(f, 1, nil)
	file, _ := c.Marshal()
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		other, err := Parse(file)
		if err != nil {
			return
		}
		if v, err := other.Verify(chain); err == nil && (v.Record.Digest() != c.Records[0].Digest() || other.Quarantine.Root() != c.Quarantine.Root()) {
			t.Fatal("a different recovery verified")
		}
	})
}

func BenchmarkVerify5000Verdicts(b *testing.B) {
	chain, c := issue(b, 5000, nil)
	file, _ := c.Marshal()
	for b.Loop() {
		parsed, err := Parse(file)
		if err == nil {
			_, err = parsed.Verify(chain)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

// Witnesses vote once for each epoch, but two rosters need not share a witness.
func TestACertificateSaysThatOnlyTheTrusteesRuleOutARivalWithOtherWitnesses(t *testing.T) {
	chain, ours := issue(t, 1, nil)
	_, rival := issue(t, 2, func(_ *trust.Epoch, r *trust.Record) {
		r.Config.Witnesses, r.Config.Mirrors = trusttest.Group("other-witness", 40, 25), trusttest.Group("other-mirror", 3, 2)
	})
	for _, c := range []*Certificate{ours, rival} {
		v, err := verify(c, chain)
		if err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(v.NotProven(), func(line string) bool { return strings.Contains(line, "other witnesses") }) {
			t.Errorf("two certificates open epoch 2, and this one claims: %q", v.Proven())
		}
	}
}

// Every answer is given up, and no mirrors escrowed the head, so only its note shows that it extends the floor.
func TestACutPastALostFloorRestsOnItsCosignedHead(t *testing.T) {
	founded, log := trusttest.Found(t, trusttest.Founding(40, 25, 3)), logOf("true", 100)
	fenced := trusttest.Extend(t, founded, trusttest.Recovery(founded.Current(), treeOf(log, 20)))
	e, head := fenced.Current(), treeOf(log, 50)
	record := trusttest.Recovery(e, treeOf(log, 100))
	record.Head, record.Abandoned, record.Escrow = head, []checkpoint.Tree{record.Head}, nil
	hash, _ := log.Hash(4, 1)
	record.Lost, record.QuarantineRoot = []trust.Hole{{First: 16, End: 32, Hash: hash}}, verdict.List{}.Root()
	chain := trusttest.Extend(t, fenced, record)
	c, err := New(chain, log, nil)
	if err != nil {
		t.Fatal(err)
	}
	opening, _ := Opening(record, c.Edge)
	cosign(c, chain.Current(), opening, 25, 2)
	c.Prefixes = nil
	for witnesses, want := range map[int]bool{24: false, 25: true} {
		c.Cosigned = trusttest.Cosign(trusttest.Sign(e, head), time.Unix(1e9, 0), e.Config.Witnesses.Members[:witnesses]...)
		if _, err := verify(c, founded); (err == nil) != want {
			t.Errorf("with %d cosignatures: %v", witnesses, err)
		}
	}
}
