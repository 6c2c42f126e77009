package reader

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/node/server/rdap"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/node/server/whois"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

// verifierOf returns what checks file, or nil if it can only be a certificate.
func verifierOf(file []byte) func(*cobra.Command, certified.History, []byte) error {
	switch {
	case receipt.Is(file):
		return verifyReceipt
	case receipt.IsFork(file):
		return verifyFork
	case notice.Is(file):
		return verifyNotice
	case whois.Is(file):
		return verifyReading("whois", whois.Verify)
	case rdap.Is(file):
		return verifyReading("rdap", rdap.Verify)
	case history.Is(file):
		return verifyHistory
	}
	return nil
}

func verifyReading(kind string, verify func(*trust.Chain, []byte) ([]reading.Proven, error)) func(*cobra.Command, certified.History, []byte) error {
	return func(cmd *cobra.Command, known certified.History, file []byte) error {
		answers, err := verify(known.Chain, file)
		if err != nil {
			return err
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
		result := map[string]any{"valid": !isPartial, "kind": kind, "answers": all}
		err = output.Print(cmd, result, func(w io.Writer) {
			for _, a := range all {
				fmt.Fprint(w, describeFate(known, a.Fate, true))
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
		})
		if err != nil {
			return err
		}
		if err := errorOfFates(known, fates...); err != nil || !isPartial {
			return err
		}
		return oldWordingError{}
	}
}

type oldWordingError struct{}

func (oldWordingError) Error() string {
	return "the answer is in an old wording, and is not proven: ask an up-to-date replica again, or verify it with the release that wrote it"
}

func (oldWordingError) ExitCode() int { return statusUndecided }

func verifyHistory(cmd *cobra.Command, known certified.History, file []byte) error {
	h, err := history.Verify(known.Chain, file)
	if err != nil {
		return err
	}
	// Only what the certificate judges counts. What the history itself shows as set aside is no surprise.
	judged := []certified.Fate{{Outdated: known.IsOutdatedFor(h.Checkpoint.Epoch)}}
	known.Chain = h.Chain()
	for i := range h.Items {
		item := &h.Items[i]
		if known.HasLaterWord(h.Checkpoint.Epoch, item) {
			item.Standing, item.Verdict = known.Standing(h.Checkpoint.Epoch, item.Index, item.ID)
			judged = append(judged, certified.Fate{Standing: item.Standing})
		}
	}
	err = output.Print(cmd, struct {
		Valid bool   `json:"valid"`
		Kind  string `json:"kind"`
		*history.History
	}{true, "history", h}, func(w io.Writer) { printHistory(w, h) })
	if err = cmp.Or(err, errorOfFates(known, judged...)); err == nil && slices.ContainsFunc(h.Items, func(item history.Item) bool { return item.Standing == history.Unknown }) {
		return undecidedError{}
	}
	return err
}
