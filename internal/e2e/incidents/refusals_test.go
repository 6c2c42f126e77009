package incidents

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
)

func words(w ...string) []string { return w }

// finish completes a recovery under a ruling or a cut, and
// fails unless the certificate owns up to it and the registry serves again.
func (s *incident) finish(head checkpoint.Tree, admission string, args ...string) {
	s.Helper()
	if r := s.Recover(0, args...); r.Head != head {
		s.Fatalf("the head is %v, want %v", r.Head, head)
	}
	if v := s.Verify(0, "--log", s.Seed(), "--log", s.Disk); !v.GivesUp || !v.Recomputed || !strings.Contains(strings.Join(v.NotProven, "\n"), admission) {
		s.Fatalf("the certificate does not own up: %+v", v)
	}
	s.Serve()
}

func TestTooFewWitnessesAreRefusedAndALostTailNeedsACut(t *testing.T) {
	s := breakIn(t)
	_, lost := s.Branch(40, 0, 1, 2, 3, 4)
	s.Check(s.Stop(s.Witnesses[4:]...))
	s.Refused(findings.NoQuorum, words("only 4 witnesses", "Bring 1 more"), "--source", s.Disk)

	s.Check(s.Start(s.Context(), s.Witnesses[4:]...))
	s.Check(s.Wait(s.Context(), s.Witnesses[4:]...))
	s.Refused(findings.MissingEntries, words(fmt.Sprintf("entries %d to %d are in no source", s.saved.Size, lost.Size-1), "--source", "--cut-at", "may be lost"), "--source", s.Disk)
	cut := s.Cut()
	if _, status := s.Text(s.RecoverArgs("--source", s.Disk, "--cut-at", fmt.Sprint(s.saved.Size))...); status != 1 {
		t.Errorf("a cut by size alone ends with status %d", status)
	}
	s.Refused(findings.BadCut, nil, "--source", s.Disk, "--cut-at", settle.CutName(lost.Tree))
	s.finish(s.saved, "GAVE IT UP", "--source", s.Disk, cut)
}

func TestACopyThatTurnsUpSparesTheCut(t *testing.T) {
	s := breakIn(t)
	dir, signed := s.Branch(3, 0, 1, 2, 3, 4)
	s.Refused(findings.MissingEntries, nil)
	if r := s.Recover(0, "--source", dir, s.Cut()); r.Head != signed.Tree || r.Quarantined != 3 || s.Verify(0).GivesUp {
		t.Fatalf("%+v", r)
	}
	s.Serve()
}

func TestSplitWitnessesAreNamedAsSuchAndOnlyACutGetsPastThem(t *testing.T) {
	s := breakIn(t)
	left, short := s.Branch(2, 0, 1, 2, 3)
	right, long := s.Branch(80, 4, 5)
	third, _ := s.Branch(9, 6)
	s.Check(s.Stop(s.Mirrors[0])) // with every mirror's answer, all three branches would be proven unsaved
	sources := words("--source", left, "--source", right, "--source", third, "--skip-mirror", s.Mirrors[0].Name)
	r := s.Refused(findings.Scattered, words("split", "more than 4 of their answers", "more copies will not help"), sources...)
	if len(r.Cuts) != 1 || r.Cuts[0].Marked || r.AtRisk.First != s.saved.Size || r.AtRisk.End < short.Size {
		t.Fatalf("the silent mirror and a lying one may have saved %d entries, and it says: %v", short.Size, &r)
	}
	s.Refused(findings.BadCut, words("never saved"), append(sources, "--cut-at", settle.CutName(long.Tree))...)
	s.finish(short.Tree, "GAVE IT UP", append(sources, "--cut-at", settle.CutName(short.Tree))...)
}

func TestASilentWitnessThatCouldSettleASplitIsAskedFor(t *testing.T) {
	s := breakIn(t)
	left, signed := s.Branch(2, 0, 1, 2, 3, 4)
	right, _ := s.Branch(80, 5, 6)
	s.Check(s.Stop(s.Witnesses[4], s.Mirrors[0])) // with every mirror's answer, both branches would be proven unsaved
	s.Refused(findings.Scattered, words("split", "may settle it: "+s.Witnesses[4].Name), "--source", right, "--source", left, "--skip-mirror", s.Mirrors[0].Name)
	s.Check(s.Start(s.Context(), s.Witnesses[4]))
	s.Check(s.Wait(s.Context(), s.Witnesses[4]))
	if r := s.Recover(0, "--source", right, "--source", left); r.Head != signed.Tree {
		t.Fatalf("the head is %v, want %v", r.Head, signed.Tree)
	}
	s.Serve()
}

