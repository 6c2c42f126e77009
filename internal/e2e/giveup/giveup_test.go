package giveup

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/store/archive"
)

// Only in an epoch of the old kind do witnesses cosign a round that no mirror has.
var oldKind = cluster.Options{Replicas: 1, Witnesses: 40, Quorum: 25, OldKind: true}

func TestMain(m *testing.M) { site.Main(m) }

// Only the log key is misused. Every witness and mirror is honest and online.
func TestACutOnOfferKeepsTheSavedRoundAndItsRivalIsNotMarked(t *testing.T) {
	s := site.FoundWith(t, oldKind)
	member := s.Client()
	acme, acmeKey := s.Enrol(member, "ACME")
	rival, rivalKey := s.Enrol(member, "RIVAL")
	s.StopReplicas()
	s.Forge(s.Disk, true, func(*intruder.Intruder) {})

	// One mirror is shown a longer round, which no witness ever sees.
	other := s.Clone(s.Disk)
	unwitnessed := s.Forge(other, false, func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.Transfer{From: entry.Pool, To: rival, Range: site.Block("10.200.0.0/24")}, site.Keys{rivalKey, s.Registrar()}))
		site.Must(in.Log(&entry.Transfer{From: entry.Pool, To: rival, Range: site.Block("10.201.0.0/24")}, site.Keys{rivalKey, s.Registrar()}))
	})
	a := site.Must(archive.Open(other, archive.Options{}))
	s.Push(a, 0, unwitnessed, a.Checkpoint())
	s.Check(a.Close())

	// The member's round is saved, by the witnesses and the two other mirrors. The intruder keeps no copy.
	served := s.Clone(s.Disk)
	in := site.Must(intruder.Break(served, s.Founding, s.LogKey))
	site.Must(in.Log(&entry.Transfer{From: entry.Pool, To: acme, Range: site.Block("10.200.0.0/24")}, site.Keys{acmeKey, s.Registrar()}))
	saved := s.Save(in)
	s.Check(in.Close())
	t.Logf("saved and acknowledged: %s, root %s, by %d witnesses and mirrors %v", saved.Number, saved.Tree.Root, len(saved.Witnesses), saved.Mirrors)

	// The witnesses then sign one more round on top of it, which is withheld.
	s.Show(served, s.Forge(served, false, func(in *intruder.Intruder) { s.Check(in.Raw([]byte("withheld"))) }), site.Span(0, 40)...)

	// The answers fit either mirror's round, so neither is marked.
	r := s.Refused(findings.MissingEntries, []string{"members' receipts", "may be lost"}, "--source", s.Disk)
	isMarked := func(c head.Cut) bool { return c.Marked }
	if !slices.Contains(r.Cuts, head.Cut{Tree: saved.Tree}) || slices.ContainsFunc(r.Cuts, isMarked) || r.AtRisk.End < saved.Tree.Size {
		t.Fatalf("it says: %v", &r)
	}
	// The member's note settles it: the rival is then neither offered nor allowed.
	shown := s.Clone(s.Disk)
	s.Check(archive.PutCheckpoint(shown, saved.Signed.Bytes()))
	if cuts := s.Refused(findings.MissingEntries, nil, "--source", shown).Cuts; len(cuts) != 1 || cuts[0].Tree != saved.Tree {
		t.Fatalf("with the saved round's note, the cuts are %v", cuts)
	}
	s.Refused(findings.BadCut, nil, "--source", shown, "--cut-at", settle.CutName(unwitnessed.Tree))
	s.Recover(0, "--source", s.Disk, "--cut-at", settle.CutName(saved.Tree))
	out, status := s.Text("verify", "--trust", s.Trust, filepath.Join(s.AuditDir, "certificate"), "--log", s.Seed())
	t.Logf("verify --log: exit %d\n%s", status, out)
	s.Serve()
	if now := s.HolderOf(s.Client(), "10.200.0.0/24"); now != "ACME" {
		t.Errorf("ACME's saved allocation, which two mirrors hold, is lost; the block went to %s by a change that no witness saw", now)
	}
}

// The same, over many rounds. The mirrors are shown each round's witnesses, as they
// demand, but never the mirrors' own lines, so they hold no fully cosigned checkpoint past the first.
func TestTheMarkedCutKeepsManySavedRounds(t *testing.T) {
	s := site.FoundWith(t, oldKind)
	member := s.Client()
	acme, acmeKey := s.Enrol(member, "ACME")
	s.StopReplicas()
	s.Forge(s.Disk, true, func(*intruder.Intruder) {})
	push := func(dir string, to int, signed *checkpoint.Signed, previous []byte) []byte {
		a := site.Must(archive.Open(dir, archive.Options{}))
		defer a.Close()
		return s.Push(a, to, signed, previous)
	}
	const rounds = 30
	other, served, previous := s.Clone(s.Disk), s.Clone(s.Disk), archive.ReadCheckpoint(s.Disk)
	push(other, 0, s.Forge(other, false, func(in *intruder.Intruder) { s.Check(in.Raw(slices.Repeat([][]byte{[]byte("padding")}, 3*rounds)...)) }), previous)
	s.Check(s.Stop(s.Witnesses...)) // or each round would restart them
	for i := range rounds {
		signed := s.Forge(served, false, func(in *intruder.Intruder) {
			site.Must(in.Log(&entry.Transfer{From: entry.Pool, To: acme, Range: site.Block(fmt.Sprintf("10.200.%d.0/24", i))}, site.Keys{acmeKey, s.Registrar()}))
		})
		witnessed := s.Show(served, signed, site.Span(0, 40)...).Bytes()
		full := slices.Concat(witnessed, push(served, 1, signed, previous), push(served, 2, signed, previous))
		site.Must(s.Founding.Verify(site.Must(checkpoint.Parse(full)))) // the member's receipt is good
		previous = witnessed
	}
	s.Show(served, s.Forge(served, false, func(in *intruder.Intruder) { s.Check(in.Raw([]byte("withheld"))) }), site.Span(0, 40)...)
	s.Check(s.Start(t.Context(), s.Witnesses...))
	s.Check(s.Wait(t.Context(), s.Witnesses...))
	s.Recover(2, "--source", s.Disk)
	s.Recover(0, "--source", s.Disk, s.Cut())
	s.Serve()
	lost, after := 0, s.Client()
	for i := range rounds {
		if s.HolderOf(after, fmt.Sprintf("10.200.%d.0/24", i)) != "ACME" {
			lost++
		}
	}
	if lost > 0 {
		t.Errorf("%d of %d saved rounds are lost, though two honest mirrors hold them", lost, rounds)
	}
}
