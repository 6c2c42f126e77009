package commander

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	// readPatience is the longest that silent mirrors hold up a run, which may be going by files.
	readPatience = 10 * time.Second
	// postPatience is how long a run that does not wait stays for its letter to arrive, and partingPatience how long any other does.
	postPatience    = 2 * time.Minute
	partingPatience = 3 * time.Second
	// A letter that was overwritten is posted again after a pause, which doubles up to longestPause.
	firstPause, longestPause = time.Second, 30 * time.Second
)

// A session keeps the commander's letter in the mailbox of one epoch, and follows the replies.
type session struct {
	chain *trust.Chain
	box   *mailbox.Box // nil if it could not be opened
	key   sig.PublicKey
	log   *progress.Log
	// news has a value once the board has changed.
	news chan struct{}
	// isClosed says that a quorum of mirrors has seen the next epoch open.
	isClosed atomic.Bool

	running context.Context
	stop    context.CancelFunc
	working sync.WaitGroup

	mu       sync.Mutex
	board    *board.Board
	letters  []mailbox.Letter
	narrator narrator
	// call is the last that was given to post, or nil. body is its letter, and arrived is closed once that has reached a quorum or failed.
	call    *board.Call
	body    []byte
	arrived chan struct{}
	abandon context.CancelFunc
	// unread, unposted and unfit say why the mailbox cannot be read, why the letter did not arrive, and why the call may not be posted.
	unread, unposted, unfit error
}

// openSession takes a first look. If the desk waits, the session goes on looking, whatever that showed.
func openSession(ctx context.Context, chain *trust.Chain, d *Desk) *session {
	s := &session{chain: chain, key: d.Key.Public(), log: d.Log, news: make(chan struct{}, 1), board: board.New(chain)}
	s.narrator = narrator{log: d.Log, told: &d.told, key: s.key, keyFlag: d.KeyFlag, began: time.Now()}
	s.running, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	if s.box, s.unread = mailbox.Open(chain, mailbox.Commander, d.Key); s.unread != nil {
		return s
	}
	reading, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	view, err := s.box.Read(reading)
	if view.Answered == 0 {
		s.unread = ExplainUnread(err, d.KeyFlag)
	}
	s.see(view)
	if d.Waits {
		s.working.Go(s.follow)
	}
	return s
}

// ExplainUnread shortens a failure to read the mailbox, and adds the way out. keyFlag gave the key.
func ExplainUnread(err error, keyFlag string) error {
	switch {
	case errors.Is(err, mailbox.ErrRefused):
		return fmt.Errorf("the mirrors do not take this key: restart them with it as --operator, or give a trustee's key as %s", keyFlag)
	case errors.Is(err, mailbox.ErrNoMailbox):
		return errors.New("the mirrors have none until they are upgraded to release 0.17.0")
	}
	return err
}

func (s *session) isFor(chain *trust.Chain) bool {
	have, want := s.chain.Current(), chain.Current()
	return have.Digest == want.Digest && slices.Equal(have.Config.Mirrors.Members, want.Config.Mirrors.Members)
}

// follow takes each new view, and puts the letter back whenever someone else has overwritten it.
func (s *session) follow() {
	views, pause := s.box.Watch(s.running), firstPause
	var again <-chan time.Time
	for {
		select {
		case view := <-views:
			s.see(view)
		case <-again:
			again, pause = nil, min(2*pause, longestPause)
			s.restore()
		case <-s.running.Done():
			return
		}
		if again == nil && s.isOverwritten() {
			again = time.After(pause)
		}
	}
}

func (s *session) see(view mailbox.View) {
	s.isClosed.Store(view.Closed >= s.chain.Current().Config.Mirrors.Quorum)
	if view.Answered == 0 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(view.Letters), func(l mailbox.Letter) bool { return l.Mine })
	b := s.latest().Next(others)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(others) < len(view.Letters) {
		s.unposted = nil
	}
	s.board, s.letters, s.unread = b, others, nil
	s.narrate()
	select {
	case s.news <- struct{}{}:
	default:
	}
}

// narrate needs the lock.
func (s *session) narrate() {
	if s.call != nil {
		s.narrator.warnOfOthers(s.board, s.letters, s.call.Proposal.Drafter)
		s.narrator.tell(s.board.Status(s.call, time.Now()))
	}
}

