package recovery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/ceremony"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// choices returns the config and pool that the options ask for, with what they
// leave out taken from a record.
func (r *recovery) choices(from *trust.Record) (trust.Config, entry.Setup) {
	config, pool := from.Config.Clone(), from.Pool
	if r.Config != nil {
		config = r.Config.Clone()
	}
	config.LogKey, config.Rules = r.LogKey.Public(), from.Config.Rules
	if len(r.Replicas) > 0 {
		config.Replicas = r.Replicas
	}
	if len(r.Pool.Contacts) > 0 {
		pool = r.Pool
	}
	if pool.TransferThreshold == 0 {
		before := from.Pool
		if from.Kind == trust.Upkeep {
			before = r.Chain.Registrars()
		}
		pool.TransferThreshold, pool.ManageThreshold = before.TransferThreshold, before.ManageThreshold
	}
	return config, pool
}

// plan checks the new epoch's keys. ruled, if known, is the pool as audited.
func (r *recovery) plan(ruled rules.Reader) (trust.Config, entry.Setup, error) {
	config, pool := r.choices(r.Chain.Current().Record)
	config.Rules = rules.Version
	if len(r.Pool.Contacts) == 0 {
		return config, pool, errors.New("no new key for the registrar: make one with `cadastre key new` and give it with --pool-key, or on a registrar line of the roster")
	}
	if err := errors.Join(config.Check(), pool.Check()); err != nil {
		return config, pool, fmt.Errorf("the new epoch's keys: %w", err)
	}
	if err := pool.CheckStaffed(); err != nil {
		return config, pool, fmt.Errorf("too few new keys for the registrar: %w; give more, or lower --pool-threshold or the roster's registrar-quorum", err)
	}
	suspect := map[sig.PublicKey]bool{}
	for _, e := range r.Chain.Epochs() {
		suspect[e.Config.LogKey] = true
		for _, c := range e.Record.Pool.Contacts {
			suspect[c.Key] = true
		}
		for _, theft := range e.Record.Ruling.Stolen {
			suspect[theft.Key] = true
		}
	}
	var pending rules.Ruling
	if r.Ruling != nil {
		for _, theft := range r.Ruling.Stolen {
			suspect[theft.Key] = true
			pending.Stolen = append(pending.Stolen, rules.Theft{Key: theft.Key})
		}
	}
	keys := []sig.PublicKey{config.LogKey}
	for _, c := range pool.Contacts {
		keys = append(keys, c.Key)
	}
	for _, key := range keys {
		if suspect[key] || ruled != nil && ruled.Contact(entry.Pool, key).Live {
			return config, pool, fmt.Errorf("the key %s was the log's or the registrar's before, or is ruled stolen: make a new one with `cadastre key new`", key)
		}
	}
	return config, pool, r.Chain.CheckNoneStolen(&config, pending)
}

// differs names the first option that asks for something else than a record has.
func (r *recovery) differs(record *trust.Record) (string, error) {
	config, pool := r.choices(record)
	switch {
	case len(record.Config.Changes(&config)) > 0:
		return "log key, replicas or roster", nil
	case !reflect.DeepEqual(pool, record.Pool):
		return "registrar's keys", nil
	case r.Ruling == nil && r.Irregular == "":
		return "", nil
	}
	drafted, err := r.rulingOf(record)
	if err != nil {
		return "", err
	}
	asked := *cmp.Or(r.Ruling, &drafted)
	asked.Irregular = cmp.Or(r.Irregular, asked.Irregular, drafted.Irregular)
	if asked.Irregular != drafted.Irregular && drafted.Irregular != "" {
		return "decision on irregular changes", nil
	}
	// A record that was drafted without a decision needed none.
	asked.Irregular = drafted.Irregular
	// Drafts are plain data, so they always encode.
	given, _ := json.Marshal(asked)
	if before, _ := json.Marshal(drafted); !bytes.Equal(given, before) {
		return "ruling", nil
	}
	return "", nil
}

// checkUnchanged refuses to pass over an option that a signed record overrules.
func (r *recovery) checkUnchanged(record *trust.Record) error {
	what, err := r.differs(record)
	if what == "" || err != nil {
		return err
	}
	return fmt.Errorf("the record of epoch %d has been signed, and these options ask for a different %s. Finish that recovery with its own options, "+
		"or with only its --log-key; then run another in %s, with new keys, for epoch %d. Witnesses accept only one record for each epoch", record.Epoch, what, r.Dir, record.Epoch+1)
}

