package board

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A reply counts for FreshFor from when its reader saw it arrive. At a first look only the sender's clock dates it.
const (
	RepostEvery = 30 * time.Second
	FreshFor    = 5 * time.Minute
)

// A Stage is how far an incident has come.
type Stage string

// The stages, in order. Writes are stopped from Fenced until Complete.
const (
	None     Stage = "none"     // nothing is proposed, and the first epoch is still open
	Proposed Stage = "proposed" // the fence waits for signatures
	Signed   Stage = "signed"   // it has them, and too few witnesses have got it
	Fenced   Stage = "fenced"   // so many hold a fence that the rest are no quorum, and no record is drafted
	Drafted  Stage = "drafted"  // the record, which holds their answers, waits for signatures
	Opening  Stage = "opening"  // it has them
	Complete Stage = "complete" // nothing is proposed, and the last recovery or upkeep has opened its epoch

	// Contested is only for an Overview of several proposals.
	Contested Stage = "contested"
)

// MayStillWrite is said of an epoch that is cosigners.PartlyFenced.
const MayStillWrite = "A fence has been sent, but too few witnesses are known to hold it, so WHOEVER HAS THE LOG KEY MAY STILL WRITE."

// OfEarlierFence tells those who are to sign a fence what another has done, as that of an upkeep which was given up. It is "" if there is none.
func OfEarlierFence(writes cosigners.Writes) string {
	switch writes {
	case cosigners.Stopped:
		return "WRITES ARE STOPPED already, by an earlier fence, and stay so until a record is signed."
	case cosigners.PartlyFenced:
		return MayStillWrite + " This one stops all writes once it is signed and sent, and cannot be lifted."
	}
	return ""
}

// A Status is where one call stands.
type Status struct {
	Stage Stage `json:"stage"`
	// Epoch is the newest that has opened.
	Epoch uint64     `json:"epoch"`
	Kind  trust.Kind `json:"kind,omitempty"`
	// Reason, Commander and Words are the call's. Words are of the statement that is to be signed now.
	Reason    string        `json:"reason,omitempty"`
	Commander sig.PublicKey `json:"commander,omitzero"`
	Words     string        `json:"words,omitempty"`

	Quorum   int       `json:"quorum"`
	Trustees []Trustee `json:"trustees"`
	// Next says who must do what.
	Next string `json:"next"`
}

// A Trustee is one line of a Status.
type Trustee struct {
	Name  string `json:"name"`
	State State  `json:"state"`
	// Detail is the check's progress, or the reason for State. It is safe to print.
	Detail string `json:"detail,omitempty"`
	// Ready says that the trustee's check has kept up with the log, under this very proposal.
	Ready bool `json:"ready"`
	// Signed is SignedRecord once there is a record, and until then SignedFence. Each signature has been checked.
	Signed       bool `json:"signed"`
	SignedFence  bool `json:"signed_fence"`
	SignedRecord bool `json:"signed_record"`
}

// Ready names the trustees who are.
func (s *Status) Ready() []string { return s.names(func(t Trustee) bool { return t.Ready }) }

// Signed names those who have signed the newest statement.
func (s *Status) Signed() []string { return s.names(func(t Trustee) bool { return t.Signed }) }

// AwaitsFence reports whether the call's own fence lacks a quorum. An earlier one may have stopped writes all the same.
func (s *Status) AwaitsFence() bool {
	return (s.Stage == Proposed || s.Stage == Fenced) && len(s.Signed()) < s.Quorum
}

// LacksReady is how many more trustees must get ready for a quorum to be, counting those who have signed.
func (s *Status) LacksReady() int {
	return max(0, s.Quorum-len(s.names(func(t Trustee) bool { return t.Ready || t.Signed })))
}

// IsAttended reports whether any trustee has a letter in the mailbox.
func (s *Status) IsAttended() bool {
	return s.names(func(t Trustee) bool { return t.State != Absent }) != nil
}

func (s *Status) names(is func(Trustee) bool) (names []string) {
	for _, t := range s.Trustees {
		if is(t) {
			names = append(names, t.Name)
		}
	}
	return names
}

