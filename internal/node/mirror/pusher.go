package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/sig"
)

const (
	maxPackages = 32      // in one request, as tlog-mirror advises
	maxBody     = 4 << 20 // after which a request takes no further package or document
	// An honest mirror needs at most five calls: one to be told of the epoch,
	// then a size and a proof for each of its own disk and its floor.
	maxCalls = 6

	// A call is made again after callTimeout, and a second more for each slowestLink bytes.
	callTimeout = 5 * time.Second
	slowestLink = 256 << 10
)

// ErrNeedsPrevious means that the mirror took entries without their documents, on the word of a fully cosigned checkpoint that it lacks.
var ErrNeedsPrevious = errors.New("the mirror wants a fully cosigned checkpoint of the entries that came without their documents")

// A Round is a checkpoint and all that a mirror may need in order to cosign it.
type Round struct {
	Log logstore.Source
	// Documents returns a document, or an error that wraps document.ErrNotHeld.
	Documents func(context.Context, document.Key) ([]byte, error)
	// Gather, if set, is used for saved entries, or for all if Documents is nil. It shows visit those of many
	// documents that it can find. A silent copy then costs one wait, and not one for each document that nobody has.
	Gather func(ctx context.Context, keys []document.Key, visit func(document.Key, []byte)) error
	// Records are the files of every epoch's record, from the founding on.
	Records [][]byte
	// Checkpoint is the note, signed by the log.
	Checkpoint []byte
	Term       gate.Term
	// Previous is the newest note that a quorum of witnesses cosigned, with the
	// mirrors' cosignatures too if it has them, or nil.
	Previous []byte
	// Escrowed is the size up to which the mirrors had cosigned when this leader began, if it knows, or 0.
	Escrowed uint64
	// Votes waits for a quorum of witnesses' votes, and returns the checkpoint with them. If it is nil, the
	// entries are only stored. It may be called several times, and must return when its context ends.
	Votes func(context.Context) ([]byte, error)
	// Uploaded, if set, is called once the mirror lacks only the votes. It has stored the round, unless it keeps another.
	Uploaded func()
	// Replaces says that no other round which the mirror has stored can get its votes, so that this one may take its place before its own.
	Replaces bool
	// Followed, if set, is closed when the next round needs the pusher. The push may then end with a *cosign.Deferred.
	Followed <-chan struct{}
	// AwaitsCopy, if set, reports whether the votes wait for a call of Uploaded.
	AwaitsCopy func() bool
	// Earlier, if set, returns a newer note than Previous that may have come with the votes, or nil.
	Earlier func() []byte
	// Verdicts is the path of the epoch's quarantine, for a recovery's first checkpoint.
	Verdicts string
	// Slack is added to each call's time limit, as in cosign.Client.
	Slack time.Duration
	// Fed, if set, is called whenever the mirror has taken more entries or verdicts than ever before,
	// or a part on the way to them.
	Fed func()

	noteFollows bool // see [Pusher.uploadThenNote]
}

// RoundFrom returns a Round that draws on a leader's archive, for the caller to complete.
func RoundFrom(a *archive.Archive) Round {
	return Round{Log: a.Log, Documents: a.DocumentUntil, Gather: a.LookUpDocuments}
}

// A Pusher keeps one mirror up to date. It is for one goroutine at a time.
type Pusher struct {
	remote *archive.Remote
	buf    segment.Buffer
	slack  time.Duration // the present round's
	onFed  func()        // likewise
	// stepKeys is how many documents are likely to fit in a step, or 0 if all have so far.
	stepKeys int

	// mostEntries and mostVerdicts are how far the mirror has got at best. One that goes back gains no time by it.
	mostEntries, mostVerdicts uint64
	// inParts counts the bytes that have gone in parts since either of those grew.
	inParts atomic.Int64

	// What the mirror last said.
	origin  string
	pending uint64
	next    uint64
	aligned bool // next is known, and the entries before it are ours
	// inherits means that the next upload is of an open round that an earlier leader may have fed.
	inherits bool
	// unvoted is the tree of the last push, if that lacked only the votes.
	unvoted checkpoint.Tree
	// declined means that the mirror will not store that tree's entries before the votes.
	declined bool
}

