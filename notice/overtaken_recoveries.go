package notice

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/trust"
)

// Untold returns the recoveries that the notices of the one which opened an epoch tell of, oldest
// first. Besides that one, they are those just before it that were overtaken before they took
// effect. Such a recovery has no certificate, and so no notices of its own.
func Untold(chain *trust.Chain, epoch uint64) []*trust.Record {
	return untoldBy(chain, chain.Epoch(epoch).Record)
}

func untoldBy(chain *trust.Chain, next *trust.Record) []*trust.Record {
	untold := []*trust.Record{next}
	for next.Epoch > 2 && !opened(chain.Epoch(next.Epoch-1), next) {
		next = chain.Epoch(next.Epoch - 1).Record
		if next.Kind == trust.Recovery {
			untold = append(untold, next)
		}
	}
	slices.Reverse(untold)
	return untold
}

// opened reports whether the next record shows that a checkpoint of e was saved. Where it
// does not tell, the answer is no: a notice that is repeated does less harm than none.
func opened(e *trust.Epoch, next *trust.Record) bool {
	mirrors := e.Config.Mirrors
	holding, lacking := 0, 0
	for _, answer := range next.Answers {
		if _, role := e.Cosigner(answer.Cosigner); role != trust.Mirror {
			continue
		}
		if answer.Tree.Size > e.Record.Head.Size {
			holding++
		} else {
			lacking++
		}
	}
	// An epoch starts with its record and a seal. Anything after those was written in service.
	served := next.Head.Size > e.Record.Head.Size+uint64(len(entry.EpochParts(e.Record.Marshal())))+1
	return holding >= mirrors.Quorum || served && len(mirrors.Members)-lacking >= mirrors.Quorum
}

// ToldBelow returns an entry below which the earlier verdicts are those that holders have been told of.
func ToldBelow(chain *trust.Chain, epoch uint64) uint64 {
	return toldBelow(chain, Untold(chain, epoch))
}

// Overtakes reports whether a recovery overtakes others, and if so what ToldBelow will return for it.
// Its record may be a draft with only the epoch, the head and the answers.
func Overtakes(chain *trust.Chain, draft *trust.Record) (end uint64, overtakes bool) {
	untold := untoldBy(chain, draft)
	return toldBelow(chain, untold), len(untold) > 1
}

func toldBelow(chain *trust.Chain, untold []*trust.Record) (end uint64) {
	for _, record := range chain.UpTo(untold[0].Epoch - 1).Records(1) {
		if record.Kind == trust.Recovery {
			end = record.Head.Size
		}
	}
	// A ruling may reach back into what an earlier recovery had kept.
	for _, record := range untold[:len(untold)-1] {
		end = min(end, ReachesBackTo(record))
	}
	return end
}

// ReachesBackTo returns an entry below which a recovery changes nothing that earlier ones decided.
func ReachesBackTo(record *trust.Record) uint64 {
	first := record.Head.Size
	for _, theft := range record.Ruling.Stolen {
		first = min(first, theft.From)
	}
	for _, void := range record.Ruling.Void {
		first = min(first, void.Index)
	}
	if stretch := record.Ruling.VoidIrregular; stretch != nil {
		first = min(first, stretch.First)
	}
	for _, hole := range record.Lost {
		first = min(first, hole.First)
	}
	return first
}