// readDraft sets Record to the one drafted before, unless nobody has signed it
// and the options now ask for another.
func (r *recovery) readDraft() error {
	record, err := durable.Load(r.path(RecordFile), trust.ParseRecord)
	if err != nil {
		return err
	}
	if record != nil {
		if err := r.checkDrafted(record); err != nil {
			return err
		}
		what, err := r.differs(record)
		if err != nil {
			return err
		}
		signedApart := slices.ContainsFunc(r.Signatures.Copies, func(s trust.Statement) bool { return s.Digest() == record.Digest() })
		if what == "" || len(record.Signatures) > 0 || signedApart {
			r.Record = record
			return r.checkUnchanged(record)
		}
		r.Log.Printf("drafting the record again, with the new %s: destroy any copies of the old draft", what)
		config, pool := r.choices(record)
		r.Config, r.Pool = &config, pool
		drafted, err := r.rulingOf(record)
		if err != nil {
			return err
		}
		r.Ruling = cmp.Or(r.Ruling, &drafted)
		r.Irregular = cmp.Or(r.Irregular, r.Ruling.Irregular, drafted.Irregular)
	}
	r.Draft = (audit.Draft{})
	if r.Ruling != nil {
		r.Draft = *r.Ruling
	}
	r.Draft.Irregular = cmp.Or(r.Irregular, r.Draft.Irregular)
	_, _, err = r.plan(nil)
	return err
}

// certify turns an audit into a signed record and a seed.
func (r *recovery) certify(ctx context.Context, result *examined, order *trust.Fence) (*certificate.Certificate, error) {
	if refusal := result.Findings.Refusal; refusal != nil {
		return nil, refusal
	}
	var recovered *state.State
	if r.Record != nil {
		recovered = openEpoch(result, r.Record)
		if recovered.Root() != r.Record.StateRoot || result.Findings.QuarantineRoot != r.Record.QuarantineRoot {
			return nil, fmt.Errorf("the roots in %s do not follow from the log, so it will not be used: find out who changed that file", r.path(RecordFile))
		}
	} else {
		var err error
		if recovered, err = r.draft(ctx, result, order); err != nil {
			return nil, err
		}
		if err := r.approve(r.Record, RecordFile); err != nil {
			return nil, err
		}
	}
	chain, err := r.Chain.Extend(r.Record)
	if err != nil {
		return nil, err
	}
	c, err := certificate.New(chain, result.Head.Tree, result.Replay.Quarantine)
	if err != nil {
		return nil, err
	}
	if result.Findings.Unlisted > 0 {
		c.Quarantine, c.Unlisted = nil, result.Findings.Quarantined
	}
	opening, err := certificate.Opening(r.Record, c.Edge)
	if err != nil {
		return nil, err
	}
	signer, err := chain.Current().Signer(r.LogKey)
	if err != nil {
		return nil, err
	}
	c.Cosigned, c.Checkpoint = result.Head.Note, signer.Sign(opening)
	return c, r.writeSeed(ctx, chain, result.Result, recovered, opening)
}

// draft sets Record, and returns the state that it certifies.
func (r *recovery) draft(ctx context.Context, result *examined, order *trust.Fence) (*state.State, error) {
	config, pool, err := r.plan(result.Replay.State)
	if err != nil {
		return nil, err
	}
	record := r.Chain.Current().Draft(trust.Recovery, result.Tree(), order, result.answers)
	record.Config, record.Pool, record.Ruling = config, pool, result.Findings.Ruling
	if err := r.noteIrregular(ctx, record, result.Findings.Irregulars.Kept); err != nil {
		return nil, err
	}
	record.Adopted = r.Draft.AdoptQuarantine
	for _, h := range result.Holes {
		record.Lost = append(record.Lost, trust.Hole{First: h.First(), End: h.End(), Hash: h.Hash})
	}
	if result.Head.Abandoned {
		for _, b := range result.Head.Outside {
			if slices.Contains(r.Draft.GiveUp.Branches, b.Tree) {
				record.Abandoned = append(record.Abandoned, b.Tree)
			}
		}
	}
	for _, branch := range audit.DroppedByUpkeeps(r.Chain, result.Head.Tree) {
		if slices.Contains(r.Draft.GiveUp.Branches, branch) {
			record.Abandoned = append(record.Abandoned, branch)
		}
	}
	record.Proofs = r.Chain.Current().ProveHead(record, result.Head.Tree)
	recovered := openEpoch(result, record)
	record.StateRoot, record.QuarantineRoot = recovered.Root(), result.Findings.QuarantineRoot
	// Trustees at hand have the report, and writes are stopped meanwhile.
	if len(r.Signatures.AtHand) < r.Chain.Current().Config.TrusteeQuorum {
		read := result.Head.Tree.NewReader().Entry
		if record.Briefing, err = ceremony.Brief(result.Replay.Quarantine, result.Findings.Quarantined, read, recovered); err != nil {
			return nil, err
		}
	}
	// An old draft goes first, so that a crash cannot pair it with this ruling.
	if err := durable.Remove(r.path(RecordFile)); err != nil {
		return nil, err
	}
	r.Record = record
	return recovered, r.noteDraft(record, r.Draft)
}

func openEpoch(result *examined, record *trust.Record) *state.State {
	txn := result.Replay.State.Begin()
	rules.OpenEpoch(txn, record.Effect())
	return txn.Commit()
}
