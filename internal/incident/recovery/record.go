package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// readDraft sets Record to the one drafted before, unless nobody has signed it
// and the options now ask for another.
func (r *recovery) readDraft() error {
	record, err := durable.Load(r.dir.path(RecordFile), trust.ParseRecord)
	if err != nil {
		return err
	}
	if record != nil {
		if err := r.checkDrafted(record); err != nil {
			return err
		}
		what := r.changedOption(record)
		// A signed record need not name an operator, whom a node can be given as KEY@EPOCH. So only a draft is held to them.
		if what == "" && record.V2 && len(r.Operators) > 0 && !slices.Equal(r.Operators, record.Operators) {
			what = "operators' keys"
		}
		if r.isSigned(record) {
			r.Record = record
			return r.checkUnchanged(record)
		}
		if what == "" {
			r.Record = record
			return r.checkIntended(r.drafts.rulingOf(record))
		}
		r.redraft(record, "with the new "+what)
	}
	return r.takeRuling()
}

// redraft gives up an unsigned draft for a new one.
func (r *recovery) redraft(record *trust.Record, why string) {
	r.Log.Printf("drafting the record again, %s: destroy any copies of the old draft", why)
	r.inheritOptions(record)
}

// inheritOptions takes from a draft whatever the options leave out. A cut must be given again.
func (r *recovery) inheritOptions(record *trust.Record) {
	config, pool := r.chosenKeys(record)
	r.Config, r.Pool = &config, pool
	if len(r.Operators) == 0 {
		r.Operators = record.Operators
	}
	drafted := r.drafts.rulingOf(record)
	r.Ruling = cmp.Or(r.Ruling, &drafted)
	r.Irregular = cmp.Or(r.Irregular, r.Ruling.Irregular, drafted.Irregular)
}

// takeRuling gives the audit the ruling that the next draft is to have, and checks its keys.
func (r *recovery) takeRuling() error {
	r.known.Draft = ruling.Draft{}
	if r.Ruling != nil {
		r.known.Draft = *r.Ruling
	}
	r.known.Draft.Irregular = cmp.Or(r.Irregular, r.known.Draft.Irregular)
	_, _, err := r.checkNewKeys(nil)
	return cmp.Or(r.checkIntended(r.known.Draft), err)
}

// certify turns an audit into a signed record and a seed.
func (r *recovery) certify(ctx context.Context, result *examined, order *trust.Fence) (*certificate.Certificate, error) {
	if refusal := result.Findings.Refusal; refusal != nil {
		return nil, refusal
	}
	var recovered *state.State
	var err error
	if r.Record != nil {
		if recovered, err = r.certifiedState(result); err != nil {
			return nil, err
		}
	} else {
		if recovered, err = r.draft(ctx, result, order); err != nil {
			return nil, err
		}
		if err := r.approveRecord(); err != nil {
			r.Recovered = recovered
			return nil, err
		}
	}
	if err := r.takeOffered(ctx, result.Head.Tree); err != nil {
		return nil, err
	}
	if err := r.dir.writeChanged(finalFile, r.Record.Marshal()); err != nil {
		return nil, err
	}
	// A record that came back from the cosigners has no proofs with it.
	proven := *r.Record
	result.Prove(r.Chain.Current(), &proven)
	chain, err := r.Chain.Extend(&proven)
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
	c.Checkpoint = signer.Sign(opening)
	if note := result.Head.Note; note != nil && note.Tree == r.Record.Head {
		c.Cosigned = note
	}
	if r.dropChangedBody(); r.body == nil {
		if len(r.Deliver) == 0 {
			returnMemory(result.Replay) // for the page cache
		}
		r.body = r.seed.begin(ctx, r.Chain, r.Record, result.Result)
	}
	return c, r.seed.finish(ctx, r.body, chain, recovered, opening)
}

// certifiedState returns the state that Record certifies, and fails unless its roots are those of the audit.
func (r *recovery) certifiedState(result *examined) (*state.State, error) {
	recovered := recheck.Recovered(result.Replay.State, r.Record)
	if recovered.Root() != r.Record.StateRoot || result.Findings.QuarantineRoot != r.Record.QuarantineRoot {
		return nil, fmt.Errorf("the roots in %s do not follow from the log, so it will not be used: unless an earlier release drafted it on workers, find out who changed that file. "+
			"If no quorum has signed it, move it and its copies away. The options that it was drafted with go with it, so run this again with all of them, "+
			"such as --ruling, --irregular, --roster and --replica, and have the other trustees sign the new draft", r.dir.path(RecordFile))
	}
	return recovered, nil
}

// draft sets Record, and returns the state that it certifies.
func (r *recovery) draft(ctx context.Context, result *examined, order *trust.Fence) (*state.State, error) {
	config, pool, err := r.checkNewKeys(result.Replay)
	if err != nil {
		return nil, err
	}
	record := r.Chain.Current().Draft(trust.Recovery, result.Tree(), order, result.answers)
	record.Config, record.Pool, record.Ruling = config, pool, result.Findings.Ruling
	record.KeptIrregular = uint64(result.Findings.Irregulars.Kept)
	record.Adopted = r.known.Draft.AdoptQuarantine
	for _, h := range result.Holes {
		record.Lost = append(record.Lost, trust.Hole{First: h.First(), End: h.End(), Hash: h.Hash})
	}
	var leftOut []checkpoint.Tree
	if result.Head.IsCut {
		leftOut = result.Head.Abandoned()
	}
	if result.IsCut {
		for _, branch := range slices.Concat(leftOut, settle.DroppedByUpkeeps(r.Chain, result.Head.Tree), result.rivalHeads) {
			if !slices.Contains(record.Abandoned, branch) {
				record.Abandoned = append(record.Abandoned, branch)
			}
		}
	}
	record.Unsaved, record.Escrow = result.Head.Unsaved, result.Head.Escrow
	result.Prove(r.Chain.Current(), record)
	recovered := recheck.Recovered(result.Replay.State, record)
	record.StateRoot, record.QuarantineRoot = recovered.Root(), result.Findings.QuarantineRoot
	if err := r.setVersion(result, record, r.v2); err != nil {
		return nil, err
	}
	if err := r.keepOutdatedDigest(result, record); err != nil {
		return nil, err
	}
	if err := r.checkRoom(len(record.Marshal())); err != nil {
		return nil, err
	}
	// Trustees at hand have the report, and writes are stopped meanwhile.
	if !r.trusteesAreAtHand() {
		read := result.Head.Tree.NewReader().Entry
		if record.Briefing, err = ceremony.Brief(result.Replay.Quarantine, result.Findings.Quarantined, read, recovered); err != nil {
			return nil, err
		}
	}
	if err := r.unsaved.keep(ctx, r.Chain, result.Result, record); err != nil {
		return nil, err
	}
	// An old draft goes first, so that a crash cannot pair it with this ruling.
	if err := durable.Remove(r.dir.path(RecordFile)); err != nil {
		return nil, err
	}
	r.Record = record
	if err := r.drafts.noteDraft(record, r.known.Draft); err != nil {
		return nil, err
	}
	return recovered, r.dir.write(decidedFile(record), result.decided)
}

// setVersion gives a draft its version, and the lines that only version 2 has.
func (r *recovery) setVersion(result *examined, record *trust.Record, v2 bool) (err error) {
	if record.V2, record.Operators = v2, nil; v2 {
		record.Operators = r.Operators
	}
	record.VerdictIndex, err = recheck.VerdictIndex(result.Replay.Ledger, r.Chain, record, r.Dir)
	return err
}
