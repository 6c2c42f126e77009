package fields

import (
	"strings"

	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/sig"
)

// These fields say how a holder stands with the registry. Admission guards each of them; package custody says how.
const (
	// Custody marks a holder for which the registry's custodian signs. Its value comes from CustodyMark.
	Custody = "custody"
	// CustodyID is the id in the old database of a holder that the custodian enrolled. Not every id can be a handle.
	CustodyID = "custody-id"
	// CustodianKeys, on the pool, has a line for each key that the trustees have made the custodian, the present one first.
	CustodianKeys = "custodian-keys"
	// LastResortPolicy, on the pool, is LastResortRequired if every new holder must accept the trustees' orders.
	LastResortPolicy   = "last-resort-policy"
	LastResortRequired = "required"
	// OtherRegistry names the registry that a holder stands for. Its numbers have left this one.
	OtherRegistry = "other-registry"
	// OtherRegistryHandle begins the handle of such a holder. Every release has had the registrar approve
	// handles, while a member could write any field alone up to 0.8.0, as an intruder can with one edit key.
	OtherRegistryHandle = "OTHER-REGISTRY"
	// OldDatabase is the OtherRegistry of the custodial holder with OldDatabaseHandle. It has no numbers, and only keeps DumpDates, DumpOmitted and DumpSources.
	OldDatabase       = "olddb"
	OldDatabaseHandle = OtherRegistryHandle + "-OLD-DATABASE"
	// DumpDates has a line for each RPSL class, and for some files, with the age of the last dump that the registry followed.
	DumpDates = "dump-dates"
	// DumpOmitted has a line for each field that was left out of a dump, and has not been published since.
	DumpOmitted = "dump-omitted"
	// DumpSources has a line for each source whose routes, domains and sets the registry follows.
	DumpSources = "dump-sources"
	// MadeUpHandle begins the handle of a custodial holder whose id cannot be one.
	MadeUpHandle = "ID-"
	// OtherRDAP is the base URL of that registry's RDAP service.
	OtherRDAP = "other-registry-rdap"
	// UnknownRegistry is the OtherRegistry of numbers that have left the old database, which does not say where they went.
	UnknownRegistry = "unknown"
)

// Standing lists those that a holder other than the pool can have. They are no part of a dump.
var Standing = []string{Custody, CustodyID, OtherRegistry, OtherRDAP}

const custodyPrefix = "first given to key "

// CustodyMark is the value of Custody for a holder that comes into a key's custody. It
// stays when the custodian changes, since an order can write the fields of only one holder.
func CustodyMark(custodian sig.PublicKey) string { return custodyPrefix + custodian.String() }

// FirstCustodian reads a CustodyMark. Any other value is a holder's own text from before the name was reserved.
func FirstCustodian(mark string) (key sig.PublicKey, isMark bool) {
	text, isMark := strings.CutPrefix(mark, custodyPrefix)
	isMark = isMark && key.UnmarshalText([]byte(text)) == nil
	return key, isMark
}

// IsCustodyMark reports whether a value of Custody makes its holder custodial.
func IsCustodyMark(value string) bool {
	_, isMark := FirstCustodian(value)
	return isMark
}

// Custodians reads a value of CustodianKeys.
func Custodians(value string) (keys []sig.PublicKey) {
	for line := range strings.FieldsSeq(value) {
		var key sig.PublicKey
		if key.UnmarshalText([]byte(line)) == nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// IsOtherRegistryHandle reports whether a holder with this handle can stand for another registry.
func IsOtherRegistryHandle(handle string) bool { return strings.HasPrefix(handle, OtherRegistryHandle) }

// StandsFor returns the other registry, if any, of a holder with this handle and this value of OtherRegistry.
func StandsFor(handle, registry string) string {
	if !IsOtherRegistryHandle(handle) || !Valid(OtherRegistry, registry) {
		return ""
	}
	return registry
}

// isBaseURL reports whether a path can be appended to text.
func isBaseURL(text string) bool {
	return rpsl.Link(text) != "" && strings.HasPrefix(text, "http") && !strings.ContainsAny(text, "?#")
}
