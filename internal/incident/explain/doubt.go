package explain

import (
	"fmt"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/rules"
)

// A Doubt is a reason not to call an unauthorized change a forgery. Under a false seal, replicas
// can prove to a member that it holds numbers which the log never gave it. What it then signs
// fails, with no skipped change to blame, since a verdict depends only on the log's changes.
type Doubt struct {
	// Seal is the first false seal before the change, or 0 if the seals there were not checked.
	Seal uint64 `json:"seal,omitempty"`
	// TooLarge says that a scan left those seals unchecked, for want of memory.
	TooLarge bool `json:"too_large,omitempty"`
	// Lost says that entries before the change are lost, which has the same effect.
	Lost bool `json:"lost,omitempty"`
}

func (d *Doubt) String() string {
	if d.Lost {
		return "they may have relied on an entry that is lost"
	}
	if d.TooLarge {
		return "the seals before this change are not checked, since voided changes make their states too large for the audit's memory"
	}
	if d.Seal == 0 {
		return "replicas may have served a false state, and audit --scan tells whether they did so before this change"
	}
	return fmt.Sprintf("they may have relied on the false seal at entry %d, or a later one", d.Seal)
}

// Doubt returns nil unless the change had the authority of its parties, and failed only
// for want of something that a false seal before it may have shown.
func (c Case) Doubt(change *findings.Change) *Doubt {
	if !change.Class.IsUnexplained() {
		return nil
	}
	if seal, may := c.MayRestOnFalseSeal(c.chain(), change.Index, change.Fault); may {
		return &Doubt{Seal: seal, TooLarge: seal == 0 && c.SealsTooLargeAt(change.Index), Lost: c.FollowsLoss(change.Index)}
	}
	return nil
}

// lacksLostAuthority reports whether a change would be a proven forgery, but that a lost entry may have given its keys the authority
// that they lack. Unlike a Doubt this clears no key and ends no lead, or an intruder could hide them all by destroying one entry.
func (c Case) lacksLostAuthority(change *findings.Change) bool {
	lacksAuthority := change.Class.IsUnexplained() && change.Fault == rules.NoAuthority || change.Forged == rules.NoAuthority
	return lacksAuthority && c.FollowsLoss(change.Index)
}
