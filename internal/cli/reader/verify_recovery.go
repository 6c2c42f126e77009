package reader

import (
	"fmt"
	"io"
	"os"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A knownHistory is what a verifier knows: a chain, and perhaps the verdicts of the
// latest recovery whose certificate it was given.
type knownHistory struct {
	chain *trust.Chain
	// recovery is nil without a certificate.
	recovery *trust.Record
	verdicts *verdict.Store
}

// givenUp is an entry in a range that the trustees went on without. Only a
// certificate and a receipt together can show it.
const givenUp history.Standing = "given-up"

// readCertified verifies a certificate, with the file of its verdicts if it lists none.
func readCertified(chain *trust.Chain, path string, c *certificate.Certificate) (*certificate.Verified, error) {
	var verdicts io.Reader
	if c.Unlisted > 0 {
		// Anyone can take the verdicts out of a certificate and call them unlisted.
		f, err := archive.OpenQuarantine(path + certificate.VerdictsSuffix)
		if err != nil {
			return nil, fmt.Errorf("it lists no verdicts, so it needs the file of them that was published with it: %w", err)
		}
		defer f.Close()
		verdicts = f
	}
	return c.VerifyApart(chain, verdicts)
}

func readKnownHistory(chain *trust.Chain, paths []string) (knownHistory, error) {
	h := knownHistory{chain: chain}
	for _, path := range paths {
		c, err := input.ReadText(path, input.MaxEvidence, certificate.Parse)
		if err != nil {
			return h, err
		}
		v, err := readCertified(chain, path, c)
		if err != nil {
			return h, fmt.Errorf("%s: %w", path, err)
		}
		if h.chain, err = h.chain.Extend(c.Records...); err != nil {
			return h, fmt.Errorf("%s: %w", path, err)
		}
		if h.recovery != nil && h.recovery.Epoch >= v.Record.Epoch {
			continue // a later quarantine includes the earlier ones
		}
		h.recovery = v.Record
		h.verdicts = c.Quarantine.Store()
		if c.Unlisted > 0 {
			h.verdicts, err = archive.LoadQuarantine(path+certificate.VerdictsSuffix, os.TempDir(), v.Record.QuarantineRoot)
			if err != nil {
				return h, err
			}
		}
		if h.verdicts.Root() != v.Record.QuarantineRoot {
			return h, fmt.Errorf("the verdicts of %s could not be read again: check the file, and the room in %s", path, os.TempDir())
		}
	}
	return h, nil
}

// standing says what became of the entry at index, in a checkpoint of an epoch.
// id is its change's, or zero if that is not known.
func (h knownHistory) standing(epoch, index uint64, id entry.ID) (history.Standing, *verdict.Verdict) {
	if h.recovery == nil {
		return "", nil
	}
	unsure := false
	for _, record := range h.chain.UpTo(h.recovery.Epoch).Records(1) {
		if slices.ContainsFunc(record.Lost, func(lost trust.Hole) bool { return lost.First <= index && index < lost.End }) {
			return givenUp, nil
		}
		if record.Epoch > epoch && index >= record.Head.Size {
			return history.LeftOut, nil
		}
		unsure = unsure || record.Epoch > epoch && len(record.Abandoned) > 0
	}
	v := h.verdicts.Find(index)
	switch {
	case index >= h.recovery.Head.Size:
		return history.Unaudited, nil
	case v == nil && unsure: // the checkpoint may be of a branch that was given up
		return history.Unknown, nil
	case v == nil:
		return history.Kept, nil
	case id != entry.ID{} && v.ID != id:
		return history.LeftOut, nil
	case v.Partly():
		return history.Partly, v
	default:
		return history.SetAside, v
	}
}

// A fate is what a recovery made of what a receipt shows.
type fate struct {
	Standing history.Standing `json:"standing,omitempty"`
	Verdict  *verdict.Verdict `json:"verdict,omitempty"`
}

func (f fate) undone() bool {
	return slices.Contains([]history.Standing{history.SetAside, history.Partly, history.LeftOut, givenUp}, f.Standing)
}

// statusUndecided is the exit status when a proof is genuine, but does not settle whether what it shows is right.
const statusUndecided = 3

type undecidedError struct{ epoch uint64 }

func (e undecidedError) Error() string {
	return fmt.Sprintf("the proof is genuine, but the certificate of epoch %d cannot tell whether what it shows still stands: ask the registry again", e.epoch)
}

func (undecidedError) ExitCode() int { return statusUndecided }

// outcome is the error that the worst of some fates calls for, or nil.
func (h knownHistory) outcome(fates ...fate) error {
	switch {
	case slices.ContainsFunc(fates, fate.undone):
		return undoneError{h.recovery.Epoch}
	case slices.ContainsFunc(fates, func(f fate) bool { return f.Standing == history.Unknown }):
		return undecidedError{h.recovery.Epoch}
	}
	return nil
}

// fateOf judges a receipt's change, or its answer.
func (h knownHistory) fateOf(p *receipt.Proven) (f fate) {
	if p.Answer != nil {
		return h.fateOfAnswers(p.Checkpoint.Epoch, true, p.Answer)
	}
	f.Standing, f.Verdict = h.standing(p.Checkpoint.Epoch, p.Index, p.ID)
	return f
}

// fateOfAnswers judges the changes that answers of an epoch name as their origins. An answer names
// only the last change to each of its parts, and none for what is absent, and its state may never have
// followed from the log. So a certificate can show that it was undone, and never that it stands.
// Their documents count only if showsDocuments is set, since a WHOIS or RDAP text shows none.
func (h knownHistory) fateOfAnswers(epoch uint64, showsDocuments bool, answers ...*state.Answer) (f fate) {
	if h.recovery == nil || epoch >= h.recovery.Epoch {
		return f
	}
	for _, answer := range answers {
		for _, part := range partsOf(answer) {
			if part.document && !showsDocuments {
				continue
			}
			f.Standing, f.Verdict = h.standing(epoch, part.index, entry.ID{})
			spared := f.Standing == history.Partly && part.numbers.Valid() && !slices.ContainsFunc(f.Verdict.Skipped, part.numbers.Overlaps)
			if f.undone() && !spared {
				return f
			}
		}
	}
	return fate{Standing: history.Unknown}
}

// An answerPart is the entry that last wrote something, and its numbers if it has any.
type answerPart struct {
	index    uint64
	numbers  number.Range
	document bool
}

func partsOf(a *state.Answer) (parts []answerPart) {
	holdings := a.Holdings
	if a.Holding != nil {
		holdings = []state.Holding{*a.Holding}
	}
	for _, holding := range holdings {
		parts = append(parts, answerPart{index: holding.Index, numbers: holding.Range})
		for _, document := range holding.Evidence { // adding one leaves the holding's own index alone
			parts = append(parts, answerPart{index: document.Index, numbers: holding.Range, document: true})
		}
	}
	for _, record := range a.Records {
		parts = append(parts, answerPart{index: record.Index, numbers: record.Range})
	}
	if a.Holder != nil {
		parts = append(parts, answerPart{index: a.Holder.Index})
		for _, contact := range a.Holder.Contacts {
			parts = append(parts, answerPart{index: contact.Index})
			if contact.Details != (rules.DocumentRef{}) {
				parts = append(parts, answerPart{index: contact.Details.Index, document: true})
			}
		}
	}
	return parts
}

// describe says in plain words what became of a change or an answer.
func (h knownHistory) describe(f fate, isAnswer bool) string {
	what := "this change"
	if isAnswer {
		what = "a change that this answer rests on"
	}
	if isAnswer && f.Standing == history.Unknown {
		return fmt.Sprintf("UNDECIDED: this answer is from before the recovery of epoch %d. Its certificate undoes none of the last changes "+
			"that the answer names, but may undo earlier ones: look it up again.\n", h.recovery.Epoch)
	}
	v := f.Verdict
	switch f.Standing {
	case history.SetAside:
		return fmt.Sprintf("QUARANTINED: the certificate of epoch %d sets aside %s, entry %d (%s). It has no effect.\n",
			h.recovery.Epoch, what, v.Index, v.Grounds())
	case history.Partly:
		return fmt.Sprintf("QUARANTINED IN PART: the certificate of epoch %d sets aside %s, entry %d, at %v (%s).\n",
			h.recovery.Epoch, what, v.Index, v.Skipped, v.Grounds())
	case history.LeftOut:
		return fmt.Sprintf("LEFT OUT: %s is on a branch that is not in the log of epoch %d. It has no effect.\n", what, h.recovery.Epoch)
	case givenUp:
		return fmt.Sprintf("GIVEN UP: %s is among the entries that the trustees went on without. It has no effect.\n", what)
	case history.Kept:
		return fmt.Sprintf("Kept: the certificate of epoch %d lets %s stand.\n", h.recovery.Epoch, what)
	case history.Unknown:
		return fmt.Sprintf("The certificate of epoch %d has no verdict on %s, but a branch was given up: `cadastre history` shows whether it is still in the log.\n",
			h.recovery.Epoch, what)
	case history.Unaudited:
		return fmt.Sprintf("The certificate of epoch %d is older than %s, and says nothing about it.\n", h.recovery.Epoch, what)
	}
	return ""
}

// undoneError ends a verification whose proof is sound, but of something that a recovery undid.
type undoneError struct{ epoch uint64 }

func (e undoneError) Error() string {
	return fmt.Sprintf("the proof is genuine, but what it shows does not stand after the recovery that opened epoch %d", e.epoch)
}

func (undoneError) ExitCode() int { return output.StatusFound }
