package reconcile

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A sale or a deletion ends what only a later step writes again, so a refusal between the two would lose it. There is
// one rule: a step that ends something and the steps on overlapping numbers go together, or wait together.
// They reach the leader as a group, which it admits whole or refuses whole.

// LossGaps is the name under which an operator lets a group go in parts, if no leader could take it whole.
const LossGaps = "gaps"

// A group is steps in the order in which they were tried.
type group []Step

func (t *trial) add(s Step) {
	t.place(&s)
	t.steps = append(t.steps, s)
}

// place sets the numbers on which a step works, and whether it binds the other steps there. The step is yet to be applied.
func (t *trial) place(s *Step) {
	op := s.Op
	// These are read from before the plan, since the step that first cuts a route may have to wait.
	s.unrouted = rules.RoutingEnded(t.before, op)
	s.reach = slices.Concat(s.reach, s.unrouted)
	record, isRecord := op.(*entry.RecordOp)
	if !isRecord {
		if numbers, ok := entry.Addresses(op); ok {
			s.reach = append(s.reach, numbers)
		}
		s.binds = true
		return
	}
	s.reach = append(s.reach, record.Name.Range)
	s.binds = record.Action == entry.CodeDeleteRecord || record.Name.Range.Family == number.ASN // a set and its short name are two steps
	stored, _ := t.wholeRecord(record.Name)
	for field, value := range record.Fields.All() {
		// An edit can end a route, a domain or a row. No other step makes up for the rest of a record.
		s.binds = s.binds || stored.Fields.Get(field) != "" && (routes.IsField(field) || field == rpsl.FieldStatus && value == "")
		if field != routes.FieldAliases {
			continue
		}
		for full := range strings.FieldsSeq(value) { // a short name can pass to a set at another AS number
			if former, ok := t.shortNames()[routes.ShortName(full)]; ok {
				s.reach = append(s.reach, former)
			}
		}
	}
}

// shortNames returns the AS number of the set that had each short name before the plan.
func (t *trial) shortNames() map[string]number.Range {
	if t.namedSets == nil {
		t.namedSets = map[string]number.Range{}
		for full, short := range inforce.ShortNames(t.before) {
			id, _ := rules.SetIDOf(full)
			t.namedSets[short] = id.Numbers()
		}
	}
	return t.namedSets
}

// groupsOf divides steps into groups, in the order of their first steps. Most groups have only one.
func groupsOf(steps []Step) (groups []group) {
	// A run is numbers that binding steps cover with no break. Each step joins the runs that it overlaps.
	type run struct {
		number.Range
		first int // the index of a step in it
	}
	var bound, runs []run
	for i, step := range steps {
		for _, r := range step.reach {
			if step.binds {
				bound = append(bound, run{r, i})
			}
		}
	}
	slices.SortFunc(bound, func(a, b run) int { return a.Compare(b.Range) })
	for _, r := range bound {
		if last := len(runs) - 1; last < 0 || !runs[last].Overlaps(r.Range) {
			runs = append(runs, r)
		} else if runs[last].Last.Less(r.Last) {
			runs[last].Last = r.Last
		}
	}
	// joined leads from each step towards the first of its group.
	joined := make([]int, len(steps))
	for i := range joined {
		joined[i] = i
	}
	firstOf := func(i int) int {
		for ; joined[i] != i; i = joined[i] {
			joined[i] = joined[joined[i]]
		}
		return i
	}
	for i, step := range steps {
		for _, r := range step.reach {
			for _, run := range spans.Overlapping(runs, r) {
				a, b := firstOf(i), firstOf(run.first)
				joined[max(a, b)] = min(a, b)
			}
		}
	}
	groups = make([]group, len(steps))
	for i, step := range steps {
		groups[firstOf(i)] = append(groups[firstOf(i)], step)
	}
	return slices.DeleteFunc(groups, func(g group) bool { return g == nil })
}

// deferEnrolment takes the last step aside, to be sent with the first numbers that its holder gets, or not at all.
// The next run could not tell a holder that never got any from one that has left.
func (t *trial) deferEnrolment(id entry.HolderID) {
	last := len(t.steps) - 1
	t.plan.enrolments[id], t.steps = t.steps[last], t.steps[:last]
}

