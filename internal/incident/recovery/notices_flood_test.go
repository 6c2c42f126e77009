package recovery_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/notices"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict"
)

// notices returns each holder's, in the order of their parts, as their readers verify them.
func (s *scene) notices() map[entry.HolderID][]*notice.Notice {
	s.Helper()
	all := map[entry.HolderID][]*notice.Notice{}
	c := must(certificate.Parse(must(os.ReadFile(s.file("certificate")))))
	s.check(must(notices.Open(s.Context(), s.options.Dir, c, nil)).Write(s.Context(), func(l *notices.Letter) error {
		n, err := notice.Verify(s.chain, l.File)
		all[l.Holder] = append(all[l.Holder], n)
		return err
	}))
	return all
}

// forged returns an entry that a stranger signed.
func (s *scene) forged(context entry.Hash, op entry.Op) []byte {
	change := &entry.Change{Context: context, Stamp: entry.Stamp{Seen: s.Head.Size}, Op: op}
	change.Sign(s.Key("stranger"))
	return change.Bytes()
}

func (s *scene) theft() entry.Op {
	return &entry.Transfer{From: s.Probe.Holder, To: entry.Pool, Range: must(number.Parse("203.0.113.0/24"))}
}

func tellsOf(n *notice.Notice, index uint64) bool {
	return slices.ContainsFunc(n.Undone, func(u notice.Undone) bool { return u.Index == index })
}

func TestAFloodAboutAHolderCrowdsNothingOutOfItsNotices(t *testing.T) {
	const flood = 10_001
	s, in, replica := breakIn(t)
	context := must(certificate.Parse(must(os.ReadFile(s.file("certificate"))))).Records[0].Context()
	junk := slices.Repeat([][]byte{s.forged(context, s.rename("junk"))}, flood)
	s.check(in.Raw(junk...))
	theft := in.Size()
	s.check(in.Raw(s.forged(context, s.theft())))
	s.save(in)
	s.options = s.attempt("second", append(s.options.Sources.Locations, replica)...)
	s.recover()
	parts, told := s.notices()[s.Probe.Holder], 0
	for _, n := range parts {
		told += len(n.Undone)
		if len(n.Undone) > 10_000 {
			t.Errorf("one notice lists %d changes", len(n.Undone))
		}
	}
	if !tellsOf(parts[0], theft) || told != flood+1 {
		t.Errorf("the first notice has the theft: %t; all tell of %d changes, want %d", tellsOf(parts[0], theft), told, flood+1)
	}
}

// afterAFlood recovers from a flood, and has an intruder log some entries in the next epoch, from index first on.
func afterAFlood(t *testing.T, forge func(*scene, entry.Hash) [][]byte) (_ *scene, first uint64) {
	s := generateOld(t, history.Standard, history.MinChanges)
	s.startWitnesses()
	s.witnessJunk("replica0", slices.Repeat([][]byte{s.forged(s.chain.Current().Context, s.rename("junk"))}, verdict.MaxListed+100))
	s.startMirrors()
	chain := s.recover().Verified.Chain.WithAddresses(s.chain.Addresses())
	replica := t.TempDir()
	s.check(must(archive.Open(replica, archive.Options{Trust: s.chain, Seed: s.seed()})).Close())
	in := must(intruder.Break(replica, chain, s.options.LogKey))
	first = in.Size()
	s.check(in.Raw(forge(s, chain.Current().Context)...))
	s.save(in)
	s.check(in.Close())
	dir := s.options.Dir
	s.options = s.attempt("second", s.options.Sources.Locations...)
	s.options.Dir = dir
	return s, first
}

func TestAFloodThatAnEarlierRecoverySetAsideIsNoNewIncident(t *testing.T) {
	t.Parallel()
	for _, fresh := range []int{0, verdict.MaxListed + 500} {
		t.Run(fmt.Sprint(fresh), func(t *testing.T) {
			s, _ := afterAFlood(t, func(s *scene, context entry.Hash) [][]byte {
				return slices.Repeat([][]byte{s.forged(context, s.rename("junk"))}, fresh)
			})
			f := s.recover().Findings
			if impact := explain.NewCase(f).Impact(); f.Unlisted == 0 || impact.IsEmpty() != (fresh == 0) || impact.Proven != fresh || impact.Judged != 0 {
				t.Errorf("with %d new forgeries, and %d verdicts unlisted: %s", fresh, f.Unlisted, impact.Sentences())
			}
		})
	}
}

func TestNoticesDoNotRepeatAnEarlierRecoverysFlood(t *testing.T) {
	s, theft := afterAFlood(t, func(s *scene, context entry.Hash) [][]byte { return [][]byte{s.forged(context, s.theft())} })
	if impact := explain.NewCase(s.recover().Findings).Impact(); impact.Proven != 1 || impact.Judged+impact.Dependent != 0 {
		t.Errorf("only the theft is new: %s", impact.Sentences())
	}
	parts := s.notices()[s.Probe.Holder]
	if len(parts) != 1 || len(parts[0].Undone) != 1 || !tellsOf(parts[0], theft) {
		t.Errorf("%d notices, and the first tells of %d changes: want only the new theft", len(parts), len(parts[0].Undone))
	}
}
