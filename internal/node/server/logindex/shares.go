package logindex

import (
	"maps"
	"math"
	"net/netip"

	"meridian.example/cadastre/internal/store/archive/excerpt"
)

// Anyone may ride the sweep, and ask for every number. So its places and its work are shared among addresses, and
// whoever takes the most is the one who waits. journal/many-members-at-once.md has the measurements.

const (
	// A rider takes one of allPlaces for each placeBytes of its request.
	allPlaces, placeBytes = 2048, 128 << 10
	// Work is counted in about tenths of a microsecond, so that a busy machine charges nobody more.
	workOfWant, workOfMatch, workOfEntry, bytesPerWork = 2, 3, 80, 16
	// workOfVisit is what all the riders together may cost a visit on average. Reading the chunk takes about half as much.
	workOfVisit = 1_000_000
)

// A share is what one address has of the sweep.
type share struct {
	places int
	// paidUntil is the reading of the clock at which its work so far is paid for. Until then its riders sit out.
	paidUntil int64
	// counted is the last turn in which it had a rider that could take a chunk.
	counted uint64
}

// shares are guarded by the sweep's lock.
type shares struct {
	of     map[netip.Prefix]*share
	places int
	// clock is the work that each address has earned so far.
	clock int64
	turn  uint64
}

// networkOf takes a /48 for one address, since anyone can have that many /64s.
func networkOf(from netip.Addr) netip.Prefix {
	from = from.Unmap()
	return netip.PrefixFrom(from, min(from.BitLen(), 48)).Masked()
}

func placesOf(q *excerpt.Request) int { return 1 + (16*len(q.Left)+128*len(q.Wants))/placeBytes }

func (s *shares) shareOf(from netip.Addr) *share {
	own := s.of[networkOf(from)]
	if own == nil {
		own = &share{paidUntil: s.clock}
		s.of[networkOf(from)] = own
	}
	return own
}

func (s *shares) hold(own *share, places int) {
	own.places, s.places = own.places+places, s.places+places
}

// largest returns the share with the most places.
func (s *shares) largest() *share {
	most := new(share)
	for _, other := range s.of {
		if other.places > most.places {
			most = other
		}
	}
	return most
}

func (s *shares) isPaid(own *share) bool { return own.paidUntil <= s.clock }

// charge lets an address save up for one visit's work at most.
func (s *shares) charge(own *share, work int) {
	own.paidUntil = max(own.paidUntil, s.clock-workOfVisit) + int64(work)
}

// earn divides a visit's work among the addresses of some riders.
func (s *shares) earn(able []*Rider) {
	s.turn++
	addresses := int64(0)
	for _, r := range able {
		if r.share.counted != s.turn {
			r.share.counted = s.turn
			addresses++
		}
	}
	s.clock += workOfVisit / addresses
	s.forget()
}

// forget remembers an address that has left until it has paid, so that it gains nothing by boarding again.
func (s *shares) forget() {
	maps.DeleteFunc(s.of, func(_ netip.Prefix, own *share) bool { return own.places == 0 && s.isPaid(own) })
}

// forgiveLeast moves the clock on until one more of the riders has paid. It is for when the sweep would else be idle.
func (s *shares) forgiveLeast(able []*Rider) bool {
	soonest := int64(math.MaxInt64)
	for _, r := range able {
		if !s.isPaid(r.share) {
			soonest = min(soonest, r.share.paidUntil)
		}
	}
	if soonest == math.MaxInt64 {
		return false
	}
	s.clock = soonest
	return true
}
