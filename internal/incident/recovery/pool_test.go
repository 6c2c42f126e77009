package recovery_test

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/recovery"
)

func TestARecoveryDoesNotQuietlyLowerTheRegistrarsQuorum(t *testing.T) {
	s := start(t, history.Standard)
	addKey := func(name string) {
		s.options.Pool.Contacts = append(s.options.Pool.Contacts, entry.Contact{Key: s.Key(name).Public(), Roles: entry.AllRoles})
	}
	addKey("first deputy")
	s.options.Pool.TransferThreshold, s.options.Pool.ManageThreshold = 2, 2
	s.recover()

	s.options = s.attempt("second", append(s.options.Sources.Locations, s.seed())...)
	s.options.Pool.TransferThreshold, s.options.Pool.ManageThreshold = 0, 0
	if _, err := recovery.Run(t.Context(), s.options); err == nil || !strings.Contains(err.Error(), "2 must sign, and 1 key") {
		t.Fatalf("with one key: %v", err)
	}
	addKey("second deputy")
	if r := s.recover().Record; r.Epoch != 3 || r.Pool.TransferThreshold != 2 || r.Pool.ManageThreshold != 2 {
		t.Fatalf("epoch %d has the pool %+v", r.Epoch, r.Pool)
	}
}
