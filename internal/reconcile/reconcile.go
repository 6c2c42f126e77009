// Package reconcile works out the changes that make a registry's custodial holders,
// and its pool, agree with a later dump of the database that it was founded from.
//
// Each change is tried on a copy of the state by the leader's own rules, so a dry run
// is exact. Nothing is remembered between runs: whatever an interrupted one left
// undone is still a difference. docs/moving-in.md has the rules.
package reconcile

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/custody"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Plan is what a dump calls for.
type Plan struct {
	// Steps are to be submitted in order.
	Steps []Step
	// Moves is how many of the first steps enrol holders and move numbers.
	Moves int
	// Alarms are the differences that concern a holder which signs for itself. No step touches those.
	Alarms []string
	// Refused are the differences that no leader would admit.
	Refused []string
	Losses  Losses
}

// AfterMoves returns the other steps, but for those about records that reach numbers which failed to move, as in
// a pause of transfers. Those would delete the rows and routes of a holder that still has the numbers, and write none.
func (p *Plan) AfterMoves(failed []entry.Op) []Step {
	var unmoved, written []number.Range
	for _, op := range failed {
		switch op := op.(type) {
		case *entry.Transfer:
			unmoved = append(unmoved, op.Range)
		case *entry.AddNumbers:
			unmoved = append(unmoved, op.Range)
		}
	}
	steps := slices.Clone(p.Steps[p.Moves:])
	for _, step := range steps {
		if op, ok := step.Op.(*entry.RecordOp); ok {
			written = append(written, op.Name.Range)
		}
	}
	// A record and those that replace it overlap, so they lie in one stretch.
	stuck, stretches := unionOf(unmoved), unionOf(written)
	return slices.DeleteFunc(steps, func(step Step) bool {
		op, ok := step.Op.(*entry.RecordOp)
		return ok && len(spans.Overlapping(stuck, spans.Overlapping(stretches, op.Name.Range)[0].Range)) > 0
	})
}

// A Step is a change, and how many of the keys it needs, from the first on.
type Step struct {
	*client.Change
	Signers int
}

// Signers puts the custodian's key first, and refuses any that is neither it nor the registrar's.
func Signers(s rules.Reader, keys []*sig.PrivateKey) ([]*sig.PrivateKey, error) {
	custodian, err := custody.Named(s)
	if err != nil {
		return nil, err
	}
	if orders, err := custody.Appoint(s, custodian); err != nil || len(orders) > 0 {
		return nil, errors.Join(errors.New("some custodial holders have no custodian: the trustees give them one with `cadastre custodian bind`"), err)
	}
	at := slices.IndexFunc(keys, func(key *sig.PrivateKey) bool { return key.Public() == custodian })
	if at < 0 {
		return nil, fmt.Errorf("no --key is the custodian's, which is %s", custodian)
	}
	signers := []*sig.PrivateKey{keys[at]}
	for _, key := range keys {
		switch {
		case slices.ContainsFunc(signers, func(k *sig.PrivateKey) bool { return k.Public() == key.Public() }):
		case s.Contact(entry.Pool, key.Public()).Live:
			signers = append(signers, key)
		default:
			return nil, fmt.Errorf("key %s is neither the custodian's nor the registrar's: leave it out", key.Public())
		}
	}
	return signers, nil
}

// Make compares the state of a log of this size with the chunks of an import. The keys are from Signers, and sign nothing here.
// importedRows are the holdings that the registry was founded with, in order.
func Make(s *state.State, size uint64, importedRows []number.Range, chunks iter.Seq[[]byte], keys []*sig.PrivateKey, now time.Time) (*Plan, error) {
	d, err := readDump(chunks)
	if err != nil {
		return nil, err
	}
	t := &trial{Txn: s.Begin(), index: size, drafter: custody.NewDrafter(s, size, now), now: now}
	t.plan.Losses.Records = map[string]Share{}
	for _, key := range keys {
		t.keys = append(t.keys, key.Public())
	}
	holders := matchHolders(t, d)
	disputed := moveNumbers(t, holders, d.holdings)
	t.plan.Moves = len(t.plan.Steps)
	t.listRows(d, importedRows)
	(&recordWriter{t, holders, disputed}).run(s, d)
	// A transfer is refused if its buyer has just changed its country, so fields come last.
	holders.describe(d)
	return &t.plan, t.lacksKey
}

// A trial is a copy of the state, with the plan so far applied.
type trial struct {
	*state.Txn
	plan    Plan
	index   uint64
	drafter *custody.Drafter
	keys    []sig.PublicKey
	now     time.Time
	// lacksKey spoils the whole plan, which might otherwise delete a record and not write its successor.
	lacksKey error
}

// try adds op to the plan if a leader would admit it. The registrar signs only what needs it.
func (t *trial) try(op entry.Op) (id entry.ID, err error) {
	change := t.drafter.Draft(op)[0]
	if err := change.Check(); err != nil {
		return id, err
	}
	for _, signers := range []int{1, len(t.keys)} {
		act := &rules.Act{Index: t.index, ID: change.ID(), Context: change.Context, Stamp: change.Stamp, Op: op, Signers: t.keys[:signers]}
		if err = rules.Admit(t.Txn, act, t.now); err == nil {
			rules.Apply(t.Txn, act)
			t.index++
			t.plan.Steps = append(t.plan.Steps, Step{change, signers})
			return act.ID, nil
		}
	}
	return id, err
}

// do is try, but notes a refusal in the plan.
func (t *trial) do(op entry.Op) (entry.ID, bool) {
	id, err := t.try(op)
	if err == nil {
		return id, true
	}
	t.refuse("%.200s: %v", op, err)
	if r, ok := errors.AsType[*rules.Refusal](err); ok && t.lacksKey == nil && (r.Code == rules.RefusedApproval || r.Code == rules.NoAuthority.String()) {
		t.lacksKey = fmt.Errorf("nothing was sent; give the registrar's --key too, as many as the pool's threshold asks for: %.200s: %w", op, err)
	}
	return id, false
}

func (t *trial) refuse(format string, args ...any) {
	t.plan.Refused = append(t.plan.Refused, fmt.Sprintf(format, args...))
}

func (t *trial) alarm(format string, args ...any) {
	t.plan.Alarms = append(t.plan.Alarms, fmt.Sprintf(format, args...))
}

// A dump is what an import of the later files would hold.
type dump struct {
	holders, records []entry.Imported
	holdings         []holding // in order
}

type holding struct {
	number.Range
	holder entry.HolderID
}

func readDump(chunks iter.Seq[[]byte]) (d *dump, err error) {
	d = new(dump)
	var items []entry.Imported
	for chunk := range chunks {
		if _, items, err = entry.AppendImport(items[:0], chunk); err != nil {
			return nil, err
		}
		for _, item := range items {
			switch item.What {
			case entry.ImportHolder:
				d.holders = append(d.holders, item)
			case entry.ImportHolding:
				d.holdings = append(d.holdings, holding{item.Name.Range, item.Holder})
			case entry.ImportRecord:
				d.records = append(d.records, item)
			}
		}
	}
	slices.SortFunc(d.holdings, func(a, b holding) int { return a.Compare(b.Range) })
	return d, nil
}
