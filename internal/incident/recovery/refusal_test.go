package recovery_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

// checkBisected fails unless a refusal still says where the rewritten backup departs.
func (s *scene) checkBisected(f *findings.Findings) {
	s.Helper()
	planted := s.Sources[slices.IndexFunc(s.Sources, func(p history.Source) bool { return p.Name == "backup1" })]
	found := f.Sources[slices.IndexFunc(f.Sources, func(p findings.Source) bool { return strings.HasSuffix(p.Name, "backup1") })]
	if found.LastAgreed == nil || found.Agreed > planted.Agreed || found.Agreed < planted.Agreed*3/4 ||
		found.Tainted == nil || *found.Tainted != (stitch.Span{First: found.Agreed, End: found.Size}) {
		s.Errorf("backup1 departs at %d, but got %+v", planted.Agreed, found)
	}
}

func TestTwentyFourWitnessesAreRefusedUntilOneMoreAnswers(t *testing.T) {
	s := startOld(t, history.Standard)
	setDown(true, s.witnesses[24:]...)
	s.options.CutAt = &s.Head // no cut helps
	refusal, f := s.refused(findings.NoQuorum)
	if !strings.Contains(refusal.Reason, "only 24") || len(f.Witnesses.Silent) != 16 {
		t.Errorf("%v; %d silent", refusal, len(f.Witnesses.Silent))
	}
	s.checkBisected(f)

	// Answers add up over time, but the new checkpoint needs a quorum of its own.
	setDown(true, s.witnesses[0])
	setDown(false, s.witnesses[24])
	s.options.Patience = time.Second
	_, _ = s.refused(findings.NoQuorum)
	setDown(false, s.witnesses[0])
	s.options.Patience = 0
	if s.recover().Findings != nil {
		t.Error("the audit was repeated")
	}
	s.checkPlanted()
}

// loseMirrors replaces the mirrors with empty ones, and starts them.
func (s *scene) loseMirrors() {
	for _, m := range s.mirrors {
		s.check(os.RemoveAll(s.history.Copy(m.name)))
	}
	s.startMirrors()
}

func TestOnlyACutGetsPastAWitnessedTailInNoSource(t *testing.T) {
	s := generateOld(t, history.Standard, history.MinChanges)
	s.startWitnesses()
	s.loseMirrors()
	s.options.Sources.Locations = []string{s.history.Copy("backup0"), s.history.Copy("backup1")}
	held := must(checkpoint.Parse(archive.ReadCheckpoint(s.history.Copy("backup0")))).Tree
	refusal, f := s.refused(findings.MissingEntries)
	if missing := (stitch.Span{First: held.Size, End: s.Head.Size}); !strings.Contains(refusal.Reason, missing.String()) {
		t.Errorf("%v does not name %v", refusal, missing)
	}
	s.checkBisected(f)

	s.options.CutAt = &refusal.Cuts[0].Tree
	s.recover()
	if _, v := s.certified(); v.Record.Head != held || !slices.Contains(v.Record.Abandoned, s.Head) ||
		!strings.Contains(strings.Join(v.NotProven(), "\n"), "GAVE IT UP") {
		t.Fatalf("head %v, abandoned %v, not proven %q", v.Record.Head, v.Record.Abandoned, v.NotProven())
	}
}

func TestOnlyARulingGetsPastAHoleAndTheHoleStays(t *testing.T) {
	s := generateOld(t, history.Standard, 60_000)
	whole := t.TempDir()
	s.check(archive.Clone(s.history.Copy("mirror0"), whole))
	log := must(logstore.OpenCopy(archive.LogDir(whole)))
	entries := must(log.Read(0, segment.ChunkSize, new(segment.Buffer)))
	const damaged = 30_000
	hole := merkle.Subtree{Level: segment.TileLevel, N: damaged / segment.TileSize}
	hole.Hash = must(log.Hash(hole.Level, hole.N))
	w := must(segment.NewWriter(archive.LogDir(s.history.Copy("replica0")), 0))
	clear(entries[hole.First():hole.End()])
	must(w.Add(0, entries, merkle.Holes{hole}))
	s.check(w.Commit())
	s.startWitnesses()
	s.loseMirrors()
	s.options.Sources.Locations = []string{s.history.Copy("replica0")}

	refusal, f := s.refused(findings.MissingEntries)
	if want := []stitch.Span{stitch.SpanOf(hole)}; !slices.Equal(f.Missing, want) || !slices.Equal(refusal.GiveUp.Entries, want) {
		t.Fatalf("missing %v, want %v", f.Missing, want)
	}
	s.options.Ruling = &ruling.Draft{GiveUp: findings.GiveUp{Entries: []stitch.Span{{First: hole.First(), End: hole.End() - 1}}}}
	_, _ = s.refused(findings.MissingEntries)
	s.options.Ruling = &ruling.Draft{GiveUp: *refusal.GiveUp, ReviveUntried: true}
	if f = s.recover().Findings; f.Resumed != s.Head.Size {
		t.Errorf("the replay was repeated from %d", f.Resumed)
	}
	// A copy that turns up later does not change what the certificate stands for.
	s.options.Sources.Locations = []string{whole}
	if _, v := s.certified(); !slices.Equal(v.Record.Lost, []trust.Hole{{First: hole.First(), End: hole.End(), Hash: hole.Hash}}) {
		t.Fatalf("the record gives up %v", v.Record.Lost)
	}
	// Nor does the hole stand in the way of the next audit.
	root := f.QuarantineRoot
	s.options = s.attempt("later", s.seed(), s.history.Copy("replica0"))
	if f = must(s.audit(t.Context())).Findings; f.Refusal != nil || f.Audited != 2 || f.WrongSeal || f.QuarantineRoot != root {
		t.Fatalf("the next audit: %+v", f.Summary)
	}
}

