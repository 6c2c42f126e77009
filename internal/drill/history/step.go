package history

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// A step is one scripted entry.
type step struct {
	at        moment
	bytes     []byte
	act       *rules.Act // nil if the entry is not a change
	documents []entry.Document

	// pretend is how the corrupted registry applies it, or nil if it does not.
	pretend *rules.Act
	// verdict is nil for a change that stands. If ruled, it stands unless the
	// plot's ruling is made.
	verdict *verdict.Verdict
	ruled   bool
}

// is states the step's verdict, and the skipped steps that it relied on.
func (s *step) is(class verdict.Class, fault rules.Fault, reliedOn ...*step) *step {
	s.verdict = &verdict.Verdict{Index: s.at.index(), Class: class, Fault: fault}
	if s.act != nil {
		s.verdict.ID = s.act.ID
	}
	for _, cause := range reliedOn {
		s.verdict.ReliedOn = append(s.verdict.ReliedOn, cause.at.index())
		s.ruled = s.ruled || cause.ruled
	}
	slices.Sort(s.verdict.ReliedOn)
	return s
}

// forged marks a change that the corrupted registry applies as if key had signed it.
func (s *step) forged(fault rules.Fault, key sig.PublicKey) *step {
	pretend := *s.act
	pretend.Signers = append([]sig.PublicKey{key}, s.act.Signers...)
	s.pretend = &pretend
	return s.is(verdict.Unauthorized, fault)
}

// byForgedContact marks a change that a key signed on the strength of cause.
func (s *step) byForgedContact(cause *step) *step {
	return s.is(verdict.Dependent, rules.NoAuthority, cause)
}

// onBadTitle marks a change to numbers that its holder got only by cause.
func (s *step) onBadTitle(cause *step) *step { return s.is(verdict.Dependent, rules.NotHeld, cause) }

// voided marks a validly signed change that the plot's ruling voids.
func (s *step) voided() *step {
	s.ruled = true
	return s.is(verdict.Voided, rules.Voided)
}

// only narrows the verdict to some addresses. The change stands at the rest.
func (s *step) only(r number.Range) *step {
	s.verdict.Skipped = []number.Range{r}
	return s
}

// hidden marks an entry that the corrupted registry logs but does not apply.
func (s *step) hidden() *step {
	s.pretend = nil
	return s
}

// corrupt does to the state what the corrupted registry does with the step.
func (s *step) corrupt(store rules.Store) error {
	if s.pretend != nil {
		return applyClean(store, s.pretend)
	}
	if s.act != nil {
		prune(store, s.at)
	}
	return nil
}

// stand applies the step only as far as the plot says that it stands.
func (s *step) stand(store rules.Store) error {
	if s.verdict == nil {
		return applyClean(store, s.act)
	}
	if !s.verdict.Partly() {
		return nil
	}
	act := *s.act
	act.Barred = s.verdict.Skipped
	return applyClean(store, &act)
}

// applyClean applies a change that the generator means to be valid.
func applyClean(s rules.Store, act *rules.Act) error {
	if outcome := rules.Apply(s, act); !outcome.Clean() {
		return fmt.Errorf("the generator's entry %d (%s) is not valid: %w", act.Index, act.Op, outcome.Err())
	}
	return nil
}
