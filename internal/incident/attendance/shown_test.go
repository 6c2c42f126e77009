package attendance

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// eachEdit changes every part of a value in turn, calls try, and puts it back. So it finds fields that are added later.
// A list also loses its last element, and one that is empty gains one.
func eachEdit(v reflect.Value, path string, try func(path string)) {
	was := reflect.New(v.Type()).Elem()
	was.Set(v)
	defer v.Set(was)
	switch v.Kind() {
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				eachEdit(value, strings.TrimPrefix(path+"."+field.Name, "."), try)
			}
		}
		return
	case reflect.Array:
		eachEdit(v.Index(v.Len()-1), path, try)
		return
	case reflect.Pointer:
		if !v.IsNil() {
			eachEdit(v.Elem(), path, try)
			return
		}
		v.Set(reflect.New(v.Type().Elem()))
	case reflect.Slice:
		if v.Len() == 0 {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
			break
		}
		for i := range v.Len() {
			eachEdit(v.Index(i), path, try)
		}
		v.SetLen(v.Len() - 1)
	case reflect.String:
		v.SetString(v.String() + "x")
	case reflect.Bool:
		v.SetBool(!v.Bool())
	case reflect.Int, reflect.Int64:
		v.SetInt(v.Int() ^ 1)
	default:
		v.SetUint(v.Uint() ^ 1)
	}
	try(path)
}

// tryEveryField wants each edit to change what says returns, unless its field is excused. No excuse may be needless.
func tryEveryField[T any](t *testing.T, value *T, says func() string, excuses ...string) {
	t.Helper()
	before, needless := says(), slices.Clone(excuses)
	eachEdit(reflect.ValueOf(value).Elem(), "", func(path string) {
		if says() != before {
			return
		}
		isFor := func(excuse string) bool { return strings.HasPrefix(path+".", excuse+".") }
		if needless = slices.DeleteFunc(needless, isFor); !slices.ContainsFunc(excuses, isFor) {
			t.Errorf("another %T.%s goes unsaid", *value, path)
		}
	})
	if len(needless) > 0 {
		t.Errorf("%T needs no excuse for %v", *value, needless)
	}
}

// fullScene has something in each list of the proposal and the record, since only then can its parts be edited.
func fullScene(t *testing.T) (*trust.Chain, *board.Proposal, *trust.Record) {
	chain, p, r := scene(t)
	r.V2, r.Edge, r.Operators, r.Config.Replicas = true, make([]checkpoint.Hash, 2), []sig.PublicKey{commander}, []string{"https://replica.example"}
	r.Bases, r.Escrow = []trust.SignedBase{{BaseID: trusttest.Base(2), Signers: []string{"trustee-0"}}}, trusttest.Sign(chain.Current(), r.Head)
	r.Ruling = rules.Ruling{Stolen: []rules.Theft{{Except: []uint64{5}}}, Void: []rules.Void{{}}, VoidIrregular: &rules.Stretch{Except: []uint64{5}}}
	r.Lost, r.Abandoned, r.Unsaved = []trust.Hole{{First: 4, End: 6}}, []checkpoint.Tree{{Size: 11}}, []checkpoint.Tree{{Size: 12}}
	p.Config, p.Pool.Contacts, p.Operators, p.RecordVersion = r.Config.Clone(), slices.Clone(r.Pool.Contacts), slices.Clone(r.Operators), 3
	p.CutAt, p.Ruling.GiveUp.Entries = new(r.Head), []stitch.Span{{First: 4, End: 6}}
	return chain, p, r
}

func TestTheWordsCoverEveryFieldThatIsSigned(t *testing.T) {
	_, p, r := fullScene(t)
	words := func(s trust.Statement) func() string {
		return func() string { return ceremony.Words(ceremony.Digest(s)) }
	}
	tryEveryField(t, p, p.Words)
	fence := p.Fence()
	tryEveryField(t, fence, words(fence), "Signatures", "Briefing") // The reason names the briefing.
	tryEveryField(t, r, words(r),
		"Config.Mirrors.Members.Stock",                  // which no mirror may be
		"Fence.Registry", "Fence.Epoch", "Fence.Record", // which are not written, as the record's own lines give them
		"Signatures", "Proofs", "Branches", "Cosigned", "Vouches", "Briefing", "Fence.Briefing", "Answers.Escrow") // which are not signed
}

func TestNoFieldOfARecordDepartsUnsaid(t *testing.T) {
	_, p, r := fullScene(t)
	shown := &Shown{Fence: r.Fence.Digest(), Agreed: true, Proposal: p, Ruling: p.Ruling, Effect: &Effect{Lines: []string{"ALICE"}}}
	recomputed := &Recomputed{SameRuling: true, Effect: &Effect{Lines: []string{"ALICE"}}}
	changes := func() string { return strings.Join(shown.Changes(r, recomputed).Lines, "\n") }
	if changes() != "" {
		t.Fatal(changes())
	}
	tryEveryField(t, recomputed, changes,
		"State",           // in which the members are looked up
		"Effect.FromBase") // which is how the check was made, and nothing that the record does
	tryEveryField(t, r, changes,
		// ceremony.NewReview refuses any other.
		"Registry", "Epoch", "Previous", "Import",
		// The check recomputes these, and compares the ruling and the verdicts.
		"StateRoot", "QuarantineRoot", "VerdictIndex", "Ruling",
		// These follow from the head, which nobody knows before the fence. The check holds them to the answers and the vouches.
		"Edge", "Answers", "Escrow", "Bases", "Fence.Signatures",
		// So do these, within the cut and the losses that were shown. The second screen always lists them.
		"Lost", "Abandoned", "Unsaved",
		// These are not signed.
		"Signatures", "Proofs", "Branches", "Cosigned", "Vouches", "Briefing", "Fence.Briefing")
}

