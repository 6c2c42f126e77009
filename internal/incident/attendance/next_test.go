package attendance

import (
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/sig"
)

var commander, thief = sig.PublicKey{1}, sig.PublicKey{2}

// proposal and record are drafts by one drafter, changed by some edits.
func proposal(words string, by sig.PublicKey, edits ...func(*Draft)) Draft {
	d := Draft{Words: words, FenceWords: words, Drafter: by}
	for _, edit := range edits {
		edit(&d)
	}
	return d
}

func record(words string, by sig.PublicKey, edits ...func(*Draft)) Draft {
	d := proposal(words, by, edits...)
	d.FenceWords, d.HasRecord = "P", true
	return d
}

func ready(d *Draft)   { d.Ready = true }
func quorum(d *Draft)  { d.QuorumReady = true }
func anyway(d *Draft)  { d.FenceAnyway = true }
func byHand(d *Draft)  { d.ByHand = true }
func fenced(d *Draft)  { d.Fenced = true }
func right(d *Draft)   { d.Right = true }
func agreed(d *Draft)  { d.Agreed = true }
func refused(d *Draft) { d.Refused = true }
func passed(d *Draft)  { d.PassedOver = true }

func TestTheNextStep(t *testing.T) {
	fresh, heardP := Facts{}, Facts{Heard: "P", Drafter: commander}
	due, rival := proposal("P", commander, ready, quorum), proposal("T", thief, ready, quorum)
	for _, c := range []struct {
		name   string
		facts  Facts
		drafts []Draft
		want   Step
	}{
		{"an empty mailbox", fresh, nil, Step{AwaitProposal, -1}},
		{"only the colleagues are ready", fresh, []Draft{proposal("P", commander, quorum)}, Step{GetReady, 0}},
		{"only this trustee is", fresh, []Draft{proposal("P", commander, ready)}, Step{AwaitQuorum, 0}},
		{"all are", fresh, []Draft{due}, Step{AskFence, 0}},
		{"fence anyway", fresh, []Draft{proposal("P", commander, anyway)}, Step{AskFence, 0}},
		{"by hand, and not ready", fresh, []Draft{proposal("P", commander, byHand)}, Step{GetReady, 0}},
		{"by hand, and ready", fresh, []Draft{proposal("P", commander, byHand, ready)}, Step{AskFence, 0}},
		{"the fence is signed", heardP, []Draft{proposal("P", commander, ready, quorum, agreed)}, Step{AwaitRecord, 0}},
		{"it is signed in haste", heardP, []Draft{proposal("P", commander, anyway, agreed)}, Step{GetReady, 0}},
		{"late, after the fence", fresh, []Draft{proposal("P", commander, anyway, fenced)}, Step{GetReady, 0}},
		{"late, after the record", fresh, []Draft{record("R", commander)}, Step{CheckRecord, 0}},
		{"the record is right", heardP, []Draft{record("R", commander, right)}, Step{AskRecord, 0}},
		{"it has gone to an offline key", heardP, []Draft{record("R", commander, right, agreed)}, Step{AwaitKey, 0}},
		{"a no", fresh, []Draft{proposal("P", commander, ready, quorum, refused)}, Step{AwaitProposal, -1}},
		{"a draft after a no", fresh, []Draft{proposal("T", thief, refused), due}, Step{AskFence, 1}},
		{"a new draft after a yes", heardP, []Draft{proposal("Q", commander, ready, quorum)}, Step{AskFence, 0}},

		{"a colleague lags while the question is up", Facts{FenceAsked: "P"}, []Draft{proposal("P", commander)}, Step{AskFence, 0}},
		{"the record comes while it is up", Facts{FenceAsked: "P"}, []Draft{record("R", commander, right)}, Step{AskFence, 0}},
		{"a rival comes while it is up", Facts{FenceAsked: "P"}, []Draft{due, rival}, Step{AskWhich, -1}},

		{"two commanders", fresh, []Draft{due, rival}, Step{AskWhich, -1}},
		{"one is named", heardP, []Draft{rival, proposal("P", commander, ready, quorum)}, Step{AskFence, 1}},
		{"and is not ready", heardP, []Draft{proposal("T", thief, passed), proposal("P", commander)}, Step{GetReady, 1}},
		{"a new rival stops no check", heardP, []Draft{rival, proposal("P", commander)}, Step{AskWhich, 1}},
		{"the named one is gone", heardP, []Draft{proposal("T", thief, ready, quorum, passed)}, Step{AskWhich, -1}},
		{"its record, beside a thief's", heardP, []Draft{record("X", thief, right), record("R", commander, right)}, Step{AskRecord, 1}},
		{"a thief's record in its slot", heardP, []Draft{record("X", thief, right)}, Step{AskWhich, -1}},
		{"its old proposal, replayed beside its record", heardP, []Draft{proposal("P", commander, ready, agreed), record("R", commander)}, Step{AskWhich, 0}},
		{"two of its records", heardP, []Draft{record("Q", commander, right), record("R", commander, right)}, Step{AskWhich, -1}},
		{"its record by hand", heardP, []Draft{record("R", sig.PublicKey{}, byHand, right), proposal("O", commander, passed)}, Step{AskRecord, 0}},

		{"a swap", Facts{Withdrawn: "P"}, []Draft{rival}, Step{AskWhich, -1}},
		{"a swap by the same drafter", Facts{Heard: "P", Drafter: commander, Withdrawn: "Q"}, []Draft{record("R", commander, right)}, Step{AskWhich, -1}},
		{"a swap for what was named earlier", Facts{Heard: "P", Drafter: commander, Withdrawn: "Q"}, []Draft{due}, Step{AskWhich, -1}},
		{"a swap for a record that was named earlier", Facts{Heard: "Q", Drafter: commander, Withdrawn: "R"}, []Draft{record("Q", commander, right), record("R", commander, right)}, Step{AskWhich, -1}},
		{"the named draft is back, beside a rival", Facts{Heard: "P", Drafter: commander, Withdrawn: "P"}, []Draft{rival, due}, Step{AskFence, 1}},
		{"the same draft is back", Facts{Withdrawn: "P"}, []Draft{due}, Step{AskFence, 0}},
	} {
		if c.facts.Drafts = c.drafts; Next(c.facts) != c.want {
			t.Errorf("%s: got %v, want %v", c.name, Next(c.facts), c.want)
		}
	}
}

