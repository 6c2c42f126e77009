package incident

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/commander"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/memberkeys"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/trust"
)

// needsThisRelease is said since a recovery names the newest rules, and cannot ask the replicas first.
const needsThisRelease = "The replicas need this release or a later one."

// A guide tells people where a recovery stands, and what comes next.
type guide struct {
	Done string `json:"done"`
	// Words spell the digest that the trustees are to sign, if any.
	Words string `json:"words,omitempty"`
	// Board is set if that statement is in the mailbox. Steps are then for the trustees who sign by file.
	Board *board.Status `json:"board,omitempty"`
	Steps []step        `json:"next"`

	waits bool
	// byFile is the first fileSteps in brief. People read it in their place while the mailbox works.
	byFile string
}

// A step is something that somebody must do.
type step struct {
	Who      string   `json:"who"`
	What     string   `json:"what"`
	Commands []string `json:"commands,omitempty"`
}

func (g *guide) add(who, what string, commands ...string) {
	g.Steps = append(g.Steps, step{who, what, commands})
}

func (g *guide) write(w io.Writer) {
	fmt.Fprintf(w, "\n%s\n", g.Done)
	steps := g.Steps
	if g.Board != nil {
		steps = steps[fileSteps:]
		fmt.Fprintln(w, g.byFile)
	}
	for i, s := range steps {
		fmt.Fprintf(w, "\n%d. %s: %s\n", i+1, s.Who, s.What)
		for _, command := range s.Commands {
			fmt.Fprintf(w, "\n     %s\n", command)
		}
	}
	// The words come last, so that they are on the screen while the command waits.
	if g.Board != nil {
		fmt.Fprintf(w, "\n%s\n", commander.Instructions(g.Board, g.waits))
	} else if g.Words != "" {
		fmt.Fprintf(w, "\nRead its words aloud to the trustees: %s\n", g.Words)
	}
}

// A guidedWait leaves the next commands to the guide. A Waiting's own words would
// have the trustees sign a record without recomputing it.
type guidedWait struct{ *ceremony.Waiting }

func (w guidedWait) Error() string {
	return fmt.Sprintf("waiting for the trustees: %s has %d of the %d signatures that it needs, so follow the steps listed", w.File, w.Have, w.Need)
}

func (w guidedWait) Unwrap() error { return w.Waiting }

// fileSteps is how many steps a waitingGuide begins with: send, sign and bring back.
const fileSteps = 3

// waitingGuide is for the two stops at which the trustees sign. order and posted may be nil.
func (f *recoverFlags) waitingGuide(cmd *cobra.Command, w *ceremony.Waiting, moved trust.Addresses, order client.Bundle, posted *board.Status) (*guide, error) {
	g := &guide{Board: posted, Words: ceremony.Words(ceremony.Digest(w.Statement())), waits: f.wait}
	name := filepath.Base(w.File)
	inbox := filepath.Join(f.dir, commander.InboxDir)
	words := []string{"trustee", "sign", name, "--trust", "trust", "--key", "mine.key"}
	does := "signs it"
	var closed uint64
	switch s := w.Statement().(type) {
	case *trust.Fence:
		closed = s.Epoch
		writes := cmp.Or(board.OfEarlierFence(w.Writes), "Nothing is stopped yet: writes stop once it is signed and sent.")
		g.Done = fmt.Sprintf("The order to fence epoch %d is drafted. %s", closed, writes)
	case *trust.Record:
		closed = s.Epoch - 1
		words[1] = "check"
		// Without the directory in which it got ready, a check would download and replay the log while writes are stopped.
		words = append(append(words, "--dir", "mine"), f.receiptFlags()...)
		does = "recomputes it from the log, in the --dir in which they got ready, and signs it"
		g.Done = fmt.Sprintf("Epoch %d is fenced, so writes are stopped, and reads go on. The record that opens epoch %d is drafted.", closed, s.Epoch)
		if len(s.Abandoned) > 0 || f.cutAt != nil && *f.cutAt == s.Head {
			words = append(words, "--cut-at", settle.CutName(s.Head))
			g.Done += "\nIt CUTS the log, and may lose saved updates. Each trustee types the cut that they all chose."
		}
		if ceremony.Enclosed(s) != nil {
			words = append(words, "--member-keys")
		} else if order != nil {
			g.Done += "\nThe order on members' keys is too large to travel with it, so the trustees sign that once the epoch is open."
		}
	}
	g.Done += fmt.Sprintf("\nIt has %d of the %d signatures that it needs. Its digest is %s", w.Have, w.Need, ceremony.Digest(w.Statement()))
	send := fmt.Sprintf("send %s to a trustee, or a copy to each.", w.File)
	if closed > 1 && words[1] == "sign" {
		send += fmt.Sprintf(" One whose trust file ends before epoch %d needs %s too.", closed, w.Trust)
	}
	if words[1] == "check" {
		send += " A check that is waiting needs only that file."
	}
	if len(f.receipts) > 0 {
		send += " Each check needs the receipts too, from its start: they may hold entries that no copy has."
	}
	g.add("You", send)
	g.byFile = fmt.Sprintf("Only for those who cannot use the mailbox: %s Put what comes back in %s. Without `attend`, they run:\n     %s",
		send, inbox, output.CommandLine(words...))
	if words[1] == "sign" && !f.fenceAnyway && w.Writes != cosigners.Stopped && posted == nil {
		ready := []string{"trustee", "check", recovery.RecordFile, "--wait", "--trust", "trust", "--dir", "mine", "--key", "mine.key"}
		ready = append(ready, f.receiptFlags()...)
		if f.ruling != "" {
			ready = append(ready, "--ruling", filepath.Base(f.ruling))
		}
		g.Done += "\nWrites stop only briefly if each trustee signs once `" + output.CommandLine(ready...) + "` says that it is ready."
	}
	g.add(fmt.Sprintf("%d of the trustees (%s)", w.Need-w.Have, strings.Join(w.Unsigned(), ", ")),
		fmt.Sprintf("each %s, with their own trust file and key, and passes it on or sends it back.", does), output.CommandLine(words...))
	if f.wait {
		g.add("You", fmt.Sprintf("put what comes back in %s, under any name. This command is waiting, and goes on by itself.", inbox))
	} else {
		g.add("You", fmt.Sprintf("put what comes back in %s, under any name, and run:", inbox), output.SameCommand(cmd, "signed"))
	}
	record, drafted := w.Statement().(*trust.Record)
	if !drafted {
		return g, nil
	}
	// The seed appears before the command ends, so these are needed beforehand.
	starts, err := f.replicaCommands(record, moved)
	if len(starts) > 0 {
		g.add("Operations", `ready a clean machine for each of these, and run it there once the recovery says "replicas can start". `+needsThisRelease+f.otherSettings(), starts...)
	}
	return g, err
}

