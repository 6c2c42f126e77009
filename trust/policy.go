package trust

import (
	"errors"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
)

// policyNames are the names that a policy uses for itself.
var policyNames = []string{"none", "witnesses", "mirrors", "cosigners"}

// Policy returns the epoch's rule for "fully cosigned" as a c2sp.org/tlog-policy
// file, for tools that know nothing of registries.
func (e *Epoch) Policy() []byte {
	var t text
	t.line("log %s", e.LogKey())
	e.Config.writePolicy(&t)
	return t.Bytes()
}

// writePolicy leaves out the log line. That names the origin, which depends on
// the hash of the record being written.
func (c *Config) writePolicy(t *text) {
	for _, m := range c.Cosigners() {
		t.line("%s", strings.TrimSpace("witness "+m.Name+" "+m.NoteKey().String()+" "+m.URL))
	}
	t.line("group witnesses %d%s", c.Witnesses.Quorum, c.Witnesses.names())
	if len(c.Mirrors.Members) == 0 {
		t.line("quorum witnesses")
		return
	}
	t.line("group mirrors %d%s", c.Mirrors.Quorum, c.Mirrors.names())
	t.line("group cosigners all witnesses mirrors")
	t.line("quorum cosigners")
}

func (g Group) names() string {
	var b strings.Builder
	for _, m := range g.Members {
		b.WriteString(" " + m.Name)
	}
	return b.String()
}

func (c *Config) write(t *text) {
	t.line("rules %d", c.Rules)
	t.line("log-key %s", c.LogKey)
	for _, trustee := range c.Trustees {
		t.line("trustee %s %s", trustee.Name, trustee.Key)
	}
	t.line("trustee-quorum %d", c.TrusteeQuorum)
	for _, u := range c.Replicas {
		t.line("replica %s", u)
	}
	for _, m := range c.Witnesses.Members {
		if m.Stock {
			t.line("stock %s", m.Name)
		}
	}
	c.writePolicy(t)
}

// A configReader gathers a Config from the lines that write wrote.
type configReader struct {
	Config
	cosigners map[string]Cosigner
	stock     map[string]bool
}

func newConfigReader() *configReader {
	return &configReader{cosigners: map[string]Cosigner{}, stock: map[string]bool{}}
}

func (c *configReader) read(keyword string, l *line) {
	switch keyword {
	case "rules":
		c.Rules = uint32(l.uint())
	case "log-key":
		c.LogKey = l.key()
	case "trustee":
		c.Trustees = append(c.Trustees, Trustee{l.word(), l.key()})
	case "trustee-quorum":
		c.TrusteeQuorum = int(l.uint())
	case "replica":
		c.Replicas = append(c.Replicas, l.word())
	case "stock":
		c.stock[l.word()] = true
	case "witness":
		name := l.word()
		key, err := checkpoint.ParseKey(l.word(), checkpoint.CosignerKey)
		l.fail(err)
		c.cosigners[name] = Cosigner{Name: name, Key: key.Public, URL: l.word(), Stock: c.stock[name]}
	case "group":
		c.readGroup(l)
	case "quorum":
		l.word() // follows from the groups
	default:
		l.fail(errors.New("unknown keyword"))
	}
}

func (c *configReader) readGroup(l *line) {
	g := &c.Witnesses
	switch l.word() {
	case "witnesses":
	case "mirrors":
		g = &c.Mirrors
	default:
		l.remainder() // follows from the other two
		return
	}
	g.Quorum = int(l.uint())
	for l.rest != "" && l.err == nil {
		name := l.word()
		m, ok := c.cosigners[name]
		if !ok {
			l.fail(errors.New("a member is listed twice, or has no witness line before this one"))
		}
		delete(c.cosigners, name)
		g.Members = append(g.Members, m)
	}
	g.Members = slices.Clip(g.Members)
}
