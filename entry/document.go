package entry

import "crypto/rand"

const (
	documentDomain = "cadastre/document/v1\n"

	// SaltSize is how many random bytes keep a document's hash from being guessed.
	SaltSize = 16
	// MaxDocument is the largest document, salt included.
	MaxDocument = 4 << 20
)

// Document is evidence or personal data: a salt, then the content. It lives
// beside the log, which holds only its Hash.
type Document []byte

// NewDocument salts content.
func NewDocument(content []byte) Document {
	d := make(Document, SaltSize, SaltSize+len(content))
	rand.Read(d)
	return append(d, content...)
}

// Hash is what a change names the document by.
func (d Document) Hash() Hash { return Sum(documentDomain, d) }

// Content is the document without its salt.
func (d Document) Content() []byte { return d[min(SaltSize, len(d)):] }

// Attachment is a document that a change names.
type Attachment struct {
	Hash Hash
	// Personal data is erased on its holder's word, evidence only by an order.
	Personal bool
}

// Documents lists what must be stored before the change counts.
func (c *Change) Documents() []Attachment { return c.AppendDocuments(nil) }

// AppendDocuments appends the change's Documents to a list.
func (c *Change) AppendDocuments(list []Attachment) []Attachment {
	personal := func(h Hash) {
		if !h.IsZero() {
			list = append(list, Attachment{h, true})
		}
	}
	switch op := c.Op.(type) {
	case *Enrol:
		for _, contact := range op.Setup.Contacts {
			personal(contact.Details)
		}
	case *AddContact:
		personal(op.Contact.Details)
	case *SetDetails:
		personal(op.Details)
	case *Transfer:
		for _, h := range op.Evidence {
			list = append(list, Attachment{Hash: h})
		}
	case *AddEvidence:
		list = append(list, Attachment{Hash: op.Document})
	}
	return list
}
