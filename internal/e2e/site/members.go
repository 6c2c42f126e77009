package site

import (
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/seeded"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
)

// Keys are the signers of a change.
type Keys = []*sig.PrivateKey

// Client returns a client with an empty memory.
func (s *Site) Client() *client.Client {
	c := Must(client.New(s.Founding, client.Options{Dir: s.TempDir(), Timeout: s.patience, Notify: func(n client.Notice) { s.Log("client notice:", n) }}))
	s.Cleanup(c.Close)
	return c
}

// Registrar returns the first registrar's key.
func (s *Site) Registrar() *sig.PrivateKey { return Must(sig.ReadKeyFile(s.Keys.Registrars[0])) }

// Trustees returns a quorum of the trustees' keys.
func (s *Site) Trustees() Keys { return Must(cluster.ReadKeys(s.Keys.Trustees[:3]...)) }

// Block parses a range.
func Block(text string) number.Range { return Must(number.Parse(text)) }

// Enrolment enrols a holder whose one contact has every role.
func Enrolment(handle string, key *sig.PrivateKey, details entry.Hash, lastResort bool) *entry.Enrol {
	return &entry.Enrol{
		Fields: entry.NewFields(map[string]string{entry.FieldHandle: handle}), LastResort: lastResort,
		Setup: entry.Setup{
			Contacts:          []entry.Contact{{Key: key.Public(), Roles: entry.AllRoles, Details: details}},
			TransferThreshold: 1,
			ManageThreshold:   1,
		},
	}
}

// Enrol makes a holder through the honest replica.
func (s *Site) Enrol(c *client.Client, handle string) (entry.HolderID, *sig.PrivateKey) {
	key := seeded.Key(s.Name() + " " + handle)
	r := Must(c.Do(s.Context(), Enrolment(handle, key, entry.Hash{}, true), Keys{key, s.Registrar()}))
	return Must(entry.ParseChange(r.Entry)).ID(), key
}

// Allocate gives a holder a range from the pool.
func (s *Site) Allocate(c *client.Client, to entry.HolderID, key *sig.PrivateKey, r string) *receipt.Receipt {
	return Must(c.Do(s.Context(), &entry.Transfer{From: entry.Pool, To: to, Range: Block(r)}, Keys{key, s.Registrar()}))
}

// Draft stamps a change at the newest checkpoint, and signs it.
func (s *Site) Draft(c *client.Client, op entry.Op, signers ...*sig.PrivateKey) *client.Change {
	change := c.DraftAt(Must(c.Refresh(s.Context())), op)
	for _, k := range signers {
		change.Sign(k)
	}
	return change
}

// HolderOf returns the handle of a range's holder, "nobody", or the error of the lookup.
func (s *Site) HolderOf(c *client.Client, r string) string {
	a, err := c.Find(s.Context(), r)
	if err != nil {
		return "error: " + err.Error()
	}
	if a.Holder == nil {
		return "nobody"
	}
	return a.Holder.Handle
}

// PersonalData is the details of the contact that Person enrols.
const PersonalData = "Jane Doe, 1 Private Road"

// Person enrols a holder whose contact has personal data.
func (s *Site) Person(c *client.Client) (id entry.HolderID, key *sig.PrivateKey, doc document.Key) {
	key = seeded.Key(s.Name())
	details := entry.NewDocument([]byte(PersonalData))
	r := Must(c.Do(s.Context(), Enrolment("ACME", key, details.Hash(), true), Keys{key, s.Registrar()}, details))
	return Must(entry.ParseChange(r.Entry)).ID(), key, document.Key{Index: r.Index, Hash: details.Hash()}
}
