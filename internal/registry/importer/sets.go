package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A setObject is an as-set.
type setObject struct {
	name    string
	members []string
	// owner, org and maintainers tell whose it is, if its name does not.
	owner, org  string
	maintainers []string
	// admits are the maintainers whose aut-nums may join by member-of (RFC 2622, 5.1).
	admits []string
	at     Place
	source source
}

// names returns the items of an attribute's lines, in upper case.
func names(lines string) (all []string) {
	for line := range strings.SplitSeq(lines, "\n") {
		all = append(all, strings.Fields(strings.ToUpper(strings.ReplaceAll(rpsl.Uncomment(line), ",", " ")))...)
	}
	return all
}

// An autNum is what an aut-num says about sets. It is read from the dump's own lines,
// since the record's fields may be omitted or shortened, or have a comment in their middle.
type autNum struct {
	number.Range
	maintainers, memberOf []string
}

func (a *autNum) readLine(attribute, value []byte) {
	switch string(attribute) {
	case "mnt-by":
		a.maintainers = append(a.maintainers, names(string(value))...)
	case "member-of":
		a.memberOf = append(a.memberOf, names(string(value))...)
	}
}

// readSetHead reads all of a set but its members.
func readSetHead(key string, p *paragraph) setObject {
	set := setObject{
		owner: rpsl.Word(p.lines(routes.AttributeOwner)), org: rpsl.Word(p.lines("org")),
		maintainers: names(p.lines("mnt-by")), admits: names(p.lines("mbrs-by-ref")), at: p.at,
	}
	set.name, _ = routes.ParseMember(key)
	return set
}

func (l *loader) addSet(key string, p *paragraph) (err error) {
	set := readSetHead(key, p)
	set.source = sourceOf(p)
	if !routes.IsSetName(set.name) {
		return fmt.Errorf("%.40q is not a set's name", key)
	}
	if set.members, err = routes.ParseMembers(strings.Join(p.values("members"), " ")); err == nil {
		l.sets = append(l.sets, set)
	}
	return err
}

// A setPlacer gives each set its AS number and its full name.
type setPlacer struct {
	records  routingRecords
	holdings []holding
	held     map[*holder][]number.Range
	// maintained has the aut-nums of each maintainer.
	maintained map[string][]number.Range
	stored     StoredSets
	// taken has the full names so far, and sizes those of each AS number's lists.
	taken map[string]bool
	sizes map[number.Range]uint64
	lists []entry.Imported
}

// placeSets sets l.setLists, and adds to records.
func (l *loader) placeSets(records routingRecords, holdings []holding, paired map[string]*holder) {
	// "AS-" sorts below "AS1", and a name with its AS number has the first claim to itself.
	slices.SortStableFunc(l.sets, func(a, b setObject) int {
		return cmp.Or(strings.Compare(b.name, a.name), strings.Compare(a.owner, b.owner), strings.Compare(a.org, b.org), slices.Compare(a.maintainers, b.maintainers))
	})
	p := setPlacer{
		records: records, holdings: holdings, held: map[*holder][]number.Range{}, maintained: map[string][]number.Range{},
		taken: map[string]bool{}, sizes: map[number.Range]uint64{},
	}
	if l.options.Stored != nil {
		p.stored = l.options.Stored(l.whoHoldsWhat(holdings))
	}
	for _, h := range holdings {
		if h.holder != nil {
			p.held[h.holder] = append(p.held[h.holder], h.Range)
		}
	}
	byName := map[string]*setObject{}
	for i := range l.sets {
		set := &l.sets[i]
		if first := byName[set.name]; first == nil {
			byName[set.name] = set
		} else if !slices.Equal(first.members, set.members) || !slices.Equal(first.admits, set.admits) {
			l.report.add(set.at, Conflict, "%s has other members at %s; remove one", set.name, first.at)
		}
	}
	p.readAutNums(l.autNums, byName)
	inFiles, placed := l.setNames(), map[string]bool{}
	for i := range l.sets {
		set := &l.sets[i]
		if byName[set.name] != set {
			continue
		}
		if err := p.checkStoredName(set, inFiles); err != nil {
			l.leaveOut(set.key(), err.Error())
		} else if err := p.place(set, l.organisation(set.org, paired)); err != nil {
			l.loseRouting(set.key(), err)
		} else {
			placed[set.name] = true
		}
	}
	l.keepStoredSets(&p, paired, inFiles, placed)
	l.setLists = p.lists
}

