package demo

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"meridian.example/cadastre/trust"
)

// waitingStatus is that of a recovery which waits for the trustees.
const waitingStatus = 3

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

// haveSigned runs a recovery up to its opening, with the trustees' part in it. They have kept nothing from their sittings.
func (s *story) haveSigned(recovery []string) error {
	var check struct{ Base *trust.SignedBase }
	for _, step := range []struct {
		command, file string
		result        any
	}{{"sign", "fence", nil}, {"check", "record", &check}} {
		_, err := s.cadastre(nil, recovery...)
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != waitingStatus {
			return errors.Join(fmt.Errorf("the recovery does not wait for the %s to be signed", step.file), err)
		}
		for _, key := range s.cluster.Keys.Trustees[:len(s.trustees)] {
			if _, err := s.cadastre(step.result, "trustee", step.command, filepath.Join(s.recoveryDir(), step.file), "--trust", s.cluster.Trust, "--key", key, "--yes"); err != nil {
				return err
			}
		}
	}
	if check.Base == nil || check.Base.Size != s.base {
		return fmt.Errorf("a check started from %v, and not from the base at entry %d", check.Base, s.base)
	}
	s.say("Each trustee recomputes its record on an empty laptop, from the base at entry %d, for which %s vouched. They sign, and recover finishes:",
		s.base, strings.Join(check.Base.Signers, ", "))
	return nil
}
