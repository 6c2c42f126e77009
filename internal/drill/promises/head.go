package promises

import (
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

// checkRecoveredHead holds a recovery's head to the answers in its own record. It counts
// them itself, so that it shares no rule with the product.
func (c *checker) checkRecoveredHead(r *trust.Record) {
	fenced := c.chain.Epoch(r.Epoch - 1)
	if r.GivesUp() {
		c.broke(P1, "the recovery of epoch %d says that it gave up what may have been saved, and no drill calls for that", r.Epoch)
	}
	if r.Head == fenced.Record.Head {
		return
	}
	if fenced.Escrows() {
		// An honest mirror among those has counted a quorum's votes. Liars' answers can seem to exclude any head.
		if note := r.Escrow; note == nil || note.Tree != r.Head || len(cosignatureTimes(note, fenced.Config.Mirrors)) < fenced.Config.Mirrors.Quorum {
			c.broke(P3, "the recovery of epoch %d applied %d entries, which no quorum of mirrors cosigned", r.Epoch, r.Head.Size)
		}
		return
	}
	lacking, reaching := map[trust.Role]int{}, map[trust.Role]int{}
	mirrorsRemember := false
	for _, a := range r.Answers {
		_, role := fenced.Cosigner(a.Cosigner)
		if mayExtend(a.Tree, r.Head) {
			reaching[role]++
		} else {
			lacking[role]++
		}
		mirrorsRemember = mirrorsRemember || role == trust.Mirror && a.Tree != fenced.Record.Head
	}
	witnesses, mirrors := fenced.Config.Witnesses, fenced.Config.Mirrors
	if lacking[trust.Witness] >= witnesses.Quorum {
		c.broke(P3, "the recovery of epoch %d applied %d entries, which %d witnesses never cosigned", r.Epoch, r.Head.Size, lacking[trust.Witness])
	}
	if mirrorsRemember && mirrors.Quorum > 1 && lacking[trust.Mirror] == len(mirrors.Members) && reaching[trust.Witness] < witnesses.Quorum {
		c.broke(P3, "the recovery of epoch %d applied %d entries, which no mirror and only %d witnesses cosigned", r.Epoch, r.Head.Size, reaching[trust.Witness])
	}
}

func mayExtend(answer, head checkpoint.Tree) bool { return answer.Size > head.Size || answer == head }