// setNames returns the names of the sets in the files, usable or not.
func (l *loader) setNames() map[string]bool {
	all := map[string]bool{}
	for _, set := range l.sets {
		all[set.name] = true
	}
	for _, o := range l.leftOut {
		all[o.Set] = true
	}
	return all
}

// readAutNums notes who maintains each, and adds it to the sets that admit it.
func (p *setPlacer) readAutNums(autNums []autNum, sets map[string]*setObject) {
	for _, o := range autNums {
		for _, maintainer := range o.maintainers {
			p.maintained[maintainer] = append(p.maintained[maintainer], o.Range)
		}
		admitted := func(maintainer string) bool { return maintainer == "ANY" || slices.Contains(o.maintainers, maintainer) }
		for _, name := range o.memberOf {
			if set := sets[name]; set != nil && slices.ContainsFunc(set.admits, admitted) {
				set.members = append(set.members, o.String())
			}
		}
	}
}

// ownerOf returns the AS number in a set's name, or the one that it was imported for, or else the lowest of its organisation or of its maintainers.
func (p *setPlacer) ownerOf(set *setObject, org *holder) (number.Range, error) {
	if _, owner, err := routes.ParseSetName(set.name); err == nil {
		return owner.Range(), nil
	}
	if stored, ok := p.stored[set.name]; ok {
		return stored.owner(), nil
	}
	if set.owner != "" {
		owner, err := routes.ParseASN(set.owner)
		return owner.Range(), err
	}
	if held := p.held[org]; len(held) > 0 && held[0].Family == number.ASN {
		return number.Single(number.ASN, held[0].First), nil
	}
	var candidates []number.Range
	holders := map[*holder]bool{}
	for _, maintainer := range set.maintainers {
		for _, asn := range p.maintained[maintainer] {
			if h, err := soleHolder(p.holdings, asn); err == nil {
				candidates, holders[h] = append(candidates, asn), true
			}
		}
	}
	if len(holders) != 1 {
		return number.Range{}, fmt.Errorf("neither its org nor its mnt-by shows which one holder has %s: give it a line such as \"%s: AS64496\"", set.name, routes.AttributeOwner)
	}
	return slices.MinFunc(candidates, number.Range.Compare), nil
}

func (p *setPlacer) place(o *setObject, org *holder) error {
	owner, err := p.ownerOf(o, org)
	if err != nil {
		return err
	}
	if _, err := soleHolder(p.holdings, owner); err != nil {
		return err
	}
	next := *cmp.Or(p.records[owner], &routingRecord{routingObject: routingObject{Data: routes.Data{Numbers: owner}, at: o.at}})
	set := routes.Set{Name: o.name}
	if _, _, err := routes.ParseSetName(o.name); err != nil {
		for taken := true; taken; taken = p.taken[set.Name] {
			set.Name = owner.String() + ":" + set.Name
		}
		set.Name = cmp.Or(p.stored[o.name].Name, set.Name)
		next.more = map[string]string{routes.FieldAliases: strings.TrimSpace(next.more[routes.FieldAliases] + " " + set.Name)}
	}
	if _, _, err := routes.ParseSetName(set.Name); err != nil { // it has grown too long
		return err
	}
	if len(next.more[routes.FieldAliases]) > entry.MaxFieldValue {
		return fmt.Errorf("%s has no room for more sets without it in their names", owner)
	}
	set.Members = slices.Compact(slices.Sorted(slices.Values(o.members)))
	if err := p.addLists(owner, set); err != nil {
		return err
	}
	if p.taken[set.Name] = true; len(next.more) > 0 {
		p.records[owner] = &next
	}
	return nil
}

func (p *setPlacer) addLists(owner number.Range, set routes.Set) error {
	texts := rules.SetTexts(set.Members)
	if len(texts) == 0 {
		texts = []string{""}
	}
	var size uint64
	for _, text := range texts {
		size += rules.SetList{Text: []byte(text)}.Size()
	}
	switch {
	case size > rules.MaxSet:
		return fmt.Errorf("%s has over %d bytes of members; put some in another set, and make that a member", set.Name, rules.MaxSet)
	case p.sizes[owner]+size > rules.MaxSets:
		return fmt.Errorf("%s has no room for more sets", owner)
	}
	p.sizes[owner] += size
	for i, text := range texts {
		list := &entry.ImportedSet{Name: set.Name, Position: uint32(i), Text: text}
		p.lists = append(p.lists, entry.Imported{What: entry.ImportSet, Name: entry.Name{Range: owner}, Set: list})
	}
	return nil
}
