package stored

import (
	"errors"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	// checksAfterDamage is how many chunks are checked before they are proven, after one that was
	// damaged. A check costs far less than a proof that fails.
	checksAfterDamage = 8
	// Once a chunk was whole in no source, the next are mended from as few as will do.
	// One in surveyEvery is still asked of all, in case some source is whole again.
	surveyEvery = 64
	// mostEarly is how many copies of a chunk are read ahead.
	mostEarly = 3
)

// helpers returns the sources that the last mixture was made of, or nil if this chunk
// is to be looked for whole in every source before it is mended.
func (s *search) helpers() *[]int {
	if s.chunk%surveyEvery == surveyEvery-1 {
		return nil
	}
	return s.f.helpers.Load()
}

// prove tries each copy, and then a mixture of them.
func (s *search) prove(accepts func(*segment.Packed) bool) (Found, bool) {
	found := Found{Source: -1}
	mender := segment.NewMender(s.want)
	var base *copyOf
	var helpers []int
	var hurried *[]int
	for hurried == nil {
		c := s.next()
		if c == nil {
			break
		}
		trusting := c.joint != nil || base == nil && s.f.checksLeft.Load() <= 0
		whole := trusting && accepts(&c.Packed)
		if !whole && c.joint != nil {
			if trusting = false; !s.ascribe(c) {
				s.release(c)
				continue
			}
		}
		damaged := false
		helped := false
		if !whole {
			damaged, helped = mender.Add(&c.Packed)
			whole = !trusting && !damaged && accepts(&c.Packed)
		}
		if whole {
			found.Packed, found.Source = &c.Packed, c.source
			s.learnFromWhole(found)
			return found, true
		}
		if damaged || s.f.sources[c.source].route != nil && s.isFalse(c) {
			found.Damaged = append(found.Damaged, c.source)
			s.f.sources[c.source].lied.Store(true)
		} else {
			found.Doubted = append(found.Doubted, c.source)
		}
		if helped {
			helpers = append(helpers, c.source)
		}
		if mender.Uses(&c.Packed) {
			base = c
		} else {
			s.release(c)
		}
		if mender.CanMend() {
			hurried = s.helpers()
		}
	}
	if !mender.CanMend() || s.ctx.Err() != nil {
		return Found{}, false
	}
	if i := slices.Index(found.Doubted, base.source); i >= 0 { // a later copy showed its damage
		found.Doubted = slices.Delete(found.Doubted, i, i+1)
		found.Damaged = slices.Insert(found.Damaged, 0, base.source)
	}
	s.learnFromMixture(hurried, helpers)
	found.Packed = s.mend(mender, base)
	return found, found.Packed != nil && accepts(found.Packed)
}

// isFalse decodes a copy on which the mender could not judge. Left in doubt, a node would be asked for the chunk's tiles too.
func (s *search) isFalse(c *copyOf) bool {
	entries, err := c.Decode(&segment.Buffer{Limit: segment.MaxHeld})
	if err != nil {
		return !errors.Is(err, segment.ErrLimit)
	}
	return merkle.RootOf(entries, 0, nil) != s.want
}

// mend returns the mixture, or nil, and gives back the memory of the copy that it is built on.
func (s *search) mend(mender *segment.Mender, base *copyOf) *segment.Packed {
	defer s.release(base)
	mixture := &copyOf{buf: s.f.chunks.get(len(base.Blocks))}
	s.held = append(s.held, mixture)
	var ok bool
	mixture.Packed, ok = mender.Mend(mixture.buf)
	if !ok {
		return nil
	}
	return &mixture.Packed
}

// learnFromMixture has the next chunks asked of the sources that helped. A search that
// hurried with earlier helpers knows no better than one that has since replaced them.
func (s *search) learnFromMixture(earlier *[]int, helpers []int) {
	s.f.checksLeft.Store(checksAfterDamage)
	if earlier == nil {
		s.f.helpers.Store(&helpers)
	} else {
		s.f.helpers.CompareAndSwap(earlier, &helpers)
	}
}

// learnFromWhole draws on a chunk that one source held whole for how to get the next.
func (s *search) learnFromWhole(found Found) {
	f := s.f
	if len(found.Damaged) > 0 {
		f.checksLeft.Store(checksAfterDamage)
	} else if f.checksLeft.Load() > 0 {
		f.checksLeft.Add(-1)
	}
	f.helpers.Store(nil)
	f.distant.Store(f.sources[found.Source].remote)
	// A directory keeps its place, so that all its damage is found and reported.
	for _, i := range slices.Concat(found.Damaged, found.Doubted) {
		if f.sources[i].remote {
			f.sources[i].fault(false)
		}
	}
}