// patientClient leaves a reply's time limit to each call. A dial outlives its call, so it has its own.
var patientClient = direct.New(direct.Options{Connect: time.Minute, IdlePerHost: callsAtOnce})

// NewPusher returns a pusher for the mirror at url. The client may be nil.
func NewPusher(url string, logKey *sig.PrivateKey, client *http.Client) *Pusher {
	return &Pusher{remote: archive.NewRemote(url, logKey, cmp.Or(client, patientClient))}
}

// Push brings the mirror up to the round's checkpoint and returns its signature
// lines, unverified. On the way it opens the epoch, moves the mirror off a dead
// branch and catches it up. It waits for a silent mirror until ctx ends, and
// a later push resumes where it stopped. A refusal is a *gate.Refusal.
func (p *Pusher) Push(ctx context.Context, r Round) ([]byte, error) {
	s, err := checkpoint.Parse(r.Checkpoint)
	if err != nil {
		return nil, err
	}
	p.slack, p.onFed = r.Slack, r.Fed
	if s.Origin != p.origin {
		p.origin, p.pending, p.aligned = s.Origin, 0, false
		if size, ok := r.likelySize(s); ok {
			p.pending, p.next, p.inherits = max(size, r.Escrowed), size, size < s.Size && r.Votes != nil
			lines, err := p.push(ctx, r, s)
			if gate.StatusOf(err) == 0 {
				return lines, err
			}
			// The mirror checks whatever it is sent, so a wrong guess has only cost time.
		}
	}
	if p.aligned {
		lines, err := p.push(ctx, r, s)
		status := gate.StatusOf(err)
		if status != http.StatusConflict && status != http.StatusUnprocessableEntity && status != http.StatusNotFound {
			return lines, err
		}
		// It restarted, or another leader got there first.
	}
	if err := p.addCheckpoint(ctx, r, s); err != nil {
		return nil, err
	}
	if err := p.align(ctx, r, s); err != nil {
		return nil, err
	}
	return p.push(ctx, r, s)
}

// likelySize returns where a mirror's log most likely ends, as a new leader
// comes to feed it s. Finding out for certain takes four round trips.
func (r Round) likelySize(s *checkpoint.Signed) (size uint64, ok bool) {
	saved, err := checkpoint.Parse(r.Previous)
	if err != nil || saved.Origin != s.Origin || saved.Size > s.Size {
		return 0, false
	}
	return saved.Size, true
}

// push takes two round trips for an ordinary round, or one after the votes are in if that is later.
func (p *Pusher) push(ctx context.Context, r Round, s *checkpoint.Signed) (lines []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	resumes := p.aligned && p.unvoted == s.Tree
	p.aligned, p.unvoted = false, checkpoint.Tree{}
	noted := func() error { return nil }
	for call := range maxVoteCalls {
		votes := p.sendVotes(ctx, r)
		if call > 0 || !resumes {
			if lines, noted, err = p.uploadThenNote(ctx, r, s); gate.StatusOf(err) != statusNeedsVotes {
				break
			}
			p.declined = isDeclined(err)
		}
		if r.Uploaded != nil {
			r.Uploaded()
		}
		followed := r.Followed
		if p.declined { // the entries must go again after the votes
			followed = nil
		}
		var again bool
		if lines, again, err = votes.wait(ctx, followed); !again {
			break
		}
	}
	if err == nil || gate.StatusOf(err) == statusNeedsPrevious {
		err = cmp.Or(noted(), err)
	}
	// Aligning and uploading again would add six round trips to a round that is slow already.
	if _, waits := errors.AsType[lacksVotes](err); waits {
		p.aligned, p.unvoted = true, s.Tree
	}
	if _, deferred := errors.AsType[*cosign.Deferred](err); deferred || err == nil || gate.StatusOf(err) == statusNeedsPrevious {
		p.next, p.aligned = max(p.next, s.Size), true
	}
	if gate.StatusOf(err) == statusNeedsPrevious {
		return nil, ErrNeedsPrevious
	}
	return lines, err
}

