// Package attendance is a trustee's part in a recovery or an upkeep, from the first look at the mailbox to the last signature.
//
// [Offers] collects what the mailbox and the trustee's [Desk] ask to have signed, and [Next], which is pure, chooses what
// to do about it. [Mail] keeps the trustee's reply on the board. [Shown] remembers what the trustee read before the
// fence, and says how the record departs from that. Nothing here signs, or asks.
package attendance

import (
	"slices"
	"strings"
	"unicode"

	"meridian.example/cadastre/sig"
)

// An Action is what a trustee's program does next.
type Action string

// The actions. Only the last three need the person.
const (
	AwaitProposal Action = "await a proposal"
	GetReady      Action = "get ready"
	AwaitQuorum   Action = "await a quorum that is ready"
	AwaitRecord   Action = "await the record"
	CheckRecord   Action = "check the record"
	AwaitKey      Action = "await the offline key's signature on the record"

	AskWhich  Action = "ask for the commander's words"
	AskFence  Action = "ask about the fence"
	AskRecord Action = "ask about the record"
)

// Asks reports whether the action is a question.
func (a Action) Asks() bool { return a == AskWhich || a == AskFence || a == AskRecord }

// A Draft is where one offer stands.
type Draft struct {
	// Words are the record's, or else the proposal's. FenceWords are those of the fence, which a record follows.
	Words, FenceWords string
	// Drafter is the key that signs all of one commander's drafts. A file may have none.
	Drafter   sig.PublicKey
	HasRecord bool
	// Fenced says that the fence has its quorum.
	Fenced bool
	// FenceAnyway is the proposal's. ByHand says that the trustee put the fence in the directory, where no colleague's readiness shows.
	FenceAnyway, ByHand bool
	// Ready says that this machine has kept up with the log under the proposal, and QuorumReady that enough colleagues have too.
	Ready, QuorumReady bool
	// Right says that this machine has found the record right.
	Right bool

	// Agreed says that the person said yes to it, and Refused that the person or the check said no.
	Agreed, Refused bool
	// PassedOver says that it was open when the person named another.
	PassedOver bool
}

// Facts are all that the next step depends on.
type Facts struct {
	Drafts []Draft
	// Heard are the words that the person last typed or said yes to, and Drafter is whose they were.
	Heard   string
	Drafter sig.PublicKey
	// Withdrawn has the words of a question that was taken off the screen, if the person has said nothing since.
	Withdrawn string
	// FenceAsked has the words of the fence whose question is on the screen, if one is.
	FenceAsked string
}

// A Step is an action, and the index of the draft to work on meanwhile, or -1.
type Step struct {
	Action Action
	Draft  int
}

// Next never chooses between drafts. A stolen operator's key can post any, so only the commander's voice tells them apart.
func Next(f Facts) Step {
	var open, named []int
	for i, d := range f.Drafts {
		if !d.Refused {
			open = append(open, i)
		}
	}
	pick := func(is func(Draft) bool) {
		if len(named) == 0 {
			named = slices.DeleteFunc(slices.Clone(open), func(i int) bool { return !is(f.Drafts[i]) })
		}
	}
	var nobody sig.PublicKey
	if f.Withdrawn != "" { // The person may be about to answer for it, and must not be shown another, even one that they named before.
		pick(func(d Draft) bool { return d.Words == f.Withdrawn && (len(open) == 1 || d.Words == f.Heard) })
	} else {
		pick(func(d Draft) bool { return d.Words == f.Heard })
		pick(func(d Draft) bool { return d.ByHand && d.FenceWords == f.Heard })
		pick(func(d Draft) bool { return d.Drafter == f.Drafter && f.Drafter != nobody })
		pick(func(d Draft) bool { return len(open) == 1 && !d.PassedOver && (f.Drafter == nobody || d.ByHand) })
	}
	switch {
	case len(open) == 0:
		return Step{AwaitProposal, -1}
	case len(named) == 1:
		step := Step{f.actionFor(f.Drafts[named[0]]), named[0]}
		// A new draft may be the commander's next, so it is not hidden. But it holds up no question, or a flood of them would.
		isNew := func(i int) bool { return i != step.Draft && !f.Drafts[i].PassedOver }
		if !step.Action.Asks() && slices.ContainsFunc(open, isNew) {
			step.Action = AskWhich
		}
		return step
	}
	return Step{AskWhich, -1}
}

func (f Facts) actionFor(d Draft) Action {
	switch {
	case d.FenceWords == f.FenceAsked:
		// Even once the fence has its quorum. A yes that was meant for it must not fall on the record.
		return AskFence
	case d.HasRecord && d.Agreed:
		return AwaitKey
	case d.HasRecord && d.Right:
		return AskRecord
	case d.HasRecord:
		return CheckRecord
	case !d.Fenced && !d.Agreed && (d.FenceAnyway || d.Ready && (d.QuorumReady || d.ByHand)):
		return AskFence
	case !d.Ready:
		return GetReady
	case d.Fenced || d.Agreed:
		return AwaitRecord
	}
	return AwaitQuorum
}

// SameWords reports whether a person has typed these words, in any case and with any punctuation. All of them
// are needed: a thief could try reasons until a proposal of its own began with the same few.
func SameWords(typed, words string) bool {
	letters := func(text string) []string {
		return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) })
	}
	return slices.Equal(letters(typed), letters(words))
}
