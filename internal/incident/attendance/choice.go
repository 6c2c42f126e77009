package attendance

import (
	"slices"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Choice is all that the person has said so far. The sets are of offers' IDs.
type Choice struct {
	Agreed, Refused map[trust.Hash]bool
	// Drafter and Withdrawn are as in Facts.
	Drafter   sig.PublicKey
	Withdrawn string

	// Typed are words that no offer has had yet. The commander's voice may outrun the mirrors.
	Typed string

	heard      string
	passedOver []trust.Hash
	followers  map[follower]bool
}

// A follower is a colleague who has been seen to be ready for an offer, or to have signed it.
type follower struct {
	offer trust.Hash
	name  string
}

// NewChoice goes on from the fence that an earlier run showed, or from nil. A no is not carried on, so a restart asks again.
func NewChoice(shown *Shown) Choice {
	c := Choice{Agreed: map[trust.Hash]bool{}, Refused: map[trust.Hash]bool{}, followers: map[follower]bool{}}
	if shown != nil && shown.Agreed && shown.Proposal != nil {
		c.heard, c.Drafter = shown.Proposal.Words(), shown.Proposal.Drafter
	}
	return c
}

// Name reports whether an open offer has the words that were Typed, and then follows that.
func (c *Choice) Name(all []*Offer) bool {
	i := slices.IndexFunc(all, func(o *Offer) bool { return !c.Refused[o.ID] && o.Fault == nil && SameWords(c.Typed, o.Words()) })
	if i < 0 {
		return false
	}
	c.follow(all[i])
	c.passedOver = nil
	for _, other := range slices.Delete(slices.Clone(all), i, i+1) {
		c.passedOver = append(c.passedOver, other.ID)
	}
	return true
}

// NoteFollower makes an offer that was passed over count as new again, the first time that a colleague turns to it.
// The commander may have done so too. A colleague's stolen key can thus bring the question back only once.
func (c *Choice) NoteFollower(o *Offer, name string) {
	if f := (follower{o.ID, name}); !c.followers[f] {
		c.followers[f] = true
		c.passedOver = slices.DeleteFunc(c.passedOver, func(id trust.Hash) bool { return id == o.ID })
	}
}

// Agree takes a yes.
func (c *Choice) Agree(o *Offer) {
	c.Agreed[o.ID] = true
	c.follow(o)
}

func (c *Choice) follow(o *Offer) {
	c.heard, c.Withdrawn, c.Typed = o.Words(), "", ""
	if o.Proposal != nil {
		c.Drafter = o.Drafter()
	}
}

// Facts returns them without their Drafts.
func (c *Choice) Facts() Facts {
	return Facts{Heard: c.heard, Drafter: c.Drafter, Withdrawn: c.Withdrawn}
}

// Draft returns what an offer and the person say of it. The checks and the colleagues say the rest.
func (c *Choice) Draft(o *Offer) Draft {
	return Draft{
		Words: o.Words(), FenceWords: ceremony.Words(o.Fence.Digest()), Drafter: o.Drafter(), HasRecord: o.Record != nil,
		FenceAnyway: o.Proposal != nil && o.Proposal.FenceAnyway, ByHand: o.ByHand,
		Agreed: c.Agreed[o.ID], Refused: c.Refused[o.ID], PassedOver: slices.Contains(c.passedOver, o.ID),
	}
}
