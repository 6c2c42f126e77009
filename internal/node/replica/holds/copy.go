package holds

import (
	"encoding/json"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/witness/gate"
)

// A Copy is the list as the replicas have it, in Raft. Admission and answers go by it.
// The nil Copy is an empty list.
type Copy struct {
	// The pause's keys are at the top, where release 0.7.0 reads them.
	*api.Pause
	// Lasting is unset in a pause of release 0.7.0, which ended with its epoch. A Raft log may still hold one.
	Lasting  bool       `json:"lasting,omitempty"`
	Holds    []api.Hold `json:"holds,omitempty"`
	Replaced [][]byte   `json:"replaced,omitempty"`
	// Edition is the last that was offered to the witnesses. The list may have been edited since.
	Edition gate.Edition `json:"edition,omitzero"`
}

func newCopy(l List, epoch uint64, edition gate.Edition) *Copy {
	return &Copy{Pause: dated(l.Pause, epoch), Lasting: true, Holds: l.Holds, Replaced: l.Replaced, Edition: edition}
}

func dated(p *api.Pause, epoch uint64) *api.Pause {
	if p == nil || p.Epoch == epoch {
		return p
	}
	return &api.Pause{Epoch: epoch, Since: p.Since, Reason: p.Reason}
}

// ParseCopy reads what Marshal wrote, or the pause of release 0.7.0.
func ParseCopy(body []byte) (c *Copy, err error) {
	err = json.Unmarshal(body, &c)
	return c, err
}

// Marshal returns the body of a Raft command.
func (c *Copy) Marshal() []byte {
	body, _ := json.Marshal(c) // none of its types can fail
	return body
}

// In returns the list that counts in an epoch.
func (c *Copy) In(epoch uint64) List {
	switch {
	case c == nil:
		return List{}
	case c.Pause != nil && c.Epoch != epoch && !c.Lasting:
		return List{Holds: c.Holds, Replaced: c.Replaced}
	}
	return List{dated(c.Pause, epoch), c.Holds, c.Replaced}
}

func (c *Copy) edition() gate.Edition {
	if c == nil {
		return gate.Edition{}
	}
	return c.Edition
}

// checkSize fails unless a witness would store the list. The room to spare is for a pause, and for the digits of later epochs.
func (l List) checkSize() error {
	if size := len(l.marshal()); size > gate.MaxHoldList || len(List{Holds: l.Holds, Replaced: l.Replaced}.marshal()) > gate.MaxHoldList-8*MaxReason {
		return fmt.Errorf("the holds would take %d bytes, which is over the limit: release some, or give shorter reasons", size)
	}
	return nil
}

func (l List) marshal() []byte {
	body, _ := json.Marshal(l) // none of its types can fail
	return body
}
