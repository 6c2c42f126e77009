package incident

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/commander"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/memberkeys"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/trust"
)

// A stop is how far a recovery came. Its guide is nil after an ordinary failure.
type stop struct {
	*recovery.Outcome
	guide *guide
	err   error
	// order is the one on members' keys that waits with the record, or nil.
	order client.Bundle
}

// advance runs the recovery, and gives it the signatures that come back.
func (f *recoverFlags) advance(cmd *cobra.Command, options recovery.Options) stop {
	signatures, given := options.Signatures, options.Signatures.Copies
	desk := f.desk(cmd.Context(), &options)
	defer desk.Close()
	signatures.Returned = ceremony.ReadInbox(desk.Inbox())
	options.Signatures, options.Propose, options.AwaitsReplicas = signatures, desk.Propose, f.wait
	var reached stop
	var shown string    // the words of the last guide that was written
	var isOutdated bool // what the trustees are asked to sign is of a ruling that has been edited since
	draft := watchRuling(f.ruling, options.Ruling, options.Log)
	options.Await = func(o *recovery.Outcome, waiting *ceremony.Waiting, meanwhile func()) *ceremony.Signatures {
		if reached = f.stopAt(cmd, signatures, o, waiting); reached.guide == nil {
			return nil
		}
		copies, err := desk.Collect(cmd.Context(), waiting)
		isOutdated = isOutdated && err != nil
		if status := desk.Status(); err == nil && status != nil {
			reached.guide, err = f.waitingGuide(cmd, waiting, o.Addresses, reached.order, status)
		}
		if err != nil {
			reached = stop{err: err}
			return nil
		}
		if copies == nil && f.wait {
			if g := reached.guide; g.Words != shown || g.Board == nil || !g.Board.IsAttended() { // the desk tells of each trustee who attends
				reached.write(cmd.ErrOrStderr(), f.dir)
				shown = g.Words
			}
			reached.guide = nil // it says that this command goes on by itself
			copies = desk.Await(cmd.Context(), waiting, meanwhile, func() bool { return draft.hasChanged() || o.Superseded })
		}
		if copies == nil {
			return nil
		}
		signatures.Copies, signatures.Returned = slices.Concat(given, copies), ceremony.ReadInbox(desk.Inbox())
		return &signatures
	}
	var opened stop
	running, ended := context.WithCancel(cmd.Context())
	defer ended()
	options.Opened = func(o *recovery.Outcome) {
		if opened = f.stopAt(cmd, signatures, o, nil); opened.guide != nil {
			go f.guideEarly(running, opened.guide, options.Log)
		}
	}
	outcome, err := recovery.Run(cmd.Context(), options)
	for pauses := retry.Doubling(time.Second, 10*time.Second); ; {
		if draft.next == nil && !outcome.Superseded {
			if outcome.GaveUpDraft || isOutdated && err != nil {
				desk.WithdrawRecord(outcome.Record)
			}
			// Whoever has just started the command hears of a missing quorum at once, unless writes are stopped.
			if isUnattended := f.wait && (shown != "" || outcome.Writes != cosigners.Unfenced); !isUnattended || !lacksOnlyQuorum(err, options.Log) {
				break
			}
			// Nobody tends the mailbox in an outage. So this leaves it as a command that ends, and comes back as one that starts.
			if desk.Close(); !pauses.Wait(cmd.Context()) {
				break
			}
			f.resume(cmd.Context(), desk)
		}
		if draft.next != nil || draft.hasChanged() {
			options.Log.Printf("%s has changed, so starting again under it", f.ruling)
			options.Ruling, draft.next, isOutdated = draft.next, nil, true
		} else if outcome.Superseded {
			options.Log.Printf("a later epoch has opened, so starting again with a new fence")
		}
		options.Signatures.Returned = ceremony.ReadInbox(desk.Inbox())
		outcome, err = recovery.Run(cmd.Context(), options)
	}
	if waiting, waits := errors.AsType[*ceremony.Waiting](err); waits {
		if besides := strings.TrimSpace(strings.Replace(err.Error(), waiting.Error(), "", 1)); besides != "" {
			options.Log.Printf("WARNING: %s", besides)
		}
		return reached
	}
	if err == nil && opened.guide != nil {
		return opened
	}
	return f.stopAt(cmd, signatures, outcome, err)
}

// lacksOnlyQuorum reports whether a run was refused for want of cosigners, and then says that another will follow.
func lacksOnlyQuorum(err error, log *progress.Log) bool {
	refusal, refused := errors.AsType[*findings.Refusal](err)
	if !refused || refusal.Cause != findings.NoQuorum {
		return false
	}
	log.Printf("WARNING: %s. %s This command tries again by itself, until it is interrupted.", strings.TrimSuffix(refusal.Reason, "."), refusal.WayOn)
	return true
}

