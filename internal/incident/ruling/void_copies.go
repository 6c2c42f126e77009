package ruling

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// RefuseVoidedCopies refuses a ruling whose void of one entry also takes a later copy that other keys signed, unless it names that
// copy or a yet later one. An intruder can log an honest change with a signature left out, and a void goes by the ID, which covers none.
func RefuseVoidedCopies(ruling rules.Ruling, r *replay.Result) *findings.Refusal {
	type named struct {
		last    uint64
		signers []sig.PublicKey
	}
	voided := map[entry.ID]*named{}
	for _, void := range ruling.Void {
		if voided[void.ID] == nil || voided[void.ID].last < void.Index {
			voided[void.ID] = &named{last: void.Index}
		}
	}
	if len(voided) == 0 {
		return nil
	}
	for line := range r.Ledger.Lines(0) {
		void := voided[line.ID]
		if void == nil || line.Index < void.last {
			continue
		}
		signers := line.Action().Signers
		if line.Index == void.last {
			void.signers = signers
		}
		if slices.ContainsFunc(signers, func(key sig.PublicKey) bool { return !slices.Contains(void.signers, key) }) {
			return &findings.Refusal{
				Cause:  findings.UnmatchedRuling,
				Reason: fmt.Sprintf("the ruling voids entry %d, and so also entry %d, which is the same change with other signatures", void.last, line.Index),
				WayOn: `If the later one is to fall too, void it by its index as well. If it is to stand, take the first out of "void". ` +
					`Should that one be irregular, keep it, or void it alone with a stretch under "void_irregular" and name the later one under "revive".`,
			}
		}
	}
	return nil
}