// branch has witnesses cosign the head and then some junk, with the stolen log
// key. It returns the checkpoint with their cosignatures, and a receipt for it.
func (s *scene) branch(junk string, witnesses []*node) (*checkpoint.Signed, *receipt.Receipt) {
	dir := s.TempDir()
	s.check(archive.Clone(s.history.Copy("backup0"), dir))
	a := must(archive.Open(dir, archive.Options{Peers: []string{s.mirrors[0].url}}))
	defer func() { s.check(a.Close()) }()
	s.check(a.CatchUp(s.Context(), s.Head.Size, s.Head.Root, nil))
	s.check(a.Log.Append([][]byte{[]byte(junk)}))
	tree := checkpoint.Tree{Size: s.Head.Size + 1, Root: must(a.Log.Root(s.Head.Size + 1))}
	signed := must(s.chain.Current().Signer(s.Key("log"))).Sign(tree)
	request := gate.Request{Old: s.Head.Size, Proof: must(a.Log.ProveConsistency(s.Head.Size, tree.Size)), Signed: signed}
	for _, w := range witnesses {
		signed = signed.With(must(s.add(w, request)))
	}
	return signed, &receipt.Receipt{Index: s.Head.Size, Entry: []byte(junk), Proof: must(a.Log.ProveInclusion(s.Head.Size, tree.Size)), Checkpoint: signed}
}

func TestOnlyACutGetsPastWitnessesScatteredOverJunk(t *testing.T) {
	s := startOld(t, history.Standard)
	var branches []checkpoint.Tree
	for group := range slices.Chunk(s.witnesses, 10) {
		signed, _ := s.branch(group[0].name, group)
		branches = append(branches, signed.Tree)
	}
	_ = s.offered(findings.Scattered, head.Cut{Tree: s.Head, Marked: true})
	s.checkBisected(must(findings.Read(s.options.Dir)))
	s.options.CutAt = &branches[0]
	_, _ = s.refused(findings.BadCut)
	s.options.CutAt = &s.Head
	s.recover()
	s.checkPlanted()
	if _, v := s.certified(); len(v.Record.Abandoned) != len(branches) || !v.HeadHoldsEverySavedUpdate() {
		t.Errorf("abandoned %v; the three mirrors' answers should prove that nothing saved was lost", v.Record.Abandoned)
	}
}

func TestAReceiptSuppliesASavedEntryThatEveryCopyLost(t *testing.T) {
	s := startOld(t, history.Standard)
	_, r := s.branch("saved", s.witnesses[:25])
	_, _ = s.refused(findings.MissingEntries)
	s.options.Sources.Receipts = []*receipt.Receipt{r}
	if head := s.recover().Record.Head; head != r.Checkpoint.Tree {
		t.Fatalf("the head is %v, and the receipt's checkpoint %v", head, r.Checkpoint.Tree)
	}
}

func TestTenLiarsAreNamedWithEvidenceAndNoCutChooses(t *testing.T) {
	s := startOld(t, history.Standard)
	first, _ := s.branch("one history", s.witnesses[:25])
	second, _ := s.branch("another", s.witnesses[25:])
	var liars []string
	for _, w := range s.witnesses[15:25] {
		second, liars = second.With(checkpoint.NewSigner(w.name, s.Key(w.name)).Cosign(second.Checkpoint, time.Now())), append(liars, w.name)
	}
	s.check(archive.PutCheckpoint(s.history.Copy("replica0"), first.Bytes()))
	s.check(archive.PutCheckpoint(s.history.Copy("replica1"), second.Bytes()))
	s.options.CutAt = &s.Head
	_, f := s.refused(findings.TooManyLiars)
	s.checkBisected(f)
	conflict := f.Refusal.Conflict
	if !slices.Equal(conflict.Liars, liars) || conflict.Shorter.Root == conflict.Longer.Root {
		t.Fatalf("named %v, want %v", conflict.Liars, liars)
	}
	for _, note := range []*checkpoint.Signed{conflict.Shorter, conflict.Longer} {
		if n := len(s.chain.Current().Cosignatures(note)); n != 25 {
			t.Errorf("the evidence has %d good cosignatures", n)
		}
	}
}
