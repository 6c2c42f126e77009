package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// isOwn reports whether the change comes from whoever made a write. The state names only the first signer.
// If that is none of the holder's contacts, as the registrar is not, it may have signed for two of them.
// The earlier entry then tells, and one that cannot be read is another's.
func (m admission) isOwn(last Write) bool {
	if !last.isBy(m.a) {
		return false
	}
	if len(m.a.Signers) == 1 || m.a.Logged == nil {
		return true
	}
	holder := m.a.Op.Parties()[0]
	isContact := func(key sig.PublicKey) bool { return m.d.Contact(holder, key).Live }
	writer := slices.IndexFunc(m.a.Signers, isContact)
	if writer <= 0 {
		return true
	}
	earlier := m.a.Logged(last.Index)
	if earlier == nil || mayOverlook(earlier.Op) {
		return false
	}
	i := slices.IndexFunc(earlier.Signatures, func(s entry.Signature) bool { return isContact(s.Key) })
	return i >= 0 && earlier.Signatures[i].Key == m.a.Signers[writer]
}

// mayOverlook reports whether op is admitted over another contact's unseen write. Write.Over does not notice if both have one first signer.
func mayOverlook(op entry.Op) bool {
	if role, ok := op.(*entry.SetRole); ok {
		return !role.Grant
	}
	return op.Code() == entry.CodeSetThreshold || op.Code() == entry.CodeRemoveContact
}
