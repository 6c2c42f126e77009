package recovery

import (
	"cmp"
	"encoding/json"
	"fmt"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/trust"
)

// A plan is what one run says of the ruling. It is fixed before the run's first step.
type plan struct {
	// ruling is the file, or nil, and irregular is the flag.
	ruling    *ruling.Draft
	irregular findings.Decision
	// earlierFlag is the decision on irregular changes, if an earlier run's flag made the last one.
	earlierFlag findings.Decision
}

func newPlan(o *Options, dir directory) plan {
	p := plan{ruling: o.Ruling, irregular: o.Irregular}
	if last, _ := dir.readIntent(); last.ByFlag { // updateIntent reports damage
		p.earlierFlag = last.Ruling.Irregular
	}
	return p
}

// rulingOver returns what the plan makes of an earlier ruling. A file replaces all that a file has said, and a flag only its decision.
func (p plan) rulingOver(earlier ruling.Draft) ruling.Draft {
	asked := *cmp.Or(p.ruling, &earlier)
	if asked.Irregular == "" && earlier.Irregular == p.earlierFlag {
		asked.Irregular = p.earlierFlag
	}
	asked.Irregular = cmp.Or(p.irregular, asked.Irregular)
	return asked
}

// fileDecides is the file's decision on irregular changes, if any.
func (p plan) fileDecides() findings.Decision { return cmp.Or(p.ruling, new(ruling.Draft)).Irregular }

// An intent is what the operator has last asked for. A draft cannot say that: there is none before the fence, it may be
// deleted, and the run that was to replace it may be refused or killed. See journal/intent.md.
type intent struct {
	// Ruling is the last one that was given, with the last decision on irregular changes.
	Ruling ruling.Draft `json:"ruling"`
	// ByFlag says that --irregular gave that decision, so that it outlasts the file.
	ByFlag bool `json:"by_flag,omitempty"`
	// Draft is the digest of the last record that was drafted or taken up.
	Draft trust.Hash `json:"draft,omitzero"`
}

const intentFile = "intent.json"

func (d directory) readIntent() (last intent, err error) {
	switch {
	case !d.has(FenceFile) && !d.has(answersFile): // no recovery is under way
	case d.has(intentFile):
		return durable.Load(d.path(intentFile), func(file []byte) (kept intent, err error) {
			if file, err = workdir.UnwrapLasting(file); err == nil {
				err = json.Unmarshal(file, &kept)
			}
			return kept, err
		})
	default: // releases up to 0.11.0 kept only the last draft's ruling
		last.Ruling, err = durable.Load(d.path(rulingFile), parseKeptRuling)
	}
	return last, err
}

func (d directory) writeIntent(next intent) error {
	file, err := json.Marshal(next)
	if err != nil {
		return err
	}
	return d.writeChanged(intentFile, workdir.Wrap(file))
}

// updateIntent saves what this run is given, before anything can refuse it.
func (q *request) updateIntent(o *Options) error {
	last, err := q.view.dir.readIntent()
	if err != nil && q.ruling == nil {
		return fmt.Errorf("%w. It has this recovery's ruling, so %s", err, audit.GiveRulingAgain)
	}
	q.intent = intent{q.rulingOver(last.Ruling), q.irregular != "" || last.ByFlag && q.fileDecides() == "", last.Draft}
	if err := q.view.dir.writeIntent(q.intent); err != nil {
		return err
	}
	dir, orProgress := string(q.view.dir), !q.view.dir.has(FenceFile)
	given := audit.Given{Draft: q.intent.Ruling, File: o.RulingFile, Irregular: q.irregular, TakeBack: o.TakeBack, RefusesLoss: true, Certified: q.view.chain.Effects(), Log: o.Log}
	given.Draft.Irregular = q.fileDecides()
	if q.tried, err = audit.ReadTriedRuling(dir, orProgress); q.ruling != nil || err == nil && (q.irregular != "" || len(o.TakeBack) > 0) {
		q.tried, err = given.Note(dir, orProgress)
		return err
	}
	if err != nil {
		return fmt.Errorf("%w. It says which ruling was last tried here, so %s", err, audit.GiveRulingAgain)
	}
	return nil
}

// checkIntended must pass the ruling of any record that is to be drafted, or to get its first signature. It does
// not put back a ruling that was left out, since only the operator knows whether that was a slip or a withdrawal.
func (q *request) checkIntended(drafted ruling.Draft) error {
	if file := q.fileDecides(); file != "" && q.irregular != "" && file != q.irregular {
		return fmt.Errorf(`the ruling's file has "irregular": %q, and --irregular says %s: leave one of them out`, file, q.irregular)
	}
	intended := q.withoutNeedlessAdoption(q.intent.Ruling)
	isEmpty := changedRuling(ruling.Draft{}, drafted) == ""
	switch what := changedRuling(intended, drafted); {
	case what == "":
		return nil
	case what == otherDecision && intended.Irregular != "":
		return fmt.Errorf("this recovery was last given --irregular %s, and its draft has %s: give --irregular again", intended.Irregular, drafted.Irregular)
	case isEmpty && what != otherDecision && !intended.RulesOnChanges(): // for want of its other items, a run stops by itself
		return nil
	}
	return fmt.Errorf("this recovery was last given another ruling than its record would now have, as %s shows: %s", q.view.dir.path(intentFile), audit.GiveRulingAgain)
}

// checkTried refuses to go on without a decision that was tried here, and not taken back. A record without
// it could certify a theft, and only the operator knows whether it was left out on purpose.
func (q *request) checkTried(drafted ruling.Draft) error {
	loss := q.tried.LostBy(drafted, q.view.chain.Effects())
	if len(loss) == 0 {
		return nil
	}
	return fmt.Errorf("a ruling was tried in %s, and this recovery would go on without some of its decisions: %s. %s", string(q.view.dir), loss, loss.WayOn())
}

// checkRuling must pass the ruling of a record that was drafted earlier, before that gets its first signature.
func (q *request) checkRuling(drafted ruling.Draft) error {
	return cmp.Or(q.checkIntended(drafted), q.checkTried(drafted))
}
