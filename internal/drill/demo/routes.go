package demo

import (
	"fmt"

	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/draft"
	"meridian.example/cadastre/receipt"
)

const victimAS, thiefAS routes.ASN = 64496, 64511

// announce has a member sign a route for the first block that is stolen.
func (s *story) announce(m member, origin routes.ASN) (*receipt.Proven, error) {
	record, err := draft.Open(s.ctx, s.client, m.id, s.stolen[0])
	if err != nil {
		return nil, err
	}
	route, err := routes.NewRoute(s.stolen[0], origin, 0)
	if err != nil {
		return nil, err
	}
	op, err := record.Write(map[string]string{route.Field(): route.Value()})
	if err != nil {
		return nil, err
	}
	proven, err := s.save(op, keys(m.key))
	if err != nil {
		return nil, err
	}
	return proven, s.showRoute(m, origin, m.handle+" signs a route")
}

// showRoute requires that block to have one route, from origin.
func (s *story) showRoute(m member, origin routes.ASN, event string) error {
	record, err := draft.Open(s.ctx, s.client, m.id, s.stolen[0])
	if err != nil {
		return err
	}
	if len(record.Routes) != 1 || record.Routes[0].Origin != origin {
		return fmt.Errorf("%s should have one route, from %s, but has %v", s.stolen[0], origin, record.Routes)
	}
	s.say("%s: by the replicas' proven answer, the one origin of %s is %s.", event, s.stolen[0], origin)
	return nil
}