// uploadOver is upload, in place of any lost round that the mirror keeps if r.Replaces. A mirror of 0.15.0 declines again.
func (p *Pusher) uploadOver(ctx context.Context, r Round, s *checkpoint.Signed) ([]byte, error) {
	lines, err := p.upload(ctx, r, s)
	if !r.Replaces || !isDeclined(err) {
		return lines, err
	}
	if err := p.rewind(ctx, s, min(p.next, s.Size), fmt.Sprintf("?%s=%x", rivalParameter, s.Root[:])); err != nil {
		return nil, err
	}
	return p.upload(ctx, r, s)
}

func isDeclined(err error) bool {
	return gate.StatusOf(err) == statusNeedsVotes && strings.Contains(err.Error(), keepsAnother)
}

// upload sends the checkpoint, the documents and the entries, and returns the mirror's answer to the last of them.
func (p *Pusher) upload(ctx context.Context, r Round, s *checkpoint.Signed) ([]byte, error) {
	var before errgroup.Group
	before.Go(func() error { return p.addCheckpoint(ctx, r, s) })
	if r.Previous != nil && !r.noteFollows {
		before.Go(func() error {
			_, err := p.post(ctx, addCosignedPath, r.Previous)
			return err
		})
	}
	urgent := p.inherits || r.awaitsCopy()
	p.inherits = false
	for resent := false; ; {
		u := upload{s.Origin, min(p.next, s.Size), s.Size}
		body, end, keys, err := p.pack(r.Log, u)
		early := p.sendEarly(ctx, r, body, urgent && err == nil && end == u.end)
		var unsent []document.Key
		if err == nil {
			unsent, err = p.addSomeDocuments(ctx, r, keys)
		}
		var withheld error
		if errors.Is(err, recipient.ErrUnproven) { // The mirror can fetch those of saved entries for itself.
			withheld, unsent, err = err, nil, nil
		}
		path := addEntriesPath
		if len(unsent) > 0 {
			end = unsent[0].Index
			path += fmt.Sprintf("?%s=%d", untilParameter, end)
			body, _, _, err = p.packUntil(r.Log, u, end)
		}
		if err := errors.Join(before.Wait(), err); err != nil {
			return nil, err
		}
		if early.wait() {
			return early.lines, refusal(early.err)
		}
		lines, err := p.send(ctx, path, body)
		if reply, ok := errors.AsType[*fetch.StatusError](err); ok && reply.Code == http.StatusAccepted {
			at, err := parseProgress(reply.Body)
			if err != nil || at.next < end || end == u.end {
				return nil, errors.Join(fmt.Errorf("%s did not take the entries up to %d", p.remote.URL, end), err)
			}
			p.next = at.next
			p.reached(&p.mostEntries, end)
			continue
		}
		err = refusal(err)
		if gate.StatusOf(err) == statusNeedsDocument && withheld != nil {
			return nil, withheld
		}
		if gate.StatusOf(err) == statusNeedsDocument && !resent {
			if err := p.addEarlierDocuments(ctx, r, u.start); err != nil {
				return nil, err
			}
			resent = true
			continue
		}
		if gate.StatusOf(err) == statusNeedsVerdicts && r.Verdicts != "" {
			if err := p.addVerdicts(ctx, r); err != nil {
				return nil, err
			}
			p.next, r.Verdicts = end, ""
			return p.upload(ctx, r, s) // from the start, since a long upload outlasts the pending checkpoint
		}
		return lines, err
	}
}

// reached notes how far an upload has got.
func (p *Pusher) reached(most *uint64, now uint64) {
	if now > *most {
		*most = now
		p.inParts.Store(0)
		p.fed()
	}
}