// guideEarly shows the final guide if the last checks keep the command running for more than a moment.
func (f *recoverFlags) guideEarly(running context.Context, g *guide, log *progress.Log) {
	if sleep.For(running, 5*time.Second) {
		var text strings.Builder
		g.write(&text)
		log.Printf("the last checks go on. Begin these steps now, but leave any with --dir %s until this command has ended.\n%s", f.dir, &text)
	}
}

// desk returns what carries the statements to the trustees, and their signatures back.
func (f *recoverFlags) desk(ctx context.Context, o *recovery.Options) *commander.Desk {
	desk := &commander.Desk{Dir: f.dir, Log: o.Log, Key: o.Sources.Key, KeyFlag: "--document-key", Waits: f.wait}
	for _, r := range o.Sources.Receipts {
		desk.Receipts = append(desk.Receipts, r.Marshal())
	}
	f.resume(ctx, desk)
	return desk
}

// resume has the desk look in the mailbox for signatures on the directory's record, before a run may replace it.
func (f *recoverFlags) resume(ctx context.Context, desk *commander.Desk) {
	record, _ := durable.Load(filepath.Join(f.dir, recovery.RecordFile), trust.ParseRecord) // the recovery reports damage
	fenced, _ := durable.Load(filepath.Join(f.dir, recovery.TrustFile), trust.Parse)
	if record != nil && fenced != nil && fenced.Current().Config.Approved(record) != nil {
		desk.Resume(ctx, fenced, record)
	}
}

// stopAt brings the order on members' keys up to date, and says what comes next.
func (f *recoverFlags) stopAt(cmd *cobra.Command, signatures ceremony.Signatures, outcome *recovery.Outcome, failure error) stop {
	waiting, waits := errors.AsType[*ceremony.Waiting](failure)
	if refusal, refused := errors.AsType[*findings.Refusal](failure); refused {
		return stop{Outcome: outcome, guide: f.refusalGuide(cmd, outcome, refusal), err: failure}
	}
	if failure != nil && !waits && !errors.As(failure, new(*recovery.Unfinished)) {
		return stop{err: failure}
	}
	record, awaiting := outcome.Record, ""
	if waits {
		record, _ = waiting.Statement().(*trust.Record)
		awaiting = waiting.File
	}
	var order client.Bundle
	var err error
	if record != nil {
		order, err = memberkeys.Gather(f.dir, f.members, record, outcome.Recovered, signatures, awaiting)
	}
	// Stopping would void no signature, and would let whoever carries the copies keep writes stopped.
	var otherOrder error
	if errors.Is(err, ceremony.ErrOtherOrder) {
		otherOrder, err = err, nil
		fmt.Fprintln(cmd.ErrOrStderr(), "WARNING:", otherOrder)
	}
	switch {
	case err != nil && waits:
		return stop{err: fmt.Errorf("the record is drafted, but not the order on members' keys. Run again once this is put right: %w", err)}
	case err != nil:
		return stop{err: fmt.Errorf("epoch %d is open, but the order on members' keys is not drafted. Run again once this is put right: %w", record.Epoch, err)}
	case waits:
		guide, err := f.waitingGuide(cmd, waiting, outcome.Addresses, order, nil)
		return stop{outcome, guide, cmp.Or[error](err, guidedWait{waiting}), order}
	}
	guide, err := f.finalGuide(outcome, order)
	if err == nil && otherOrder != nil {
		err = fmt.Errorf("epoch %d is open, but %w", record.Epoch, otherOrder)
	}
	return stop{Outcome: outcome, guide: guide, err: cmp.Or(err, failure)}
}

func (s stop) write(w io.Writer, dir string) {
	if s.Findings != nil {
		writeFindings(w, dir, s.Findings)
	}
	if s.guide != nil {
		s.guide.write(w)
	}
}

// A watchedRuling is the file of --ruling, which the trustees may amend during days of waiting for signatures.
type watchedRuling struct {
	path   string
	log    *progress.Log
	digest entry.Hash
	// read is the file as it was last read.
	read fs.FileInfo
	// next is a changed ruling that the recovery has yet to take up, or nil.
	next *ruling.Draft
}

// watchRuling takes the draft that was read from path, which is nil if there is none.
func watchRuling(path string, draft *ruling.Draft, log *progress.Log) *watchedRuling {
	w := &watchedRuling{path: path, log: log}
	if draft != nil {
		w.digest = draft.Digest()
	}
	return w
}

// hasChanged sets next if the file now holds another ruling.
func (w *watchedRuling) hasChanged() bool {
	now, err := os.Stat(w.path)
	if err != nil || !now.Mode().IsRegular() || input.IsUnchanged(now, w.read) {
		return false
	}
	w.read = now
	draft, err := input.ReadText(w.path, input.MaxEvidence, ruling.ParseDraft)
	if err != nil {
		w.log.Printf("WARNING: keeping the earlier ruling, since %v", err)
	} else if draft.Digest() != w.digest {
		w.digest, w.next = draft.Digest(), &draft
	}
	return w.next != nil
}
