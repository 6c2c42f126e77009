package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A recovery may be run many times, with other options each time. What they ask for is
// checked before the fence, which cannot be undone, and against any record drafted since.

// A request is what the operator asks the next record to have. Its fields are as in Options, until
// a draft is given up: whatever the options leave out is then taken from that draft.
type request struct {
	view *view
	plan

	logKey      sig.PublicKey
	config      *trust.Config
	pool        entry.Setup
	operators   []sig.PublicKey
	replicas    []string
	rosterEpoch uint64
	cutAt       *checkpoint.Tree
	dropBases   baselist.Drop

	// givenUp is the ruling of a draft that this run has given up, and hasVerdicts says that it need adopt no quarantine after all.
	givenUp     ruling.Draft
	hasVerdicts bool

	// intent is what this run and those before it have asked for.
	intent intent
	// bases is what they have been told to drop, and have learnt of the vouches.
	bases baselist.Plan
	// tried is what has been decided in the directory, by this run too, and not taken back.
	tried audit.TriedRuling
}

func newRequest(o *Options, v *view) *request {
	return &request{
		view: v, plan: newPlan(o, v.dir), logKey: o.LogKey.Public(), config: o.Config, pool: o.Pool, operators: o.Operators, replicas: o.Replicas,
		rosterEpoch: o.RosterEpoch, cutAt: o.CutAt, dropBases: o.DropBases,
	}
}

// auditor is the view's, with the decision on irregular changes that is asked for.
func (q *request) auditor(purpose audit.Purpose) *audit.Auditor {
	a := q.view.auditor(purpose)
	a.Irregular = q.irregular
	return a
}

// nextRuling is the one that a new draft is to have.
func (q *request) nextRuling() ruling.Draft {
	return q.withoutNeedlessAdoption(q.rulingOver(q.givenUp))
}

func (q *request) withoutNeedlessAdoption(d ruling.Draft) ruling.Draft {
	if q.hasVerdicts {
		d.AdoptQuarantine = entry.Hash{}
	}
	return d
}

// checkDraftable refuses a request from which no record may be drafted, whatever the log holds.
func (q *request) checkDraftable() error {
	_, _, err := q.checkNewKeys(nil)
	next := q.nextRuling()
	return cmp.Or(q.checkIntended(next), next.CheckIsNew(q.view.chain.Effects()), err, q.checkTried(next))
}

// inheritOptions takes from a draft whatever the options leave out. A cut must be given again.
func (q *request) inheritOptions(record *trust.Record) {
	config, pool := q.chosenKeys(record)
	q.config, q.pool = &config, pool
	if len(q.operators) == 0 {
		q.operators = record.Operators
	}
	q.givenUp = q.view.drafts().rulingOf(record)
}

// chosenKeys returns the config and pool that the options ask for, with what they
// leave out taken from a record.
func (q *request) chosenKeys(from *trust.Record) (trust.Config, entry.Setup) {
	config, pool := from.Config.Clone(), from.Pool
	if q.config != nil {
		config = q.config.Clone()
	}
	config.LogKey, config.Rules = q.logKey, from.Config.Rules
	if len(q.replicas) > 0 {
		config.Replicas = q.replicas
	}
	if len(q.pool.Contacts) > 0 {
		pool = q.pool
	}
	if pool.TransferThreshold == 0 {
		before := from.Pool
		if from.Kind == trust.Upkeep {
			before = q.view.chain.Registrars()
		}
		pool.TransferThreshold, pool.ManageThreshold = before.TransferThreshold, before.ManageThreshold
	}
	return config, pool
}

