package incident

import (
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// A claimedLoss is the changes that a stolen custodian's key signed for a holder whose claim stands, and that
// the ruling voids. No reconciliation touches such a holder, so those that are genuine must be excepted.
type claimedLoss struct {
	Holder  entry.HolderID `json:"holder"`
	Handle  string         `json:"handle"`
	Key     sig.PublicKey  `json:"key"`
	Entries []uint64       `json:"entries"`
}

func findClaimedLosses(in inquiry) (losses []*claimedLoss) {
	custodians := rules.Custodians(in.state)
	for _, theft := range in.Ruling.Stolen {
		if !slices.Contains(custodians, theft.Key) {
			continue
		}
		byHolder := map[entry.HolderID]*claimedLoss{}
		isVoidedNow := func(c *findings.Change) bool { return c.Class == verdict.Voided && !c.Earlier && c.Index >= theft.From }
		for change := range in.Every(isVoidedNow) {
			if !slices.Contains(change.Signers, theft.Key) {
				continue
			}
			for _, id := range change.Parties {
				if id == entry.Pool || !rules.HasOwnKey(in.state, id, custodians) || in.state.Contact(id, theft.Key) == (rules.Contact{}) {
					continue
				}
				if byHolder[id] == nil {
					holder, _ := in.state.Holder(id)
					byHolder[id] = &claimedLoss{Holder: id, Handle: holder.Handle(), Key: theft.Key}
					losses = append(losses, byHolder[id])
				}
				byHolder[id].Entries = append(byHolder[id].Entries, change.Index)
			}
		}
	}
	return losses
}

func (f *ruleFlags) writeClaimedLosses(w io.Writer, losses []*claimedLoss) {
	for _, l := range losses {
		fmt.Fprintf(w, "CLAIMED SINCE: %q loses %s that the custodian signed, which no reconciliation will make again. Except those that the old database confirms:\n  %s\n",
			l.Handle, explain.Plural(len(l.Entries), "change"),
			output.CommandLine("explain", "--dir", f.dir, explain.KeyPrefix+l.Key.String(), "--from", fmt.Sprint(l.Entries[0]), "--holder", l.Holder.String()))
	}
}