func (s *session) isOverwritten() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.call != nil && slices.ContainsFunc(s.letters, func(l mailbox.Letter) bool { return l.Role == mailbox.Commander && l.From == s.key })
}

// restore posts the letter again, unless it is still on its way.
func (s *session) restore() {
	if !s.isOverwritten() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.arrived:
		s.send(s.body)
	default:
	}
}

// post starts to post a call, unless the trustees can already see all that it says.
func (s *session) post(call *board.Call, drafter *sig.PrivateKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.box == nil {
		return
	}
	if s.unfit = call.Check(s.chain); s.unfit != nil {
		if call.Record == nil && !call.Proposal.IsNamedBy(call.Fence) {
			s.unfit = errors.New("the fence has been signed by file, and for another proposal than these options make. To draft one that `trustee attend` can sign, delete it and its copies")
		}
		s.withdraw()
		return
	}
	isSame := s.call != nil && s.call.Proposal.Digest() == call.Proposal.Digest() && ceremony.Digest(s.call.Statement()) == ceremony.Digest(call.Statement())
	trustees := &s.chain.Current().Config
	if isSame {
		shown := trustees.Signers(s.board.Signed(s.call.Statement()))
		if !slices.ContainsFunc(trustees.Signers(call.Statement()), func(t trust.Trustee) bool { return !slices.Contains(shown, t) }) {
			s.call = call // a mirror may yet withhold those signatures
			return
		}
	} else {
		s.narrator.begin(s.board.Status(call, time.Now()))
	}
	var body []byte
	if body, s.unfit = call.Letter(drafter); s.unfit != nil {
		s.withdraw()
		return
	}
	s.call = call
	s.narrate()
	s.send(body)
}

// withdraw needs the lock.
func (s *session) withdraw() {
	s.call = nil
	s.send(nil)
}

// send needs the lock. Each letter waits for the goroutine of the one before, so that none overtakes a later one.
func (s *session) send(body []byte) {
	earlier, arrived := s.arrived, make(chan struct{})
	if earlier != nil {
		s.abandon()
	}
	posting, abandon := context.WithCancel(s.running)
	s.body, s.arrived, s.abandon = body, arrived, abandon
	s.working.Go(func() {
		defer close(arrived)
		if earlier != nil {
			<-earlier
		}
		err := s.box.Post(posting, body)
		s.mu.Lock()
		defer s.mu.Unlock()
		if posting.Err() != nil {
			return
		}
		// A mirror that has seen the next epoch open takes no more letters, and none is needed.
		if s.unposted = err; err != nil && s.unread == nil && !errors.Is(err, mailbox.ErrClosed) {
			s.narrator.told.say(s.log, "unposted", fmt.Sprintf("WARNING: trustees who attend may not see the last letter: %v", err))
		}
	})
}

// flush waits for the last letter to arrive, if the mailbox could be read.
func (s *session) flush(ctx context.Context) {
	s.mu.Lock()
	arrived, unread := s.arrived, s.unread
	s.mu.Unlock()
	if arrived == nil || unread != nil {
		return
	}
	select {
	case <-arrived:
	case <-ctx.Done():
	case <-time.After(postPatience):
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unposted = fmt.Errorf("too few mirrors took the letter within %v", postPatience)
	}
}

func (s *session) latest() *board.Board {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.board
}

func (s *session) problem() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.unread, s.unfit, s.unposted)
}

// status takes the witnesses' word on the fence from its caller.
func (s *session) status(writes cosigners.Writes) *board.Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.call == nil {
		return nil
	}
	b := *s.board
	b.Writes = writes
	status := b.Status(s.call, time.Now())
	status.Commander = s.key
	return status
}

// close takes back a proposal whose fence lacks a quorum, if withdraws is set.
func (s *session) close(withdraws bool) {
	if status := s.status(cosigners.Unfenced); withdraws && status != nil && status.AwaitsFence() && s.problem() == nil && !s.isClosed.Load() {
		s.mu.Lock()
		s.withdraw()
		s.mu.Unlock()
		s.log.Printf("taking the proposal out of the mailbox: the same command posts it again")
	}
	parting, cancel := context.WithTimeout(s.running, partingPatience)
	defer cancel()
	s.flush(parting)
	s.stop()
	s.working.Wait()
	if s.box != nil {
		s.box.Close()
	}
}
