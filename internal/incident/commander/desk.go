// Package commander is how a recovery or an upkeep gets the trustees' signatures: through the mirrors' mailbox, and by files.
//
// Signatures from the mailbox are saved as signed copies in the inbox, beside those that people put there. So the jobs
// have one way to take them, and know nothing of the mailbox. See journal/proposals.md.
package commander

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/preflight"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// The names in a job's directory.
const (
	// InboxDir takes the copies that trustees have signed.
	InboxDir = "signed"
	// drafterFile is the key of board.Proposal.Drafter.
	drafterFile = "drafter.key"
)

// inboxPoll is how often Await looks for files.
const inboxPoll = 200 * time.Millisecond

// A Desk serves one run of a command. It is not safe for concurrent use, and must be closed.
type Desk struct {
	// Dir is the job's.
	Dir string
	Log *progress.Log
	// Key opens the mailbox, and may be nil. KeyFlag is the flag that gives it.
	Key     *sig.PrivateKey
	KeyFlag string
	// Receipts go to the trustees with each call.
	Receipts [][]byte
	// Waits says that the command stays until the trustees have signed.
	Waits bool

	drafter  *sig.PrivateKey
	proposal *board.Proposal
	// record is the last that the job has come to, and replaced the one before. Either may be nil.
	record, replaced *trust.Record
	// writes is as in the last ceremony.Waiting.
	writes cosigners.Writes
	// session is nil while there is no mailbox to try.
	session *session
	told    once
}

// Inbox is the directory to which signed copies come back.
func (d *Desk) Inbox() string { return filepath.Join(d.Dir, InboxDir) }

// Propose makes p this desk's proposal, and sets its Drafter. The job calls it, with its directory locked, before it asks for signatures.
func (d *Desk) Propose(p *board.Proposal) error {
	if d.drafter == nil {
		path := filepath.Join(d.Dir, drafterFile)
		key, err := sig.ReadKeyFile(path)
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				d.Log.Printf("WARNING: making another %s, so the trustees must hear the words again, since %v", path, err)
			}
			key = sig.GenerateKey()
			if err := errors.Join(durable.Remove(path), sig.WriteKeyFile(path, key)); err != nil {
				return err
			}
		}
		d.drafter = key
	}
	p.Drafter, d.proposal = d.drafter.Public(), p
	return nil
}

// Resume saves the signatures that the mailbox has for a record which an earlier run drafted. Call it before the job
// runs: a trustee who has signed that record can sign no other, so the job must not draft another unawares.
func (d *Desk) Resume(ctx context.Context, closing *trust.Chain, record *trust.Record) {
	d.connect(ctx, closing)
	d.follow(record)
	d.saveFromMailbox(record)
	d.collectReplaced()
}

// Collect returns the signed copies that have come, if any has a new signature. Either way it posts the statement.
// If none has, w.Have counts the signatures that wait in the mailbox too.
func (d *Desk) Collect(ctx context.Context, w *ceremony.Waiting) ([]trust.Statement, error) {
	if err := durable.MkdirAll(d.Inbox(), 0o755); err != nil {
		return nil, err
	}
	d.connect(ctx, w.Chain)
	d.writes = w.Writes
	if record, isRecord := w.Statement().(*trust.Record); isRecord {
		d.follow(record)
	}
	copies := d.returned(w)
	if copies != nil {
		return copies, nil
	}
	d.show(w.Statement())
	if d.session != nil && !d.Waits {
		d.session.flush(ctx)
	}
	if status := d.Status(); status != nil {
		w.Have = max(w.Have, len(status.Signed()))
		d.tryLetter(w)
	} else if err := d.problem(); err != nil {
		d.told.say(d.Log, "no mailbox", fmt.Sprintf("the mailbox is not in use, so send each trustee %s by hand, and put what comes back in %s: %v", w.File, d.Inbox(), err))
	}
	return nil, nil
}

// tryLetter tells people before the fence if they may have to carry the record themselves.
func (d *Desk) tryLetter(w *ceremony.Waiting) {
	fence, isFence := w.Statement().(*trust.Fence)
	if !isFence {
		return
	}
	if err := preflight.TryLetter(w.Chain, board.Call{Proposal: d.proposal, Fence: fence, Receipts: d.Receipts}, d.drafter); err != nil {
		d.told.say(d.Log, "large record", fmt.Sprintf("WARNING: before the fence, agree with the trustees on a way to pass the record by hand. At its largest, %v", err))
	}
}

// Await follows Collect, and waits until there are such copies. It calls meanwhile again and again.
// It returns nil if ctx ends, or once what the trustees would sign is outdated.
func (d *Desk) Await(ctx context.Context, w *ceremony.Waiting, meanwhile func(), outdated func() bool) []trust.Statement {
	var news <-chan struct{}
	if d.session != nil {
		news = d.session.news
	}
	for ctx.Err() == nil {
		meanwhile()
		select {
		case <-ctx.Done():
		case <-news:
		case <-time.After(inboxPoll):
		}
		if ctx.Err() != nil || outdated() {
			break
		}
		if copies := d.returned(w); copies != nil {
			return copies
		}
	}
	return nil
}