// receiptFlags give a trustee's check the receipts that the recovery has.
func (f *recoverFlags) receiptFlags() (words []string) {
	for _, path := range f.receipts {
		words = append(words, "--receipt", path)
	}
	return words
}

func (f *recoverFlags) refusalGuide(cmd *cobra.Command, o *recovery.Outcome, r *findings.Refusal) *guide {
	g := &guide{Done: "The recovery is refused, and no epoch was opened. Nothing is fenced, and writes go on."}
	switch o.Writes {
	case cosigners.Stopped:
		g.Done = "The recovery is refused, and no epoch is open yet. The witnesses hold a fence, so writes are stopped."
	case cosigners.PartlyFenced:
		g.Done = "The recovery is refused, and no epoch is open yet. " + board.MayStillWrite
	}
	if r.Cause == findings.UndecidedIrregular && f.irregular == "" {
		again := output.SameCommand(cmd, "signed")
		g.add("The trustees", "read the irregular changes in the report, and decide whether they fall or stand.")
		g.add("You", "run one of:", again+" --irregular void", again+" --irregular keep")
		return g
	}
	g.add("You", r.WayOn)
	g.add("You", "then run this again, with any flag that the step above calls for:", output.SameCommand(cmd, "signed"))
	return g
}

// finalGuide lists the last steps. order may be nil.
func (f *recoverFlags) finalGuide(o *recovery.Outcome, order client.Bundle) (*guide, error) {
	record := o.Record
	trustFile := filepath.Join(f.dir, recovery.PublicTrustFile)
	g := &guide{Done: fmt.Sprintf("Epoch %d is open, with state root %s. Its certificate has been verified.", record.Epoch, record.StateRoot)}
	if o.Earlier {
		g.Done = fmt.Sprintf("The recovery in %s had already opened epoch %d, and nothing was done now. Another recovery needs a new --log-key, or a new directory for --new-keys.", f.dir, record.Epoch)
	}
	seed := filepath.Join(f.dir, workdir.SeedDir)
	starts, err := f.replicaCommands(record, o.Addresses)
	if err != nil {
		return nil, err
	}
	g.add("Operations", fmt.Sprintf("take the old replicas off the network. Start fresh ones on clean machines, with the log key %s and --seed %s. %s Writes resume then.%s", f.logKey, seed, needsThisRelease, f.otherSettings()), starts...)
	for _, address := range o.Undelivered {
		g.add("Operations", fmt.Sprintf("The replica at %s did not take the seed. Unless it has one, run this again, or copy the seed to it.", address))
	}
	if order != nil {
		path := filepath.Join(f.dir, memberkeys.File)
		if lacks := record.Config.TrusteeQuorum - ceremony.OrderSigners(record, order...); lacks > 0 {
			g.add(fmt.Sprintf("%d more of the trustees", lacks), "sign the order on members' keys.", output.CommandLine("change", "sign", path, "--trust", trustFile, "--key", "mine.key"))
		}
		g.add("You", "give the members their new keys, once the replicas serve.", output.CommandLine("change", "submit", path, "--trust", trustFile))
	}
	found := o.Findings
	if found == nil {
		found, _ = findings.Skim(f.dir) // the other steps do not need them
	}
	if found != nil && found.WithFormerCustodian > 0 {
		g.add("The trustees", "give the custodian the holders that are custodial again, once the replicas serve. If its key was stolen, name a new one.",
			output.CommandLine("custodian", "bind", "--out", "appointment", "--trust", trustFile))
	}
	publish := filepath.Join(f.dir, recovery.CertificateFile)
	if !o.Verified.Listed {
		publish += " with " + publish + certificate.VerdictsSuffix
	}
	g.add("You", fmt.Sprintf("publish %s, and %s as the trust file for newcomers. Use it yourself from now on.", publish, trustFile))
	g.add("You", "write the notices, and send each holder its own. The report's first page tells victims from those who gained.",
		output.CommandLine("notices", "--dir", f.dir, "--out", filepath.Join(f.dir, fmt.Sprint("notices-", record.Epoch))))
	g.add("You", "start the monitor again.", output.CommandLine("audit", "--follow", "--trust", trustFile, "--dir", f.dir))
	return g, nil
}