// withhold takes out each group that has a step which is refused or held, and names the steps that wait.
func (p *Plan) withhold(held func(Step) error) {
	p.groups = nil
	unsent := maps.Clone(p.enrolments)
	p.tried = slices.DeleteFunc(p.tried, func(g group) bool {
		var refused []string
		var waiting, whole group
		var newcomers []entry.HolderID
		for _, step := range g {
			if step.refusal != "" {
				refused = append(refused, step.refusal)
			} else if err := held(step); err != nil {
				refused = append(refused, describeRefusal(step.Op, err))
			} else {
				waiting = append(waiting, step)
			}
			if id, ok := step.buyer(); ok && unsent[id].Change != nil && !slices.Contains(newcomers, id) {
				whole, newcomers = append(whole, unsent[id]), append(newcomers, id)
			}
		}
		if whole = append(whole, g...); refused == nil && !p.acceptsGaps {
			refused = whole.oversize()
		}
		if refused != nil {
			p.Refused, p.Waiting = append(p.Refused, refused...), append(p.Waiting, waiting.describe()...)
			return true
		}
		for _, id := range newcomers {
			delete(unsent, id)
		}
		p.groups = append(p.groups, whole)
		return false
	})
	p.Steps = slices.Concat(p.groups...)
}

func (s Step) buyer() (id entry.HolderID, isTransfer bool) {
	if s.Change != nil { // a set that could not be drafted has none
		if op, ok := s.Op.(*entry.Transfer); ok {
			return op.To, true
		}
	}
	return id, false
}

// oversize objects to a group that no leader could take whole.
func (g group) oversize() []string {
	if new(request).take(g) == len(g) {
		return nil
	}
	named := g[max(0, slices.IndexFunc(g, func(s Step) bool { return s.Op.Code() == entry.CodeTransfer }))]
	return []string{fmt.Sprintf("%s: it is one of %d changes that belong together, which a leader cannot take at once. "+
		"With --accept-loss %s they go in parts, and a hold or a crash in between leaves records missing until the next run", describe(named.Op), len(g), LossGaps)}
}

// Holds are the operators' pause and holds, of which the state knows nothing.
type Holds interface {
	Refusal(c *entry.Change, now time.Time, unrouted ...number.Range) error
}

// Heed counts as refused the steps that the operators hold back, and has the rest of their groups wait.
func (p *Plan) Heed(holds Holds, keys []*sig.PrivateKey, now time.Time) {
	signatures := make([]entry.Signature, len(keys))
	for i, key := range keys {
		signatures[i].Key = key.Public()
	}
	p.withhold(func(step Step) error {
		return holds.Refusal(&entry.Change{Op: step.Op, Signatures: signatures[:step.Signers]}, now, step.unrouted...)
	})
}

// requestBytes leaves room for signatures in a leader's round, which takes less than the client's request does.
const requestBytes = 11 << 20

// A request counts what is to be sent at once.
type request struct{ changes, bytes int }

// take adds the steps of a group, and returns how many of them fit. One step always fits an empty request.
func (r *request) take(g group) int {
	isEmpty, reads := r.changes == 0, 0
	for taken, step := range g {
		for _, c := range append(slices.Clip(step.Pages), step.Change.Change) {
			r.changes, r.bytes = r.changes+1, r.bytes+len(c.Bytes())
		}
		// The leader's state may have grown since the plan, so that keeps to half of the reads.
		if (r.changes > api.MaxBulkChanges || r.bytes > requestBytes || reads > api.MaxGroupReads/2) && (taken > 0 || !isEmpty) {
			return taken
		}
		reads += step.reads
	}
	return len(g)
}

func (g group) describe() (lines []string) {
	for _, step := range g {
		lines = append(lines, describe(step.Op))
	}
	return lines
}

func describe(op entry.Op) string { return fmt.Sprintf("%.200s", op) }

func describeRefusal(op entry.Op, err error) string { return fmt.Sprintf("%s: %v", describe(op), err) }