// IsOvertaken reports whether a quorum of mirrors says that the epoch of the posted call has closed.
func (d *Desk) IsOvertaken() bool { return d.session != nil && d.session.isClosed.Load() }

// Status says where the posted call stands, or is nil if the trustees cannot read it.
func (d *Desk) Status() *board.Status {
	if d.problem() != nil {
		return nil
	}
	return d.session.status(d.writes)
}

// WithdrawRecord takes back a record that is no longer meant, since one signature would fix it. One that has a signature stays.
// It leaves one that is meant, which may be nil.
func (d *Desk) WithdrawRecord(meant *trust.Record) {
	if d.record == nil || meant != nil && meant.Digest() == d.record.Digest() {
		return
	}
	if d.problem() == nil { // it may be an earlier run that posted the record
		if len(d.session.latest().Signers(d.record)) > 0 {
			return
		}
		d.session.mu.Lock()
		d.session.withdraw()
		d.session.mu.Unlock()
		d.Log.Printf("taking the record out of the mailbox")
	}
	d.Log.Printf("WARNING: the drafted record is no longer meant: tell the trustees that they must not sign it, or any copy of it")
}

// Close ends the use of the mailbox. A command that waited, and ends before the fence is signed, takes its proposal back:
// trustees must not stop writes for a commander who has left.
func (d *Desk) Close() {
	if d.session != nil {
		d.session.close(d.Waits)
		d.session = nil
	}
}

// Instructions tell the commander where a posted call stands, and what to do. waits is the desk's.
func Instructions(s *board.Status, waits bool) string {
	then := "Run this command again to collect their signatures."
	if waits {
		then = "This command is waiting, and goes on by itself."
	}
	return fmt.Sprintf("It is in the mailbox. The trustees each run `cadastre trustee attend --trust trust --key mine.key --dir mine`:\n\n%s\n%s %s\n\nThe words: %s\n",
		s.Roll(), s.Next, then, s.Words)
}

// connect opens the mailbox of the chain's newest epoch, unless it is open.
func (d *Desk) connect(ctx context.Context, chain *trust.Chain) {
	if d.Key == nil || d.session != nil && d.session.isFor(chain) {
		return
	}
	d.Close()
	d.session = openSession(ctx, chain, d)
}

// problem says why the trustees cannot read what is posted.
func (d *Desk) problem() error {
	if d.session == nil {
		return fmt.Errorf("it needs an operator's or a trustee's key, as %s", d.KeyFlag)
	}
	return d.session.problem()
}

// returned looks in the mailbox and the inbox. It says once what is wrong with each file that does not help.
func (d *Desk) returned(w *ceremony.Waiting) []trust.Statement {
	d.saveFromMailbox(w.Statement())
	d.collectReplaced()
	copies, useless := w.Returned(d.Inbox())
	for _, why := range useless {
		d.told.say(d.Log, why, why)
	}
	if copies != nil && copies[0].Digest() == w.Statement().Digest() {
		all := board.New(w.Chain).Signed(w.Statement())
		for _, signed := range copies {
			_ = trust.Merge(all, signed) // each is a copy
		}
		d.show(all)
	}
	return copies
}

// saveFromMailbox puts a copy of s in the inbox, if the mailbox has signatures that s lacks.
//
// Those on a fence stay in the mailbox until they make a quorum. A fence that is signed here keeps its wording,
// since copies of it are on their way. Trustees who attend can simply be asked again, if the proposal changes.
func (d *Desk) saveFromMailbox(s trust.Statement) {
	if d.session == nil {
		return
	}
	b := d.session.latest()
	trustees, signers := &b.Chain.Current().Config, len(b.Signers(s))
	_, isFence := s.(*trust.Fence)
	if signers == len(trustees.Signers(s)) || isFence && signers < trustees.TrusteeQuorum {
		return
	}
	signed := b.Signed(s)
	// Each set of signers has its own file, since a mirror may later withhold a letter that it has shown.
	path := filepath.Join(d.Inbox(), fmt.Sprintf("mailbox-%.8x", sha256.Sum256(signed.Marshal())))
	err := durable.MkdirAll(d.Inbox(), 0o755)
	if err == nil {
		err = durable.WriteFile(path, trust.MarshalDraft(signed), 0o644)
	}
	if err != nil {
		d.told.say(d.Log, "unsaved", fmt.Sprintf("WARNING: signatures from the mailbox cannot be saved: %v", err))
	}
}

// show posts a copy of s, with the proposal.
func (d *Desk) show(s trust.Statement) {
	if d.session == nil || d.proposal == nil {
		return
	}
	call := &board.Call{Proposal: d.proposal, Receipts: d.Receipts}
	switch s := board.New(d.session.chain).Signed(s).(type) {
	case *trust.Fence:
		call.Fence = s
	case *trust.Record:
		call.Fence, call.Record = s.Fence, s
	}
	d.session.post(call, d.drafter)
}

// once remembers what has been said.
type once struct{ said sync.Map }

func (o *once) has(topic string) bool {
	_, isSaid := o.said.Load(topic)
	return isSaid
}

func (o *once) say(log *progress.Log, topic, text string) {
	if _, isOld := o.said.LoadOrStore(topic, true); !isOld {
		log.Printf("%s", text)
	}
}