func TestTooManyLiarsAreNamedAndNoCutHelps(t *testing.T) {
	s := breakIn(t)
	left, first := s.Branch(2, 0, 1, 2, 3, 4)
	right, second := s.Branch(9, 5, 6)
	var liars []string
	for _, w := range s.Witnesses[2:5] {
		second = second.With(checkpoint.NewSigner(w.Name, must(sig.ReadKeyFile(w.Key))).Cosign(second.Checkpoint, time.Now()))
		liars = append(liars, w.Name)
	}
	s.Check(archive.PutCheckpoint(left, first.Bytes()))
	s.Check(archive.PutCheckpoint(right, second.Bytes()))
	r := s.Refused(findings.TooManyLiars, words("no ruling can choose"), "--source", left, "--source", right, "--cut-at", settle.CutName(first.Tree))
	if !slices.Equal(r.Conflict.Liars, liars) || r.GiveUp != nil || r.Cuts != nil {
		t.Fatalf("named %v, want %v", r.Conflict.Liars, liars)
	}
}

func TestAHoleNeedsARulingAndTheRegistryServesAroundIt(t *testing.T) {
	s := breakIn(t)
	head := s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		s.Check(in.Raw(slices.Repeat([][]byte{[]byte("junk")}, segment.ChunkSize)...))
	})
	// Every mirror loses its disk, and the replica one tile.
	s.Check(s.Stop(s.Mirrors...))
	for _, m := range s.Mirrors {
		s.Check(os.RemoveAll(m.Dir))
	}
	s.Check(s.Start(s.Context(), s.Mirrors...))
	s.Check(s.Wait(s.Context(), s.Mirrors...))
	log := must(logstore.OpenCopy(archive.LogDir(s.Disk)))
	entries := must(log.Read(0, segment.ChunkSize, new(segment.Buffer)))
	hole := merkle.Subtree{Level: segment.TileLevel, N: 200}
	hole.Hash = must(log.Hash(hole.Level, hole.N))
	clear(entries[hole.First():hole.End()])
	w := must(segment.NewWriter(archive.LogDir(s.Disk), 0))
	must(w.Add(0, entries, merkle.Holes{hole}))
	s.Check(w.Commit())
	s.Check(s.Wait(s.Context(), s.Mirrors...))

	s.Refused(findings.MissingEntries, words("entries 51200 to 51455"), "--source", s.Disk)
	s.Refused(findings.MissingEntries, words("does not name them all"), "--source", s.Disk, "--ruling", s.Ruling(`{"give_up": {"entries": [{"first": 51200, "end": 51455}]}}`))
	s.finish(head.Tree, "GAVE THEM UP", "--source", s.Disk, "--ruling", s.GiveUp())
}

// Two copies are wrong by turns, and rehashed, in more places than any search could settle.
func TestCopiesThatDifferTooMuchAreNotCalledMissing(t *testing.T) {
	s := breakIn(t)
	const n = 600
	truth, copies := s.Clone(s.Disk), []string{s.Clone(s.Disk), s.Clone(s.Disk)}
	write := func(dir string, wrong func(i int) bool) *checkpoint.Signed {
		return s.Forge(dir, false, func(in *intruder.Intruder) {
			for i := range n {
				s.Check(in.Raw(fmt.Append(nil, i, wrong(i))))
			}
		})
	}
	for which, dir := range copies {
		write(dir, func(i int) bool { return i%10 == 0 && int(merkle.Leaf(fmt.Append(nil, i))[0])%2 == which })
	}
	head := s.Show(truth, write(truth, func(int) bool { return false }), 0, 1, 2, 3, 4)
	s.Refused(findings.Undecided, words(fmt.Sprintf("entries %d to %d", s.saved.Size, head.Size-1), "give nothing up yet"), "--source", copies[0], "--source", copies[1])
	if r := s.Recover(0, "--source", copies[0], "--source", copies[1], "--source", truth); r.Head != head.Tree {
		t.Fatalf("the head is %v, want %v", r.Head, head.Tree)
	}
}