func TestNoFieldOfAProposalGoesUnshown(t *testing.T) {
	chain, p, _ := fullScene(t)
	p.Members, p.DropBases = []ceremony.MemberKey{{Holder: "ALICE"}}, []string{"all"}
	tryEveryField(t, p, func() string { return fmt.Sprint(p.Describe(chain), p.Check(chain)) },
		"Drafter",    // which gives no power
		"CutAt.Root", // which each trustee must type
		// The replay shows what these do.
		"Ruling.Version", "Ruling.Stolen", "Ruling.Void", "Ruling.Irregular", "Ruling.Keep", "Ruling.VoidIrregular", "Ruling.Revive", "Ruling.ReviveUntried")
}

func TestARecordIsShownWholeAfterANo(t *testing.T) {
	_, p, r := scene(t)
	for _, fence := range []trust.Hash{r.Fence.Digest(), {1}} {
		shown := &Shown{Fence: fence, Proposal: p, Version: r.Version(), Effect: new(Effect)}
		if c := shown.Changes(r, &Recomputed{SameRuling: true, Effect: new(Effect)}); !c.OfKeys || !c.OfRuling {
			t.Errorf("the keys and the ruling that were refused are left out: %+v", c)
		}
	}
}

func TestEachDepartureFromWhatWasShownIsTold(t *testing.T) {
	for want, edit := range map[string]func(*Shown, *trust.Record, *Recomputed){
		"":                   func(*Shown, *trust.Record, *Recomputed) {},
		"You said no":        func(s *Shown, _ *trust.Record, _ *Recomputed) { s.Agreed = false },
		"ANOTHER FENCE":      func(s *Shown, _ *trust.Record, _ *Recomputed) { s.Fence[0]++ },
		"without a proposal": func(s *Shown, _ *trust.Record, _ *Recomputed) { s.Proposal = nil },
		"was not known":      func(s *Shown, _ *trust.Record, _ *Recomputed) { s.Effect = nil },
		"+ Log key":          func(_ *Shown, r *trust.Record, _ *Recomputed) { r.Config.LogKey = thief },
		"+ Operator's key":   func(_ *Shown, r *trust.Record, _ *Recomputed) { r.Operators = []sig.PublicKey{thief} },
		"GIVES UP":           func(_ *Shown, r *trust.Record, _ *Recomputed) { r.Lost = []trust.Hole{{End: 1}} },
		"GIVES UP entries that": func(s *Shown, r *trust.Record, _ *Recomputed) {
			s.Ruling.GiveUp.Entries, r.Lost = []stitch.Span{{First: 0, End: 1}}, []trust.Hole{{End: 1}, {First: 4, End: 8}}
		},
		"keeps 2 irregular": func(s *Shown, r *trust.Record, c *Recomputed) { // one was logged since, and the record admits to the other
			s.Ruling.Irregular, s.Effect.Kept, r.KeptIrregular, c.Effect.Kept = findings.Keep, 1, 1, 2
		},
		"a base that was to be dropped": func(s *Shown, r *trust.Record, _ *Recomputed) {
			s.Proposal.DropBases, r.Bases = []string{"all"}, []trust.SignedBase{{}}
		},
		"+ Record:": func(s *Shown, r *trust.Record, _ *Recomputed) {
			s.Version, r.V2, r.Edge = 2, true, make([]checkpoint.Hash, 2)
		},
		"CUTS":         func(_ *Shown, r *trust.Record, _ *Recomputed) { r.Abandoned = append(r.Abandoned, r.Head) },
		"irregular":    func(_ *Shown, r *trust.Record, _ *Recomputed) { r.KeptIrregular = 1 },
		"ADOPTS":       func(_ *Shown, r *trust.Record, _ *Recomputed) { r.Adopted[0]++ },
		"RULING":       func(_ *Shown, _ *trust.Record, c *Recomputed) { c.SameRuling = false },
		"undoes other": func(_ *Shown, _ *trust.Record, c *Recomputed) { c.Effect.Verdicts[0]++ },
		"+ BOB":        func(_ *Shown, _ *trust.Record, c *Recomputed) { c.Effect.Lines = []string{"ALICE", "BOB"} },
	} {
		_, p, r := scene(t)
		shown := &Shown{Fence: r.Fence.Digest(), Agreed: true, Proposal: p, Version: r.Version(), Effect: &Effect{Lines: []string{"ALICE"}}}
		recomputed := &Recomputed{SameRuling: true, Effect: &Effect{Lines: []string{"ALICE"}}}
		edit(shown, r, recomputed)
		if got := strings.Join(shown.Changes(r, recomputed).Lines, "\n"); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

func TestALapsedSaleBeforeTheBaseIsNoChangeSinceTheFence(t *testing.T) {
	_, p, r := scene(t)
	r.KeptIrregular = 1
	shown := &Shown{Fence: r.Fence.Digest(), Agreed: true, Proposal: p, Version: r.Version(), Effect: &Effect{FromBase: true}}
	for keptSince := range uint64(2) {
		if lines := shown.Changes(r, &Recomputed{SameRuling: true, Effect: &Effect{FromBase: true, Kept: keptSince}}).Lines; len(lines) != int(keptSince) {
			t.Errorf("with %d kept after the base, it says %q", keptSince, lines)
		}
	}
}
