package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"time"

	"meridian.example/cadastre/entry"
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

// chosenKeys returns the config and pool that the options ask for, with what they
// leave out taken from a record.
func (o *Options) chosenKeys(from *trust.Record) (trust.Config, entry.Setup) {
	config, pool := from.Config.Clone(), from.Pool
	if o.Config != nil {
		config = o.Config.Clone()
	}
	config.LogKey, config.Rules = o.LogKey.Public(), from.Config.Rules
	if len(o.Replicas) > 0 {
		config.Replicas = o.Replicas
	}
	if len(o.Pool.Contacts) > 0 {
		pool = o.Pool
	}
	if pool.TransferThreshold == 0 {
		before := from.Pool
		if from.Kind == trust.Upkeep {
			before = o.Chain.Registrars()
		}
		pool.TransferThreshold, pool.ManageThreshold = before.TransferThreshold, before.ManageThreshold
	}
	return config, pool
}

// checkNewKeys checks the new epoch's keys. audited is nil before the replay.
func (o *Options) checkNewKeys(audited *replay.Result) (trust.Config, entry.Setup, error) {
	config, pool := o.chosenKeys(o.Chain.Current().Record)
	config.Rules = rules.Version
	if len(o.Pool.Contacts) == 0 {
		return config, pool, errors.New("no new key for the registrar: make one with `cadastre key new` and give it with --pool-key, or on a registrar line of the roster")
	}
	if err := found.CheckUndoesNothing(&config, o.RosterEpoch, o.Chain); err != nil {
		return config, pool, err
	}
	if err := pool.Check(); err != nil {
		return config, pool, fmt.Errorf("the new epoch's keys: %w", err)
	}
	if err := pool.CheckStaffed(); err != nil {
		return config, pool, fmt.Errorf("too few new keys for the registrar: %w; give more, or lower --pool-threshold or the roster's registrar-quorum", err)
	}
	suspect := exposedKeys(o.Chain)
	var pending rules.Ruling
	if o.Ruling != nil {
		for _, theft := range o.Ruling.Stolen {
			suspect[theft.Key] = true
			pending.Stolen = append(pending.Stolen, rules.Theft{Key: theft.Key})
		}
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
	for _, key := range o.Operators {
		if suspect[key] || o.Sources.Key != nil && o.Sources.Key.Public() == key {
			return config, pool, fmt.Errorf("the operator's key %s was in use before this recovery: make a new one with `cadastre key new`", key)
		}
	}
	if audited != nil {
		if err := recheck.CheckNewKeys(audited, config.LogKey, pool); err != nil {
			return config, pool, err
		}
	}
	if err := o.Chain.CheckNextConfig(&config, pool, pending); err != nil {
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

// checkRoom refuses a record of so many bytes, if it takes over half of the room that is left in
// a trust file. The rest is for its signatures, for the trustees' briefing and for later epochs.
func (o *Options) checkRoom(size int) error {
	if room := (trust.MaxFileBytes - len(o.Chain.Marshal())) / 2; size > room {
		return fmt.Errorf("the ruling is too long: its record would take %d bytes, and the trust file has room for %d. "+
			"Name fewer changes: rule a key stolen from an entry on, or use --irregular void", size, room)
	}
	return nil
}

// leastBytes is a lower bound on the lines of a record that has this ruling.
func leastBytes(ruling *ruling.Draft) int {
	if ruling == nil {
		return 0
	}
	return (len(ruling.Void) + len(ruling.Stolen)) * len("void 0 "+entry.ID{}.String()+"\n")
}

// changedOption names the first option that asks for something else than a record has.
func (r *recovery) changedOption(record *trust.Record) string {
	config, pool := r.chosenKeys(record)
	switch {
	case len(record.Config.Changes(&config)) > 0:
		return "log key, replicas or roster"
	case !reflect.DeepEqual(pool, record.Pool):
		return "registrar's keys"
	case r.CutAt != nil && *r.CutAt != record.Head && record.GivesUp():
		return "cut"
	case r.Ruling == nil && r.Irregular == "":
		return ""
	}
	drafted := r.drafts.rulingOf(record)
	return changedRuling(r.rulingOver(drafted), drafted)
}

// checkUnchanged refuses to pass over an option that a signed record overrules.
func (r *recovery) checkUnchanged(record *trust.Record) error {
	what := r.changedOption(record)
	if what == "" {
		return nil
	}
	return fmt.Errorf("the record of epoch %d has been signed, and these options ask for a different %s. Finish that recovery with its own options, "+
		"or with only its --log-key; then run another in %s, with new keys, for epoch %d. Witnesses accept only one record for each epoch", record.Epoch, what, r.Dir, record.Epoch+1)
}

func (o *Options) trusteesAreAtHand() bool {
	return len(o.Signatures.AtHand) >= o.Chain.Current().Config.TrusteeQuorum
}

func (o *Options) patience() time.Duration { return cmp.Or(o.Patience, DefaultPatience) }