// Overview is the Status of the board's one proposal, or of none. If there are several it chooses none, and returns the status of each too.
func (b *Board) Overview(now time.Time) (_ *Status, several []*Status) {
	// A commander who has changed keys has left an older letter behind.
	newest := slices.DeleteFunc(slices.Clone(b.Calls), func(c PostedCall) bool {
		return slices.ContainsFunc(b.Calls, func(later PostedCall) bool {
			return later.Proposal.Drafter == c.Proposal.Drafter && later.Sent.After(c.Sent)
		})
	})
	if len(newest) == 1 {
		return b.Status(newest[0].Call, now), nil
	}
	s := b.Status(nil, now)
	for _, c := range newest {
		several = append(several, b.Status(c.Call, now))
	}
	if several != nil {
		s.Stage, s.Kind, s.Reason = Contested, "", ""
		s.Next = "There are several proposals, so a key may be stolen. Trustees must sign only the one whose words they hear from the commander."
		for i := range s.Trustees {
			s.Trustees[i].Signed, s.Trustees[i].SignedFence, s.Trustees[i].SignedRecord = false, false, false
		}
		switch b.Writes {
		case cosigners.Stopped:
			s.Next = "Writes are stopped. " + s.Next
		case cosigners.PartlyFenced:
			s.Next = MayStillWrite + " " + s.Next
		}
	}
	return s, several
}

// Status says where a call stands at now. With a nil call it says who attends, and who signed the newest epoch's record.
func (b *Board) Status(call *Call, now time.Time) *Status {
	e := b.Chain.Current()
	s := &Status{Stage: None, Epoch: e.Number, Quorum: e.Config.TrusteeQuorum}
	var proposal, record trust.Hash
	var onFence, onRecord []trust.Trustee
	switch {
	case call != nil:
		proposal = call.Proposal.Digest()
		s.Stage, s.Kind, s.Reason, s.Words = Proposed, call.Proposal.Kind, call.Proposal.Reason, call.Words()
		fence := call.Fence
		if b.Fence != nil && b.Fence.Digest() == fence.Digest() { // which has the signatures that came by file too
			fence = b.Fence
		}
		if onFence = b.Signers(fence); b.Writes == cosigners.Stopped {
			s.Stage = Fenced
		} else if len(onFence) >= s.Quorum {
			s.Stage = Signed
		}
		if call.Record != nil {
			s.Stage, record = Drafted, call.Record.Digest()
			if onRecord = b.Signers(call.Record); len(onRecord) >= s.Quorum {
				s.Stage = Opening
			}
		}
	case b.Fence != nil:
		s.Stage, s.Reason, onFence = Signed, ceremony.ReasonOf(b.Fence), e.Config.Signers(b.Fence)
		if b.Writes == cosigners.Stopped {
			s.Stage = Fenced
		}
	case e.Number > 1:
		s.Stage, s.Kind, s.Reason = Complete, e.Record.Kind, ceremony.ReasonOf(e.Record.Fence)
		onFence, onRecord = e.Config.Signers(e.Record.Fence), e.Config.Signers(e.Record)
	}
	if i := slices.IndexFunc(b.Calls, func(c PostedCall) bool { return c.Call == call }); i >= 0 {
		s.Commander = b.Calls[i].From
	}
	checked, newest := b.checkedUpTo()
	for _, t := range e.Config.Trustees {
		line := Trustee{Name: t.Name, State: Absent, SignedFence: slices.Contains(onFence, t), SignedRecord: slices.Contains(onRecord, t)}
		if line.Signed = line.SignedRecord; s.Stage == Proposed || s.Stage == Signed || s.Stage == Fenced {
			line.Signed = line.SignedFence
		}
		if reply, ok := b.Replies[t.Key]; ok {
			// If no recent checkpoint is known, the registry has stopped, and nobody can lag behind it. For an upkeep nobody reads the log.
			lags := s.Kind == trust.Recovery && now.Sub(newest) < FreshFor && newest.Sub(checked[t.Key]) > FreshFor
			line.State, line.Detail = reply.standing(proposal, record, lags, now)
			line.Ready = line.State == Ready
		}
		s.Trustees = append(s.Trustees, line)
	}
	s.Next = s.next(call, b.Writes)
	return s
}

// Signers are the trustees who have signed s, on s itself or in a reply.
func (b *Board) Signers(s trust.Statement) []trust.Trustee {
	config, digest := &b.Chain.Current().Config, s.Digest()
	onFile := config.Signers(s)
	return slices.DeleteFunc(slices.Clone(config.Trustees), func(t trust.Trustee) bool {
		if reply, ok := b.Replies[t.Key]; ok {
			if _, isGood := reply.signatureOf(digest, t.Key); isGood {
				return false
			}
		}
		return !slices.Contains(onFile, t)
	})
}

// checkedUpTo returns the time of each ready trustee's checkpoint, and the latest time that is proven.
// A trustee may say what it likes of its own check, but only a fully cosigned note shows that others lag.
func (b *Board) checkedUpTo() (times map[sig.PublicKey]time.Time, newest time.Time) {
	e := b.Chain.Current()
	times, newest = map[sig.PublicKey]time.Time{}, b.Witnessed
	for key, reply := range b.Replies {
		if reply.State != Ready || reply.Checkpoint == nil {
			continue
		}
		if len(reply.Checkpoint.Signatures) == 1 {
			times[key] = e.ClaimedTimeOf(reply.Checkpoint, 1)
		} else if v, err := e.Verify(reply.Checkpoint); err == nil {
			if times[key] = v.Time; v.Time.After(newest) {
				newest = v.Time
			}
		}
	}
	return times, newest
}

