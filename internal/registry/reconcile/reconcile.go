package reconcile

import (
	"errors"
	"fmt"
	"math"
	"slices"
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
	// Steps are in the order in which they are sent.
	Steps []Step
	// Alarms are the differences that concern a holder which signs for itself. No step touches those.
	Alarms []string
	// Refused are the differences that no leader would admit.
	Refused []string
	// Waiting are the changes that are left out only because they belong with one that is refused.
	Waiting []string
	Losses  Losses

	// tried are the groups that need not wait, and groups the same with the enrolments that they need.
	tried, groups []group
	enrolments    map[entry.HolderID]Step
	acceptsGaps   bool

	age                  age
	ofRecords, ofHolders disclosure
	followsObjects       bool
	// forgotten are the fields that were omitted before, and dropped the sources that were followed before, but are not in this run.
	forgotten, dropped []string
	// onlyRecords means that no step follows the files: the only one keeps their flags.
	onlyRecords bool
}

// A Step is a change, and how many of the keys it needs, from the first on.
type Step struct {
	*client.Change
	Signers int
	// reach has the numbers on which it works. If it binds, the other steps there go in its group.
	reach []number.Range
	binds bool
	// unrouted is its rules.RoutingEnded, which a hold covers too.
	unrouted []number.Range
	// reads is what its admission costs a leader.
	reads int
	// refusal says why no leader would admit it, if none would.
	refusal string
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
	StoredRows() []importer.StoredRow
}

// Choices are what the operator has decided.
type Choices struct {
	Answers *Answers
	// Gaps accepts LossGaps.
	Gaps bool
}

// Make compares the state of a log of this size with files that were read with its StoredSets. The keys are from Signers, and sign nothing here.
// The error is Questions if it cannot tell who is who.
func Make(s *state.State, size uint64, past Past, files *importer.Result, chosen Choices, keys []*sig.PrivateKey, now time.Time) (*Plan, error) {
	d, err := readDump(files)
	if err != nil {
		return nil, err
	}
	t := &trial{Txn: s.Begin(), before: s, exported: past.StoredRows(), drafter: custody.NewDrafter(s, size, now), index: size, now: now}
	matched, err := identify(s, t.exported, d, chosen.Answers)
	if err != nil {
		return nil, err
	}
	k := findKeeper(s)
	t.plan = Plan{Losses: newLosses(files), age: newAge(s, files, d, k, now), ofRecords: newDisclosure(), ofHolders: newDisclosure(), followsObjects: followsObjects(s, past)}
	t.plan.enrolments, t.plan.acceptsGaps = map[entry.HolderID]Step{}, chosen.Gaps
	for _, key := range keys {
		t.keys = append(t.keys, key.Public())
	}
	holders := newHolders(t, d, matched)
	holders.freeHandles(d)
	holders.enrolNewcomers(d)
	disputed, moved := moveNumbers(t, holders, d.holdings, past)
	// A group is sent at its first step, so the steps on no numbers, such as the freeing of a handle, go before all groups.
	slices.SortStableFunc(t.steps, func(a, b Step) int { return min(len(a.reach), 1) - min(len(b.reach), 1) })
	holders.stateIDs(d)
	t.listRows(d, past.ImportedRows())
	(&recordWriter{t, holders, disputed, moved, d.holdings}).run(s, d)
	// A transfer is refused if its buyer has just changed its country, so fields come last.
	holders.describe(s, d)
	t.plan.forgotten, t.plan.dropped = k.forgotten(files, d.given), k.dropped(t, files, d)
	k.record(holders, d.given, files.NamedSources)
	t.plan.tried = groupsOf(t.steps)
	t.plan.withhold(func(Step) error { return nil })
	return &t.plan, t.lacksKey
}

// Check stops a plan that would lose or publish what no flag allows.
func (p *Plan) Check(flags importer.Options) error {
	unless := func(accepted string, err error) error {
		if slices.Contains(flags.AcceptLoss, accepted) {
			return nil
		}
		return err
	}
	return errors.Join(
		unless(LossLarge, p.Losses.Check()),
		unless(LossNewer, p.CheckAge()),
		unless(LossMissing, p.Losses.CheckWhole()),
		unless(LossSource, p.CheckSources()),
		p.CheckPublished(flags.Publish))
}

// A trial is a copy of the state, with the plan so far applied.
type trial struct {
	*state.Txn
	before *state.State
	// exported are the rows that an export had before the plan.
	exported []importer.StoredRow
	// namedSets is kept by shortNames.
	namedSets map[string]number.Range
	plan      Plan
	// steps include those that are refused, since others must wait for them.
	steps   []Step
	drafter *custody.Drafter
	index   uint64
	keys    []sig.PublicKey
	now     time.Time
	// lacksKey spoils the whole plan, since the operator has only left a key out.
	lacksKey error
}

// try adds op to the plan if a leader would admit it. The registrar signs only what needs it.
func (t *trial) try(op entry.Op) (entry.ID, error) {
	return t.tryChange(t.drafter.Draft(op)[0])
}

// actOf places a change next in the log.
func (t *trial) actOf(c *entry.Change, signers int) *rules.Act {
	return &rules.Act{Index: t.index, ID: c.ID(), Context: c.Context, Stamp: c.Stamp, Op: c.Op, Signers: t.keys[:signers]}
}

// refusesHandle reports whether a leader would refuse a holder this handle. It adds nothing to the plan.
func (t *trial) refusesHandle(id entry.HolderID, handle string) bool {
	change := t.drafter.Draft(rename(id, handle))[0]
	refusal, ok := errors.AsType[*rules.Refusal](rules.Admit(t.Txn, t.actOf(change.Change, len(t.keys)), t.now))
	return ok && refusal.Code == rules.RefusedHandle
}

func (t *trial) tryChange(change *client.Change, further ...number.Range) (id entry.ID, err error) {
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
	for _, signers := range []int{1, len(t.keys)} {
		act, step := t.actOf(change.Change, signers), Step{Change: change, Signers: signers, reach: further}
		if step.reads, err = rules.AdmitWithin(t.Txn, act, t.now, math.MaxInt); err == nil {
			t.add(step)
			rules.Apply(t.Txn, act)
			t.index++
			return act.ID, nil
		}
	}
	return id, err
}

// do is try, but notes a refusal in the plan. The step also goes with those on some further numbers.
func (t *trial) do(op entry.Op, further ...number.Range) (entry.ID, bool) {
	change := t.drafter.Draft(op)[0]
	id, err := t.tryChange(change, further...)
	if err == nil {
		return id, true
	}
	t.add(Step{Change: change, reach: further, refusal: describeRefusal(op, err)})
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