// checkNewKeys checks the new epoch's keys. audited is nil before the replay.
func (q *request) checkNewKeys(audited *replay.Result) (trust.Config, entry.Setup, error) {
	config, pool := q.chosenKeys(q.view.chain.Current().Record)
	config.Rules = rules.Version
	if len(q.pool.Contacts) == 0 {
		return config, pool, errors.New("no new key for the registrar: make one with `cadastre key new` and give it with --pool-key, or on a registrar line of the roster")
	}
	if err := found.CheckUndoesNothing(&config, q.rosterEpoch, q.view.chain); err != nil {
		return config, pool, err
	}
	if err := pool.Check(); err != nil {
		return config, pool, fmt.Errorf("the new epoch's keys: %w", err)
	}
	if err := pool.CheckStaffed(); err != nil {
		return config, pool, fmt.Errorf("too few new keys for the registrar: %w; give more, or lower --pool-threshold or the roster's registrar-quorum", err)
	}
	suspect := exposedKeys(q.view.chain)
	var pending rules.Ruling
	for _, theft := range q.nextRuling().Stolen {
		suspect[theft.Key] = true
		pending.Stolen = append(pending.Stolen, rules.Theft{Key: theft.Key})
	}
	keys := []sig.PublicKey{config.LogKey}
	for _, c := range pool.Contacts {
		keys = append(keys, c.Key)
	}
	for _, key := range keys {
		if suspect[key] {
			return config, pool, fmt.Errorf("the key %s was the log's or the registrar's before, or is ruled stolen: make a new one with `cadastre key new`", key)
		}
	}
	for _, key := range q.operators {
		if suspect[key] || q.view.sources.Key != nil && q.view.sources.Key.Public() == key {
			return config, pool, fmt.Errorf("the operator's key %s was in use before this recovery: make a new one with `cadastre key new`", key)
		}
	}
	if audited != nil {
		if err := recheck.CheckNewKeys(audited, config.LogKey, pool); err != nil {
			return config, pool, err
		}
	}
	if err := cmp.Or(q.view.chain.CheckNextConfig(&config, pool, pending), config.CheckMirrors()); err != nil {
		return config, pool, fmt.Errorf("the next epoch's keys and URLs: %w", err)
	}
	return config, pool, nil
}

// exposedKeys returns the keys that the intruder must be assumed to have: every log key,
// registrar's key and named operator's key of any epoch, and those that earlier rulings called stolen.
func exposedKeys(chain *trust.Chain) map[sig.PublicKey]bool {
	exposed := map[sig.PublicKey]bool{}
	for _, e := range chain.Epochs() {
		exposed[e.Config.LogKey] = true
		for _, c := range e.Record.Pool.Contacts {
			exposed[c.Key] = true
		}
		for _, key := range e.Record.Operators {
			exposed[key] = true
		}
		for _, theft := range e.Record.Ruling.Stolen {
			exposed[theft.Key] = true
		}
	}
	return exposed
}

// changedOption names the first option that asks for something else than a record has.
func (q *request) changedOption(record *trust.Record) string {
	config, pool := q.chosenKeys(record)
	switch {
	case len(record.Config.Changes(&config)) > 0:
		return "log key, replicas or roster"
	case !reflect.DeepEqual(pool, record.Pool):
		return "registrar's keys"
	case q.cutAt != nil && *q.cutAt != record.Head && record.GivesUp():
		return "cut"
	case q.dropBases.IsIgnoredBy(record):
		return otherBases
	case q.ruling == nil && q.irregular == "":
		return ""
	}
	drafted := q.view.drafts().rulingOf(record)
	return changedRuling(q.rulingOver(drafted), drafted)
}

// checkUnchanged refuses to pass over an option that a signed record overrules.
func (q *request) checkUnchanged(record *trust.Record) error {
	what := q.changedOption(record)
	if what == "" {
		return nil
	}
	return fmt.Errorf("the record of epoch %d has been signed, and these options ask for a different %s. Finish that recovery with its own options, "+
		"or with only its --log-key; then run another in %s, with new keys, for epoch %d. Witnesses accept only one record for each epoch", record.Epoch, what, string(q.view.dir), record.Epoch+1)
}

const (
	otherDecision = "decision on irregular changes"
	otherBases    = "list of bases"
)

// changedRuling names the part in which a ruling asks for something else than a record was drafted from.
func changedRuling(asked, drafted ruling.Draft) string {
	// A record that was drafted without a decision needed none.
	if asked.Irregular != drafted.Irregular && drafted.Irregular != "" {
		return otherDecision
	}
	if asked.Irregular = drafted.Irregular; asked.Digest() != drafted.Digest() {
		return "ruling"
	}
	return ""
}
