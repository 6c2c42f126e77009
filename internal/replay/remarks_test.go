package replay

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// remarksOf gives each remark in words, by the label of its entry.
func (s *script) remarksOf(r *Result) map[string]string {
	labels := map[uint64]string{}
	for label, index := range s.labels {
		labels[index] = label
	}
	all, isLateOrder := map[string]string{}, r.LateOrders()
	for remark := range r.Remarks(0) {
		if remark.FalseClaim {
			remark.Irregular = rules.FalseClaim
		}
		if isLateOrder(remark) {
			remark.Irregular = rules.LateOrder
		}
		if remark.Reasons == (Reasons{Stated: remark.Stated, RecordOrder: remark.RecordOrder}) {
			continue
		}
		label, ok := labels[remark.Index]
		if !ok {
			label = fmt.Sprint("entry ", remark.Index)
		}
		all[label] = remark.Irregular.String()
		if remark.Swells && remark.Irregular == rules.Regular {
			all[label] = rules.SwellsAnswers.String()
		}
		if remark.Voided {
			all[label] += " voided"
		}
		if remark.Forged != rules.None {
			all[label] += " " + remark.Forged.String()
		}
		if remark.Stolen {
			all[label] += " stolen"
		}
	}
	return all
}

// checkEveryWay replays in bulk, on the trie, in shares and from saved progress.
func (s *script) checkEveryWay(pending rules.Ruling, want map[string]string) {
	s.t.Helper()
	job := func(size uint64) Job {
		job := s.job(size)
		job.Pending = pending
		return job
	}
	ways := map[string]func(*Job){
		"in bulk":     func(j *Job) { j.Workers = 12 },
		"on the trie": func(j *Job) { j.CheckSeals = true },
		"in shards":   func(j *Job) { j.Shards = 3 },
		"resumed": func(j *Job) {
			var saved bytes.Buffer
			if err := s.run(job(s.size() - 2)).Save(&saved); err != nil {
				s.t.Fatal(err)
			}
			j.From = must(Load(&saved))
		},
	}
	first := s.run(job(s.size()))
	for how, change := range ways {
		j := job(s.size())
		change(&j)
		r := s.run(j)
		s.check(r)
		if got := s.remarksOf(r); !maps.Equal(got, want) {
			s.t.Errorf("%s, the remarks are\n%v, not\n%v", how, got, want)
		}
		if r.State.Root() != first.State.Root() {
			s.t.Errorf("%s, the state differs", how)
		}
	}
}

// irregularities is a log with one change of each kind, each followed by verdict.
func irregularities(t *testing.T, verdict string) (*script, map[string]string) {
	var text strings.Builder
	want := map[string]string{}
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	irregular := func(label string, kind rules.Irregularity, change string) {
		line("%s: %s %s", label, change, verdict)
		want[label] = kind.String()
	}
	line("registrar add 10/8\na+registrar enrol alpha a\nb+registrar enrol beta b\nregistrar+a transfer pool alpha 10.1/16")
	line("t1+t2+b transfer alpha beta 10.1.255/24 # an order needs no approval")
	irregular("sale", rules.Unapproved, "a+b transfer alpha beta 10.1.254/24")
	irregular("alone", rules.Unapproved, "c enrol gamma c")
	irregular("twin", rules.TakenHandle, "d+registrar enrol ALPHA d")
	irregular("number", rules.BadHandle, "e+registrar enrol 10.0.0.0 e")
	for i := range rules.MaxContacts - 1 {
		line("a contact alpha k%d edit", i)
	}
	line("a contact alpha k0 manage # which is no new contact\na remove alpha k1\na contact alpha k1 edit")
	irregular("staff", rules.TooManyContacts, "a contact alpha extra edit")
	irregular("wide", rules.PartOfName, "a create alpha 10.1.0.0-128.0.0.0@10.1.0.0/32 descr=x")
	irregular("grave", rules.PartOfName, "a delete alpha 10.1.0.0-129.0.0.0@10.1.0.0/32")
	line("a create alpha 10.1.2/24 descr=x")
	for i := range rules.MaxCrowd - 1 {
		line("a create alpha 10.1.2.%d-10.1.2.200 descr=x", i)
	}
	line("a delete alpha 10.1.2.3-10.1.2.200\na create alpha 10.1.2.3-10.1.2.200 descr=again")
	irregular("crowd", rules.Crowded, "a create alpha 10.1.2.99-10.1.2.200 descr=x")
	// So many edits in a row make the record busy, and it then grows without gaining a field.
	big := strings.Repeat("x", entry.MaxFieldValue)
	line("a create alpha 10.1.3/24 a=1 b=1 c=1 d=1\ntimes 20 a edit alpha 10.1.3/24 a=%s b=%s c=%s", big, big, big)
	irregular("large", rules.TooLarge, "a edit alpha 10.1.3/24 d="+big)
	line("a edit alpha 10.1.3/24 a=small")
	return parseScript(t, text.String()), want
}