func (p *Pusher) fed() {
	if p.onFed != nil {
		p.onFed()
	}
}

func (p *Pusher) addCheckpoint(ctx context.Context, r Round, s *checkpoint.Signed) error {
	opened := false
	for range maxCalls {
		old := min(p.pending, s.Size)
		proof, err := merkle.ProveConsistency(r.Log, old, s.Size)
		if err != nil {
			p.pending = 0
			return fmt.Errorf("proving consistency from the mirror's size, %d: %w", old, err)
		}
		_, err = p.post(ctx, addCheckpointPath+r.Term.Query(), gate.Request{Old: old, Proof: proof, Signed: s}.Marshal())
		refused, _ := errors.AsType[*gate.Refusal](err)
		switch status := gate.StatusOf(err); {
		case err == nil:
			p.pending = s.Size
			return nil
		case status == http.StatusConflict && refused.At > s.Size:
			return fmt.Errorf("%s has a checkpoint of size %d, beyond ours", p.remote.URL, refused.At)
		case status == http.StatusConflict:
			p.pending = refused.At
		case status == http.StatusNotFound && !opened && len(r.Records) > 1:
			if _, err := p.post(ctx, epochsPath, bytes.Join(r.Records[1:], nil)); err != nil {
				return fmt.Errorf("opening epoch %d: %w", len(r.Records), err)
			}
			opened = true
		default:
			return err
		}
	}
	return fmt.Errorf("%s named a different size on each of %d calls", p.remote.URL, maxCalls)
}

// align finds how much of our log the mirror holds, and has it set aside any
// entries that are not ours.
func (p *Pusher) align(ctx context.Context, r Round, s *checkpoint.Signed) error {
	type overlap struct{ common, limit uint64 }
	found, err := retry.Beside(ctx, 2*(callTimeout+p.slack), func(ctx context.Context) (overlap, error) {
		theirs, err := tiles.Dial(ctx, p.remote.URL+"/log", p.remote.Client())
		if err != nil {
			return overlap{}, err
		}
		limit := min(theirs.Size(), s.Size)
		theirs.FetchEdge(limit)
		common, err := merkle.CommonPrefix(r.Log, theirs, limit)
		return overlap{common, limit}, err
	})
	if err != nil {
		return p.alignUnread(ctx, r, s)
	}
	if p.next = found.common; found.common == found.limit {
		return nil
	}
	return p.rewind(ctx, s, found.common, "")
}

// alignUnread is align for a mirror whose log cannot be read. An empty upload draws its size from it, as
// tlog-mirror has it. The mirror proves whatever it is sent, so a wrong guess only costs time.
func (p *Pusher) alignUnread(ctx context.Context, r Round, s *checkpoint.Signed) error {
	empty, _, _, err := p.pack(r.Log, upload{s.Origin, s.Size, s.Size})
	if err != nil {
		return err
	}
	p.next = s.Size
	_, err = p.send(ctx, addEntriesPath, empty)
	reply, answered := errors.AsType[*fetch.StatusError](err)
	if !answered {
		return err
	}
	if at, err := parseProgress(reply.Body); reply.Code == http.StatusConflict && err == nil {
		p.next = at.next
	}
	if saved, ok := r.likelySize(s); ok && saved < p.next { // the rest may be of a lost round
		_ = p.rewind(ctx, s, saved, "") // refused if the mirror has cosigned them
	}
	return nil
}

// rewind lets the next upload replace the mirror's entries from size on.
func (p *Pusher) rewind(ctx context.Context, s *checkpoint.Signed, size uint64, query string) error {
	reply, err := p.post(ctx, rewindPath+query, fmt.Appendf(nil, "%s\n%d\n", s.Origin, size))
	if err != nil {
		return err
	}
	p.next, err = checkpoint.ParseSize(strings.TrimSpace(string(reply)))
	return err
}