func TestNoFactsLeadToAQuestionAboutWhatIsUncheckedOrUnnamed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	words, drafters := []string{"P", "Q", "R", ""}, []sig.PublicKey{commander, thief, {}}
	asked := 0
	for range 20_000 {
		f, open := Facts{Heard: words[random.IntN(4)], Drafter: drafters[random.IntN(3)], Withdrawn: words[random.IntN(4)]}, 0
		for _, w := range words[:1+random.IntN(3)] {
			d := []func(string, sig.PublicKey, ...func(*Draft)) Draft{proposal, record}[random.IntN(2)](w, drafters[random.IntN(3)])
			for _, edit := range []func(*Draft){ready, quorum, anyway, byHand, fenced, right, agreed, refused, passed} {
				if random.IntN(2) == 0 {
					edit(&d)
				}
			}
			if f.Drafts = append(f.Drafts, d); !d.Refused {
				open++
			}
		}
		step := Next(f)
		if step.Action != AskFence && step.Action != AskRecord {
			continue
		}
		asked++
		d := f.Drafts[step.Draft]
		isChecked := d.HasRecord && d.Right || !d.HasRecord && (d.Ready || d.FenceAnyway)
		isKnown := d.Words == f.Heard || f.Withdrawn == "" && (d.Drafter == f.Drafter && d.Drafter != sig.PublicKey{} || d.ByHand && d.FenceWords == f.Heard)
		if d.Refused || d.Agreed || !isChecked || !isKnown && open > 1 || f.Withdrawn != "" && f.Withdrawn != d.Words {
			t.Fatalf("%v for %+v", step, f)
		}
	}
	if asked < 1000 {
		t.Fatalf("only %d cases came to a question", asked)
	}
}

func TestAllTheWordsAreNeededInAnySpelling(t *testing.T) {
	for typed, want := range map[string]bool{" Abacus,  YO-YO zoom.": true, "abacus yo yo zoom": true, "abacus yo-yo": false, "yes": false, "": false} {
		if SameWords(typed, "abacus yo-yo zoom") != want {
			t.Errorf("%q: want %v", typed, want)
		}
	}
}