// standing is what a reply counts for under a proposal and its record, which may be zero.
func (r PostedReply) standing(proposal, record trust.Hash, lags bool, now time.Time) (_ State, detail string) {
	isVerdict := r.State == Declined || r.State == Wrong // a program may exit after one, and it still holds
	switch {
	case isVerdict && r.Proposal == proposal && (r.Record.IsZero() || r.Record == record):
		return r.State, fmt.Sprintf("%.300q", r.Why)
	case !r.Arrived.IsZero() && now.Sub(r.Arrived) > FreshFor:
		return Stale, "last heard at " + r.Arrived.UTC().Format(time.RFC3339)
	case r.Arrived.IsZero() && now.Sub(r.Sent).Abs() > FreshFor:
		return Stale, fmt.Sprintf("last heard at %s, unless its clock or this machine's is wrong", r.Sent.UTC().Format(time.RFC3339))
	case r.Proposal != proposal && !r.Proposal.IsZero():
		return Waiting, "on another proposal"
	case isVerdict:
		return Waiting, fmt.Sprintf("%s, of something else: %.300q", r.State, r.Why)
	case r.State == Ready && (proposal.IsZero() || r.Proposal.IsZero()):
		return Waiting, ""
	case r.State == Ready && lags:
		return Stale, "its check lags behind the log"
	case r.State == Ready && r.Why != "":
		return Ready, fmt.Sprintf("%.300q", r.Why)
	case r.State != Fetching && r.State != Checking || r.Total == 0:
		return r.State, ""
	}
	detail = fmt.Sprintf("%d of %d entries", r.Done, r.Total)
	if r.SecondsLeft > 0 {
		detail += fmt.Sprintf(", about %v left", time.Duration(r.SecondsLeft)*time.Second)
	}
	return r.State, detail
}

func (s *Status) next(call *Call, writes cosigners.Writes) string {
	lacking := s.Quorum - len(s.Signed())
	switch {
	case s.Stage == None:
		return "Nothing is proposed."
	case s.Stage == Complete:
		return fmt.Sprintf("The %s is complete: epoch %d is open, and nothing more is proposed.", s.Kind, s.Epoch)
	case s.Stage == Fenced && call == nil:
		return "Writes are stopped, and the mailbox shows no commander. One may be going on by files."
	case s.AwaitsFence():
		now, then := "Nothing is fenced.", "Writes then stop."
		if earlier := OfEarlierFence(writes); earlier != "" {
			now, then = earlier, earlier
		}
		if s.LacksReady() > 0 && !call.Proposal.FenceAnyway {
			return fmt.Sprintf("%d more of the trustees must get ready, with `cadastre trustee attend`. %s", s.LacksReady(), now)
		}
		return fmt.Sprintf("The commander reads the words aloud, and %d more of the trustees sign the fence. %s", lacking, then)
	case s.Stage == Signed && writes == cosigners.PartlyFenced:
		return MayStillWrite + " If the commander's command has ended, the commander must run it again."
	case s.Stage == Signed:
		return "The fence is signed, and WRITES GO ON until the commander's command sends it. If that command has ended, the commander must run it again."
	case s.Stage == Fenced:
		return "Writes are stopped. The commander's command drafts the record."
	case s.Stage == Drafted:
		return fmt.Sprintf("Writes are stopped. The commander reads the words aloud, and %d more of the trustees sign the record.", lacking)
	}
	return fmt.Sprintf("The commander's command opens epoch %d.", s.Epoch+1)
}

// Roll has a line for each trustee.
func (s *Status) Roll() string {
	width := 0
	for _, t := range s.Trustees {
		width = max(width, len(t.Name))
	}
	var text strings.Builder
	for _, t := range s.Trustees {
		fmt.Fprintf(&text, "  %-*s  %s\n", width, t.Name, t)
	}
	return text.String()
}

// String says where the trustee stands, without the name.
func (t Trustee) String() string {
	var parts []string
	if t.State != Absent || !t.SignedFence && !t.SignedRecord { // one who signs by file is not missed
		parts = append(parts, string(t.State))
	}
	if t.Detail != "" {
		parts[0] += " (" + t.Detail + ")"
	}
	switch {
	case t.SignedFence && t.SignedRecord:
		parts = append(parts, "signed the fence and the record")
	case t.SignedRecord:
		parts = append(parts, "signed the record")
	case t.SignedFence:
		parts = append(parts, "signed the fence")
	}
	return strings.Join(parts, ", ")
}
