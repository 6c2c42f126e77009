package demo

import (
	"errors"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/store/backup"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

func (s *story) replicaDirs() (dirs []string) {
	for _, n := range s.cluster.Replicas {
		dirs = append(dirs, n.Dir)
	}
	return dirs
}

func (s *story) intrude() error {
	c, dirs := s.cluster, s.replicaDirs()
	leader, _, err := c.Leader(s.ctx)
	if err != nil {
		return err
	}
	_, err = s.cadastre(nil, "backup", "--trust", c.Trust, "--key", c.Keys.Registrars[0], "--from", leader.Dir, "--to", s.path("backup"))
	if err := errors.Join(err, c.Stop(c.Replicas...)); err != nil {
		return err
	}
	disk, err := intruder.Longest(s.ctx, dirs)
	if err != nil {
		return err
	}
	if err := s.tamper(disk, s.steal); err != nil {
		return err
	}
	if err := errors.Join(intruder.Spread(disk, dirs), s.tamper(s.path("backup"), s.rewriteBackup)); err != nil {
		return err
	}
	if _, err := backup.Sign(s.ctx, s.path("backup"), s.registrar); err != nil {
		return err
	}
	s.say("It alters the price in the sale's evidence, and rewrites and re-signs the backup with a further sale to itself.")
	if err := c.Start(s.ctx, c.Replicas...); err != nil {
		return err
	}
	return errors.Join(c.Wait(s.ctx, c.Replicas...), c.WaitServing(s.ctx))
}

// tamper runs attack on an archive, and then alters the evidence in it.
func (s *story) tamper(dir string, attack func(*intruder.Intruder) error) error {
	in, err := intruder.Break(dir, s.client.Chain(), s.logKey)
	if err != nil {
		return err
	}
	if err := errors.Join(attack(in), in.Close()); err != nil {
		return err
	}
	return intruder.AlterDocuments(dir, price, strings.Replace(price, "12,000", "00,001", 1))
}

func (s *story) steal(in *intruder.Intruder) error {
	s.thief = member{handle: "THIEF", key: s.key("thief")}
	enrolled, err := in.Log(enrolment(s.thief, "<script>alert('thief')</script>"), keys(s.thief.key, s.registrar))
	if err != nil {
		return err
	}
	s.thief.id = enrolled.ID

	mole := s.key("mole")
	contact, err := in.Log(&entry.AddContact{
		Holder:  s.victim.id,
		Contact: entry.Contact{Key: mole.Public(), Roles: entry.AllRoles},
	}, keys(s.registrar))
	if err != nil {
		return err
	}
	s.forgedContact = contact.Index
	s.plant(contact.Index, contact.ID, verdict.Unauthorized, rules.NoAuthority)
	s.say("It forges one contact for %s, at entry %d.", s.victim.handle, contact.Index)

	for _, block := range s.stolen {
		evidence := entry.NewDocument([]byte("Bill of sale for " + block.String()))
		op := &entry.Transfer{From: s.victim.id, To: s.thief.id, Range: block, Evidence: []entry.Hash{evidence.Hash()}}
		transfer, err := in.Log(op, keys(mole, s.thief.key, s.registrar), evidence)
		if err != nil {
			return err
		}
		s.plant(transfer.Index, transfer.ID, verdict.Dependent, rules.NoAuthority, contact.Index)
	}
	signed, err := in.Seal()
	if err != nil {
		return err
	}
	cosigned, err := in.Cosign(s.ctx, signed)
	if err != nil {
		return err
	}
	s.say("With that contact it transfers %d blocks to itself. %d real witnesses cosign: the log did only grow.", len(s.stolen), len(cosigned.Witnesses))
	return nil
}

// rewriteBackup forks the backup's history just after the honest sale.
func (s *story) rewriteBackup(in *intruder.Intruder) error {
	if err := in.Rewind(s.evidenceIndex + 1); err != nil {
		return err
	}
	enrolled, err := in.Log(enrolment(s.thief, "Rightful owner"), keys(s.thief.key, s.registrar))
	if err != nil {
		return err
	}
	sale, err := in.Log(&entry.Transfer{From: s.buyer.id, To: enrolled.ID, Range: s.buyer.block}, keys(s.thief.key, s.registrar))
	if err != nil {
		return err
	}
	s.unwitnessed = []entry.ID{enrolled.ID, sale.ID}
	signed, err := in.Seal()
	if err != nil {
		return err
	}
	return in.Keep(signed)
}
