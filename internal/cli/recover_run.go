package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/progress"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/trust"
)

// A stop is how far a recovery came. Its guide is nil after an ordinary failure.
type stop struct {
	*recovery.Outcome
	guide *guide
	err   error
}

// advance runs the recovery, and again whenever more signatures have come back.
func (f *recoverFlags) advance(cmd *cobra.Command, options recovery.Options) stop {
	given := options.Signatures.Copies
	returned := inbox{dir: filepath.Join(f.dir, inboxDir), log: options.Log, told: map[string]bool{}}
	for {
		options.Signatures.Returned = ceremony.ReadInbox(returned.dir)
		reached := f.runOnce(cmd, options)
		waiting, ok := errors.AsType[*ceremony.Waiting](reached.err)
		if !ok {
			return reached
		}
		if err := durable.MkdirAll(returned.dir, 0o755); err != nil {
			return stop{err: err}
		}
		copies := returned.read(waiting)
		if copies == nil && !f.wait {
			return reached
		}
		if copies == nil {
			reached.write(cmd.ErrOrStderr(), f.dir)
		}
		for copies == nil {
			if !sleep.For(cmd.Context(), inboxPoll) {
				reached.guide = nil // it said that this command goes on by itself
				return reached
			}
			copies = returned.read(waiting)
		}
		options.Signatures.Copies = slices.Concat(given, copies)
	}
}

// An inbox is the directory to which trustees' signed copies come back.
type inbox struct {
	dir  string
	log  *progress.Log
	told map[string]bool
}

// read returns the copies that help, or nil. It says once what is wrong with each of the others.
func (in inbox) read(waiting *ceremony.Waiting) []trust.Statement {
	copies, useless := waiting.Returned(in.dir)
	for _, why := range useless {
		if !in.told[why] {
			in.log.Printf("%s", why)
		}
		in.told[why] = true
	}
	return copies
}

// inboxPoll is how often --wait looks for signed copies.
const inboxPoll = 500 * time.Millisecond

func (f *recoverFlags) runOnce(cmd *cobra.Command, options recovery.Options) stop {
	outcome, failure := recovery.Run(cmd.Context(), options)
	waiting, waits := errors.AsType[*ceremony.Waiting](failure)
	if refusal, refused := errors.AsType[*findings.Refusal](failure); refused {
		return stop{outcome, f.refusalGuide(cmd, refusal), failure}
	}
	if failure != nil && !waits {
		return stop{err: failure}
	}
	record, awaiting := outcome.Record, ""
	if waits {
		record, _ = waiting.Statement().(*trust.Record)
		awaiting = waiting.File
	}
	var order *client.Change
	var err error
	if record != nil {
		order, err = f.gatherOrder(record, options.Signatures, awaiting)
	}
	switch {
	case err != nil && waits:
		return stop{err: fmt.Errorf("the record is drafted, but not the order on members' keys. Run again once this is put right: %w", err)}
	case err != nil:
		return stop{err: fmt.Errorf("epoch %d is open, but the order on members' keys is not drafted. Run again once this is put right: %w", record.Epoch, err)}
	case waits:
		guide, err := f.waitingGuide(cmd, waiting, outcome.Addresses, order)
		return stop{outcome, guide, cmp.Or[error](err, guidedWait{waiting})}
	}
	guide, err := f.finalGuide(outcome, order)
	return stop{outcome, guide, err}
}

func (s stop) write(w io.Writer, dir string) {
	if s.Findings != nil {
		writeFindings(w, dir, s.Findings)
	}
	if s.guide != nil {
		s.guide.write(w)
	}
}
