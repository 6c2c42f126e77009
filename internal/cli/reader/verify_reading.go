package reader

import (
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/incident/verifying"
	"meridian.example/cadastre/internal/node/server/rdap"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/node/server/whois"
	"meridian.example/cadastre/trust"
)

// checkOf returns what checks file, or nil if it can only be a certificate.
func checkOf(file []byte) verifying.Check {
	switch check := verifying.CheckOf(file); {
	case check != nil:
		return check
	case whois.Is(file):
		return checkReading("whois", whois.Verify)
	case rdap.Is(file):
		return checkReading("rdap", rdap.Verify)
	}
	return nil
}

func checkReading(kind string, verify func(*trust.Chain, []byte) ([]reading.Proven, error)) verifying.Check {
	return func(known certified.History, file []byte) (report verifying.Report, _ error) {
		answers, err := verify(known.Chain, file)
		if err != nil {
			return report, err
		}
		type judged struct {
			reading.Proven
			certified.Fate
		}
		var all []judged
		var fates []certified.Fate
		isPartial := slices.ContainsFunc(answers, func(a reading.Proven) bool { return a.Unproven != "" })
		for _, a := range answers {
			f := known.FateOfAnswers(a.Epoch, false, a.Answers...)
			all, fates = append(all, judged{a, f}), append(fates, f)
		}
		report.Kind, report.Value = kind, map[string]any{"valid": !isPartial, "kind": kind, "answers": all}
		report.Print = func(w io.Writer) {
			for _, a := range all {
				fmt.Fprint(w, verifying.DescribeFate(known, a.Fate, true))
				at := fmt.Sprintf("checkpoint %s of %s, cosigned as of %s", a.Checkpoint, a.Registry, a.Cosigned)
				if a.Unproven == "" {
					fmt.Fprintf(w, "Proven: this was the whole answer to %q at %s.\n", a.Request, at)
				} else {
					fmt.Fprintf(w, "UNDECIDED: this answer to %q is in an old wording, and its proof does not give the same text in this release's.\n"+
						"None of its text is proven, and it may have been altered. Its proof names %s.\n", a.Request, at)
				}
				if a.Alarm != "" {
					fmt.Fprintln(w, "ALARM:", a.Alarm)
				}
				if a.Warning != "" {
					fmt.Fprintln(w, "WARNING:", a.Warning)
				}
				if a.LaterRecovery != 0 && (a.Standing == "" || a.LaterRecovery != known.Recovery.Epoch) {
					fmt.Fprintf(w, "The recovery that opened epoch %d came later. Its certificate says what it set aside.\n", a.LaterRecovery)
				}
			}
			fmt.Fprintln(w, "Not proven: that it is what you asked, that it is still the answer, or that every change behind it was authorized.")
		}
		if report.Doubt = verifying.DoubtOf(known, fates...); report.Doubt == nil && isPartial {
			report.Doubt = oldWordingError{}
		}
		return report, nil
	}
}

type oldWordingError struct{}

func (oldWordingError) Error() string {
	return "the answer is in an old wording, and is not proven: ask an up-to-date replica again, or verify it with the release that wrote it"
}

func (oldWordingError) ExitCode() int { return verifying.StatusUndecided }
