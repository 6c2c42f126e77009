package model

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// These are the irregular kinds that version 5 added.

var (
	holderFacts  = []string{"name", "org-name"}
	holdingFacts = []string{"status", "country", "created", "delegated-registry", "delegated-country", "delegated-date", "delegated-status", "delegated-tail"}

	routingField = regexp.MustCompile(`^(as-providers|reverse-ns|reverse-ds|as-set-aliases|as-set-page(-[1-3])?|route-as[0-9]+|as-set-[0-9a-f]{16}|as-set-edit-[0-9a-f]{2})$`)
)

func (c *Change) names(field string) bool {
	_, named := c.Fields[field]
	return named
}

// signedAs counts the signers, discounted or not, that count in one of these roles at the holder.
func (s *State) signedAs(a Act, holder Hash, roles byte) int {
	return Count(slices.Concat(a.Keys, a.discounted), func(k Key) bool { return s.counts(a.Change, holder, k, roles) })
}

func (s *State) registrars(a Act) int { return s.signedAs(a, Pool, RoleTransfer) }

func (s *State) unapprovedFact(a Act) bool {
	switch {
	case s.registrars(a) > 0:
		return false
	case s.Version >= 7 && a.Op >= CreateRecord && !a.Name.Assignment && a.Fields["as-set-aliases"] != "":
		return true
	case a.Holder == Pool:
		return false
	case a.Op == SetFields:
		return Count(holderFacts, func(f string) bool { return a.names(f) && a.Fields[f] != s.Holders[a.Holder].Fields[f].Value }) > 0
	case a.Op < CreateRecord || a.Name.Assignment:
		return false
	}
	for _, atom := range s.Atoms.In(a.Numbers) {
		for _, f := range holdingFacts {
			if (a.names(f) || s.wipes(a)) && a.Fields[f] != s.Cells[Place{a.Name, atom}].Fields[f].Value {
				return true
			}
		}
	}
	return a.Fields["delegated-registry"] != "" || a.Fields["delegated-tail"] != ""
}

// wipes reports whether the record change a ends the fields that it does not name.
func (s *State) wipes(a Act) bool { return a.Op != EditRecord && !s.isMerge(a.Change) }

func (s *State) shortOfDemand(a Act, threshold string) bool {
	demand, err := strconv.Atoi(threshold)
	return err == nil && 1 < demand && demand <= 64 && s.signedAs(a, a.Holder, RoleEdit|RoleTransfer|RoleManage) < demand
}

func (s *State) tooFewKeys(a Act) bool {
	short := func(threshold string) bool { return s.shortOfDemand(a, threshold) }
	standing := s.Holders[a.Holder].Fields["routing-threshold"].Value
	switch {
	case a.addsContact(), a.Op == SetRole && a.Flag, a.Op == Move:
		return short(standing)
	case a.Op == SetFields && a.names("routing-threshold"):
		return short(standing) || short(a.Fields["routing-threshold"])
	case a.Op >= CreateRecord && !a.Name.Assignment:
		return short(standing) && s.touchesRouting(a)
	}
	return false
}

func (s *State) touchesRouting(a Act) bool {
	for _, atom := range s.Atoms.In(a.Numbers) {
		for name, f := range s.Cells[Place{a.Name, atom}].Fields {
			if s.wipes(a) && f.Value != "" && routingField.MatchString(name) {
				return true
			}
		}
	}
	return Count(slices.Collect(maps.Keys(a.Fields)), routingField.MatchString) > 0
}

// breaksPolicy tests a, which is for this holder or enrols it.
func (s *State) breaksPolicy(a Act, holder Hash) bool {
	pool, fields := s.Holders[Pool], s.Holders[holder].Fields
	if a.Op == Enrol && !a.Flag && pool.Fields["last-resort-policy"].Value == "required" {
		return true
	}
	_, hasMark := custodyMark(fields["custody"].Value)
	fromImport := s.Holders[holder].Imported && fields["custody"].Stamp == Stamp{}
	custodial := hasMark && (holder == Pool || fromImport || len(s.custodians()) > 0)
	foreign := func(handle string) bool { return strings.HasPrefix(handle, "OTHER-REGISTRY") }
	guarded := a.names("last-resort-policy") ||
		(foreign(fields["handle"].Value) || foreign(a.Fields["handle"])) && Count([]string{"handle", "other-registry", "other-registry-rdap"}, a.names) > 0
	needsThreshold := a.Op == Move || a.addsContact() && custodial || (a.Op == Enrol || a.Op == SetFields) && guarded
	return needsThreshold && s.registrars(a) < pool.Thresholds[RoleTransfer].Need
}
