package mailbox

import "slices"

// An offer is one version of a slot's letter, and the mirrors that list it, by their place in the Box.
type offer struct {
	envelope envelope
	mirrors  []int
}

// offersOf groups the mirrors' lists by slot.
func offersOf(lists []map[slot]envelope) map[slot][]offer {
	offers := map[slot][]offer{}
	for mirror, list := range lists {
		for s, e := range list {
			i := slices.IndexFunc(offers[s], func(o offer) bool { return o.envelope == e })
			if i < 0 {
				i, offers[s] = len(offers[s]), append(offers[s], offer{envelope: e})
			}
			offers[s][i].mirrors = append(offers[s][i].mirrors, mirror)
		}
	}
	return offers
}

// choose picks the version of a slot to read. None counts if its own deputy has sent a later one: one that is offered, or the one
// already read, which may be nil. Among deputies, a quorum's version wins, so that a thief and one mirror cannot hide the rightful
// sender's letter behind a false date. Failing that, the latest does, which a mirror that replays old letters cannot be.
func choose(offers []offer, read *envelope, quorum int) (best offer, found bool) {
	weight := func(o offer) (mirrors int) {
		for _, other := range offers {
			if other.envelope.Pass.Deputy == o.envelope.Pass.Deputy {
				mirrors += len(other.mirrors)
			}
		}
		return mirrors
	}
	for _, o := range offers {
		if read != nil && o.envelope.precedes(read) {
			continue
		}
		if isHeld, bestIsHeld := weight(o) >= quorum, weight(best) >= quorum; !found || isHeld && !bestIsHeld ||
			isHeld == bestIsHeld && o.envelope.Sent > best.envelope.Sent {
			best, found = o, true
		}
	}
	// A version that lacks a quorum does not displace a later one either, just because the honest mirrors are out of reach.
	return best, found && (read == nil || weight(best) >= quorum || best.envelope.Sent >= read.Sent)
}
