// Package verifying checks a file that someone was given, offline, and says what it proves. It serves `cadastre verify` and the page.
package verifying

import (
	"fmt"
	"io"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/printable"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/registry/answers"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

// A Report is about a genuine file.
type Report struct {
	Kind string
	// Value is for JSON, and Print writes the same for people.
	Value any
	Print func(io.Writer)
	// Doubt, unless nil, says that what the file shows does not stand, or may not. See IsUndone.
	Doubt error
	// Parts has the same, for a page to lay out. A fork has none.
	Parts Parts
}

// Parts are what a file shows. At most one of Receipt, Notice and History is set.
type Parts struct {
	Receipt *receipt.Proven
	// Fate is the receipt's, by the certificates that were given.
	Fate    certified.Fate
	Notice  *notice.Notice
	History *history.History
	// Proven and NotProven are a certificate's.
	Proven, NotProven []string
}

// A Check verifies one kind of file.
type Check func(known certified.History, file []byte) (Report, error)

// CheckOf returns the check for a receipt, a fork's evidence, a notice or a history, and otherwise nil.
func CheckOf(file []byte) Check {
	switch {
	case receipt.Is(file):
		return checkReceipt
	case receipt.IsFork(file):
		return checkFork
	case notice.Is(file):
		return checkNotice
	case history.Is(file):
		return checkHistory
	}
	return nil
}

func checkReceipt(known certified.History, file []byte) (Report, error) {
	r, err := receipt.Parse(file)
	if err != nil {
		return Report{}, err
	}
	proven, err := r.Verify(known.Chain)
	if err != nil {
		return Report{}, err
	}
	if known.Chain, err = known.Chain.Extend(r.Records...); err != nil {
		return Report{}, err
	}
	f := known.FateOf(proven)
	report := Report{Kind: "receipt", Doubt: DoubtOf(known, f), Parts: Parts{Receipt: proven, Fate: f}}
	report.Value = struct {
		Valid bool `json:"valid"`
		*receipt.Proven
		certified.Fate
	}{true, proven, f}
	report.Print = func(w io.Writer) {
		told := *proven
		if f.Undone() || f.Standing == history.Kept && told.LaterRecovery == known.Recovery.Epoch {
			told.LaterRecovery = 0 // the line above has the certificate's word
		}
		fmt.Fprint(w, DescribeFate(known, f, proven.Answer != nil), told.Describe())
		if proven.Answer != nil {
			fmt.Fprintln(w, "\nThe answer was:")
			answers.Print(w, proven.Answer)
		}
	}
	if proven.Answer != nil {
		if err := proven.Answer.Query.CheckVersion(known.Chain.Epoch(proven.Checkpoint.Epoch).Config.Rules); err != nil {
			report.Doubt = meaninglessError{fmt.Errorf("the proof is genuine, but shows nothing about any set, since %w", err)}
		}
	}
	return report, nil
}

// meaninglessError ends the verification of an answer to a query that its checkpoint could not answer.
type meaninglessError struct{ error }

func (meaninglessError) ExitCode() int { return StatusUndecided }

func checkFork(known certified.History, file []byte) (Report, error) {
	f, err := receipt.ParseFork(file)
	if err != nil {
		return Report{}, err
	}
	proven, err := f.Verify(known.Chain)
	if err != nil {
		return Report{}, err
	}
	value := struct {
		Valid bool `json:"valid"`
		*receipt.ProvenFork
	}{true, proven}
	return Report{Kind: "fork", Value: value, Print: func(w io.Writer) { fmt.Fprint(w, proven.Describe()) }}, nil
}

// ParseCertificate is for a file that CheckOf does not know.
func ParseCertificate(file []byte) (*certificate.Certificate, error) {
	c, err := certificate.Parse(file)
	if err != nil {
		return nil, fmt.Errorf("not a receipt, an answer with a proof, or a certificate that this release reads: %w", err)
	}
	return c, nil
}

// A Replay is what came of recomputing a certificate's roots.
type Replay struct {
	Changes uint64
	// Uncompared are the vouched bases that it did not compare with the log.
	Uncompared []trust.SignedBase
	// Resumed says that it went on from a directory's progress.
	Resumed bool
}

// OfCertificate reports on a certificate. replay is nil unless its roots were recomputed.
func OfCertificate(chain *trust.Chain, v *certificate.Verified, replay *Replay) Report {
	proven, notProven := v.Proven(), v.NotProven()
	if replay == nil {
		notProven = append([]string{"That the verdicts and the state root follow from the log. To replay a copy of it, run cadastre verify with --log."}, notProven...)
	} else {
		proven = append(proven, fmt.Sprintf("Recomputed: replaying the log's %d changes, with every signature checked, gives the same verdicts and the same state root.", replay.Changes))
		for _, b := range replay.Uncompared {
			notProven = append(notProven, fmt.Sprintf("That the vouched base %.16s at entry %d is true. These copies do not give the log up to there.", b.Digest, b.Size))
		}
		if replay.Resumed {
			notProven = append(notProven, "That the progress in --dir is true. It is believed, so it must be your own.")
		}
	}
	r := v.Record
	return Report{Kind: "certificate", Parts: Parts{Proven: proven, NotProven: notProven}, Value: map[string]any{
		"valid": true, "kind": "certificate", "registry": chain.Name(), "epoch": r.Epoch, "head": r.Head, "checkpoint": v.Opening.Number,
		"state_root": r.StateRoot, "quarantine_root": r.QuarantineRoot, "quarantined": v.Quarantined, "gives_up": r.GivesUp(),
		"recomputed": replay != nil, "proven": proven, "not_proven": notProven,
	}, Print: func(w io.Writer) {
		fmt.Fprintf(w, "A valid certificate of the recovery that opened epoch %d of %s.\n", r.Epoch, chain.Name())
		printable.List(w, "\nProven:", proven)
		printable.List(w, "\nNot proven:", notProven)
	}}
}
