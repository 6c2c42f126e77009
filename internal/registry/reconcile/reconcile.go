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
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/custody"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Plan is what a dump calls for.
type Plan struct {
	// Steps are to be submitted in order.
	Steps []Step
	// Moves is how many of the first steps move numbers, or prepare for that.
	Moves int
	// Alarms are the differences that concern a holder which signs for itself. No step touches those.
	Alarms []string
	// Refused are the differences that no leader would admit.
	Refused []string
	// Waiting counts the changes that are left out only because they belong with one that is refused.
	Waiting int
	Losses  Losses
	// Groups says that the replicas heed groups. One that does not would take what follows a refused sale.
	Groups bool

	// preparations is how many of the first steps must be judged before any transfer is sent.
	preparations         int
	drafter              *custody.Drafter
	ofRecords, ofHolders disclosure
	followsObjects       bool
}

// A Step is a change, and how many of the keys it needs, from the first on.
type Step struct {
	*client.Change
	Signers int
	ties    []tie
	// was has the fields of the whole record that a step with ties edits or deletes from. It is nil if there is none.
	was entry.Fields
	// unrouted is its rules.RoutingEnded before the plan, since an earlier step that ends the same route may be held.
	unrouted []number.Range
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

// Past is what an export knows from the log, beyond the state.
type Past interface {
	// ImportedRows are the holdings that the registry was founded with, in order.
	ImportedRows() []number.Range
	ImportedFields() []string
	DayMoved(rules.Holding) string
}

// Make compares the state of a log of this size with files that were read with its StoredSets and rows. The keys are from Signers, and sign nothing here.
func Make(s *state.State, size uint64, past Past, files *importer.Result, keys []*sig.PrivateKey, now time.Time) (*Plan, error) {
	d, err := readDump(files)
	if err != nil {
		return nil, err
	}
	t := &trial{Txn: s.Begin(), before: s, exported: files.StoredRows, index: size, now: now}
	t.plan = Plan{drafter: custody.NewDrafter(s, size, now), Losses: newLosses(files)}
	t.plan.ofRecords, t.plan.ofHolders, t.plan.followsObjects = newDisclosure(), newDisclosure(), followsObjects(s, past)
	for _, key := range keys {
		t.keys = append(t.keys, key.Public())
	}
	holders := matchHolders(t, d)
	writeBeforeMoves(t, holders, d, past)
	t.plan.preparations = len(t.plan.Steps)
	disputed, moved := moveNumbers(t, holders, d.holdings, past)
	t.plan.Moves, t.hasMoved = len(t.plan.Steps), true
	refusedMoves := len(t.refused)
	holders.freeMovedIDs(d)
	holders.stateIDs(d)
	t.listRows(d, past.ImportedRows())
	(&recordWriter{t, holders, disputed, moved, d.holdings}).run(s, d)
	// A transfer is refused if its buyer has just changed its country, so fields come last.
	holders.describe(s, d)
	t.plan.withhold(t.refused[:refusedMoves], tiedTo(t.refused[:refusedMoves], t.plan.Steps), nil)
	// A record that the rules refuse is refused in every run, so a transfer that waited for it would never be made.
	t.plan.withhold(t.refused[refusedMoves:], t.plan.tiedOnceMoved(t.refused[refusedMoves:]), nil)
	return &t.plan, t.lacksKey
}

// A trial is a copy of the state, with the plan so far applied.
type trial struct {
	*state.Txn
	before *state.State
	// exported are the rows that an export had before the plan.
	exported []importer.StoredRow
	plan     Plan
	index    uint64
	keys     []sig.PublicKey
	now      time.Time
	// hasMoved is set once every transfer is planned.
	hasMoved bool
	// refused are the ties of the changes that no leader would admit.
	refused []tie
	// lacksKey spoils the whole plan, which might otherwise delete a record and not write its successor.
	lacksKey error
}

// try adds op to the plan if a leader would admit it. The registrar signs only what needs it.
func (t *trial) try(op entry.Op) (entry.ID, error) {
	return t.tryChange(t.plan.drafter.Draft(op)[0])
}

// actOf places a change next in the log.
func (t *trial) actOf(c *entry.Change, signers int) *rules.Act {
	return &rules.Act{Index: t.index, ID: c.ID(), Context: c.Context, Stamp: c.Stamp, Op: c.Op, Signers: t.keys[:signers]}
}

// refusesHandle reports whether a leader would refuse a holder this handle. It adds nothing to the plan.
func (t *trial) refusesHandle(id entry.HolderID, handle string) bool {
	change := t.plan.drafter.Draft(rename(id, handle))[0]
	refusal, ok := errors.AsType[*rules.Refusal](rules.Admit(t.Txn, t.actOf(change.Change, len(t.keys)), t.now))
	return ok && refusal.Code == rules.RefusedHandle
}

func (t *trial) tryChange(change *client.Change) (id entry.ID, err error) {
	if err := change.Check(); err != nil {
		return id, err
	}
	for _, page := range change.Pages {
		act := t.actOf(page, 1)
		if err := rules.Admit(t.Txn, act, t.now); err != nil {
			return id, err
		}
		rules.Apply(t.Txn, act)
		t.index++
	}
	op := change.Op
	for _, signers := range []int{1, len(t.keys)} {
		act := t.actOf(change.Change, signers)
		if err = rules.Admit(t.Txn, act, t.now); err == nil {
			step := Step{Change: change, Signers: signers, ties: t.tiesOf(op), unrouted: rules.RoutingEnded(t.before, op)}
			if len(step.ties) > 0 {
				step.was = t.recordBefore(op)
			}
			t.plan.Steps = append(t.plan.Steps, step)
			rules.Apply(t.Txn, act)
			t.index++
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
	t.plan.Refused, t.refused = append(t.plan.Refused, describeRefusal(op, err)), append(t.refused, t.tiesOf(op)...)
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
	leftOut          []importer.LeftOut
	// sets has the sorted members of each AS set, unless those lie in records.
	sets map[string][]string
}

type holding struct {
	number.Range
	holder entry.HolderID
}

func readDump(files *importer.Result) (d *dump, err error) {
	d = &dump{leftOut: files.LeftOut, sets: map[string][]string{}}
	var items []entry.Imported
	for chunk := range files.Chunks {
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
			case entry.ImportSet:
				d.sets[item.Set.Name] = append(d.sets[item.Set.Name], strings.Fields(item.Set.Text)...)
			}
		}
	}
	slices.SortFunc(d.holdings, func(a, b holding) int { return a.Compare(b.Range) })
	return d, nil
}
