package rpsl

import (
	"strings"

	"meridian.example/cadastre/number"
)

// Direct reports whether a status says that the registry itself gave the
// numbers out, in the words of any of the five regional registries.
func Direct(status string) bool {
	switch strings.ToUpper(strings.Join(strings.Fields(status), " ")) {
	case "ALLOCATED", "ASSIGNED", "ALLOCATED PA", "ALLOCATED PI", "ASSIGNED PI", "ASSIGNED ANYCAST", "ALLOCATED-ASSIGNED PA",
		"ALLOCATED-BY-RIR", "ALLOCATED PORTABLE", "ASSIGNED PORTABLE", "LEGACY":
		return true
	}
	return false
}

// Delegation is Direct, but for legacy numbers, whose parts all have that status.
func Delegation(status string) bool { return Direct(status) && !strings.EqualFold(status, "LEGACY") }

// AutNums reports whether r is written as one aut-num for each number.
func AutNums(r number.Range) bool { return r.Family == number.ASN && r.Span().Lo < MaxAutNums }

// NamesHolder reports whether an object's org says who holds its numbers. That of
// any other object may be a customer.
func NamesHolder(r number.Range, status string) bool { return AutNums(r) || Delegation(status) }