func TestEveryReplayFindsWhatOnlyAdmissionRefuses(t *testing.T) {
	s, want := irregularities(t, "")
	s.checkEveryWay(rules.Ruling{}, want)
}

func TestARulingOnAStretchVoidsOnlyItsIrregularChanges(t *testing.T) {
	s, want := irregularities(t, "=> voided voided")
	stretch := &rules.Stretch{First: s.labels["alone"], End: s.size(), Except: []uint64{s.labels["number"]}}
	for label := range want {
		if label == "sale" || label == "number" {
			delete(s.want, s.labels[label])
		} else {
			want[label] += " voided"
		}
	}
	s.checkEveryWay(rules.Ruling{VoidIrregular: stretch}, want)
}

func TestALaterRulingDoesNotWidenARulingOnAStretch(t *testing.T) {
	s := parseScript(t, `
		hire: registrar contact pool clerk transfer => voided voided
		innocent: a+clerk enrol alpha a
		squatter: b enrol beta b => voided voided
		recover registrar2
		void hire
		recover registrar3
		registrar3 add 10/8
		registrar3 add 11/8`)
	s.epochs[1].Ruling.VoidIrregular = &rules.Stretch{End: s.epochs[1].Index}
	s.checkEveryWay(rules.Ruling{}, map[string]string{"innocent": "unapproved"})
}

func TestWhatAStolenKeyOnlyApprovedStandsAndIsRemarked(t *testing.T) {
	s := parseScript(t, `
		registrar add 10/8
		a+registrar enrol alpha a
		registrar+a transfer pool alpha 10.1/16
		shell: s+registrar enrol shell s
		sale: a+s+registrar transfer alpha shell 10.1/16
		stolen registrar shell
		holds 10.1/16 shell`)
	s.checkEveryWay(s.ruling, map[string]string{"shell": "regular stolen", "sale": "regular stolen"})
}

func TestAProvenForgeryIsStillProvenOnceItsKeyIsRuledStolen(t *testing.T) {
	s := parseScript(t, `
		registrar add 10/8
		a+registrar enrol alpha a
		registrar+a transfer pool alpha 10.1/16
		forged: registrar contact alpha mole edit => voided voided
		record: registrar create alpha 10.1/24 descr=x => voided voided
		valid: registrar add 11/8 => voided voided
		dependent: registrar create pool 11/24 descr=x => voided voided
		stolen registrar forged`)
	s.checkEveryWay(s.ruling, map[string]string{"forged": "regular no-authority", "record": "regular no-authority"})
}

func TestProgressWithoutRemarksOpensAndHidesNoIrregularChange(t *testing.T) {
	s, want := irregularities(t, "")
	old := s.run(s.job(s.size()))
	old.remarks = nil
	var none bytes.Buffer
	if err := old.remarks.Save(&none); err != nil {
		t.Fatal(err)
	}
	// Version 2 is the same but for its header, the gaps and the list before the snapshot.
	var snapshot bytes.Buffer
	if err := old.State.WriteSnapshot(&snapshot); err != nil {
		t.Fatal(err)
	}
	older := savedAs(savedHeaderV2, s.savedV4(old, slices.Collect(old.Review())))
	lists := older[:len(older)-snapshot.Len()-none.Len()]
	job := s.job(s.size())
	job.From = must(Load(bytes.NewReader(slices.Concat(lists, snapshot.Bytes()))))
	if got := s.remarksOf(s.run(job)); !maps.Equal(got, want) {
		t.Errorf("the remarks are %v, not %v", got, want)
	}
}

func TestEveryReplayNotesADisplacedPage(t *testing.T) {
	s := parseScript(t, swellingHolders+`
		registrar+a transfer pool alpha 10.1/16
		a create alpha own:10.1.0.1/32 as-set-page=AS1:AS-OLD
		over: a edit alpha own:10.1.0.1/32 as-set-page=AS1:AS-NEW
		a edit alpha own:10.1.0.1/32 descr=x`)
	s.epochs[0].Version = rules.MoveAsideVersion
	s.checkEveryWay(rules.Ruling{}, map[string]string{"over": "regular"})
}

func TestEveryReplayMovesAnEditAside(t *testing.T) {
	s := parseScript(t, swellingHolders+`
		registrar+a transfer pool alpha 10.1/16
		a create alpha own:10.1.0.1/32 as-set-edit-00=first
		a edit alpha own:10.1.0.1/32 as-set-edit-00=second
		a edit alpha own:10.1.0.1/32 as-set-edit-00=third`)
	s.epochs[0].Version = rules.MoveAsideVersion
	s.checkEveryWay(rules.Ruling{}, map[string]string{})
	record := s.run(s.job(s.size())).State.Record(entry.Name{Kind: entry.KindHolding, Range: must(number.Parse("10.1.0.1"))})
	for _, value := range []string{"first", "second", "third"} {
		if !bytes.Contains(record, []byte(value)) {
			t.Errorf("the record lacks the %s edit: %q", value, record)
		}
	}
}
