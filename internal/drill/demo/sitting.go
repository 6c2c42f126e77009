package demo

import (
	"errors"
	"fmt"

	"meridian.example/cadastre/trust"
)

func (s *story) sit() error {
	c := s.cluster
	s.say("%d trustees each run cadastre trustee vouch, alone and from an empty directory. No write stops. The last sees:", len(s.trustees))
	var said string
	for i, key := range c.Keys.Trustees[:len(s.trustees)] {
		var err error
		if said, err = s.cadastre(nil, "trustee", "vouch", "--trust", c.Trust, "--key", key, "--dir", s.path(fmt.Sprint("sitting-", i+1)), "--yes"); err != nil {
			return err
		}
	}
	s.quote(said)
	var listed struct{ Bases []trust.KnownBase }
	if _, err := s.cadastre(&listed, "bases", "--trust", c.Trust); err != nil {
		return err
	}
	for _, b := range listed.Bases {
		if b.Vouched {
			s.base = b.Size
		}
	}
	if s.base == 0 {
		return errors.New("the sittings have left no vouched base")
	}
	return nil
}
