package recovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/trust"
)

// An intent is what the operator has last asked for. A draft cannot say that: there is none before the fence, it may be
// deleted, and the run that was to replace it may be refused or killed. See journal/intent.md.
type intent struct {
	// Ruling is the last one that was given, with the last decision on irregular changes.
	Ruling ruling.Draft `json:"ruling"`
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
func (q *request) updateIntent() error {
	last, err := q.view.dir.readIntent()
	if err != nil && q.ruling == nil {
		return fmt.Errorf("%w. It has this recovery's ruling, so %s", err, giveRulingAgain)
	}
	q.intent = intent{q.rulingOver(last.Ruling), last.Draft}
	if err := q.view.dir.writeIntent(q.intent); err != nil {
		return err
	}
	// A file that has only, say, the entries to give up may have been written beside the ruling, and so withdraws nothing.
	if q.ruling != nil && (q.ruling.RulesOnChanges() || q.ruling.Digest().IsZero()) {
		return audit.NoteTriedRuling(string(q.view.dir), *q.ruling)
	}
	if q.tried, err = audit.ReadTriedRuling(string(q.view.dir), !q.view.dir.has(FenceFile)); err != nil {
		return fmt.Errorf("%w. It says which ruling was last tried here, so %s", err, giveRulingAgain)
	}
	return nil
}

const giveRulingAgain = "give --ruling again, or for none a file that has only {}"

// checkIntended must pass the ruling of any record that is to be drafted, or to get its first signature. It does
// not put back a ruling that was left out, since only the operator knows whether that was a slip or a withdrawal.
func (q *request) checkIntended(drafted ruling.Draft) error {
	intended := q.intent.Ruling
	isEmpty := changedRuling(ruling.Draft{}, drafted) == ""
	switch what := changedRuling(intended, drafted); {
	case what == "":
		return nil
	case what == otherDecision:
		return fmt.Errorf("this recovery was last given --irregular %s, and its draft has %s: give --irregular again", intended.Irregular, drafted.Irregular)
	case isEmpty && !intended.RulesOnChanges(): // for want of its other items, a run stops by itself
		return nil
	}
	return fmt.Errorf("this recovery was last given another ruling than its record would now have, as %s shows: %s", q.view.dir.path(intentFile), giveRulingAgain)
}

// checkTried refuses to go on under another ruling than the last that an audit here has tried. A record without
// it would certify the theft that it names, and only the operator knows whether it was left out on purpose.
func (q *request) checkTried(drafted ruling.Draft) error {
	if !q.tried.IsLeftOutOf(drafted) {
		return nil
	}
	return fmt.Errorf("a ruling was tried in %s (%s), and this recovery would go on without it, so whatever only that ruling undoes would stand. "+
		"To recover under it, give its file with --ruling, and put any other items in that file. To withdraw it, first give --ruling a file that has only {}", string(q.view.dir), q.tried.Time.Format(time.RFC3339))
}

// checkRuling must pass the ruling of a record that was drafted earlier, before that gets its first signature.
func (q *request) checkRuling(drafted ruling.Draft) error {
	return cmp.Or(q.checkIntended(drafted), q.checkTried(drafted))
}
