// Package irr answers the queries of IRRd's protocol that bgpq4 sends, from a follower's own index.
// A list by origin has no proof that it is whole, so whoever relies on one runs the follower.
package irr

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/state"
)

// The replies that have no data.
const (
	success  = "C\n"
	notFound = "D\n"
	// bgpq4 asks "!a" and looks for these words, to learn that it may send one query for a whole set.
	noSetName = "F Missing required set name for A query\n"
)

// A session is one connection's choice of sources.
type session struct {
	source string
	// alone says that the client has asked for this source alone, and so, as at IRRd, does without other registries'
	// sets. Listed says that it has asked which there are: bgpq4 without -S then selects them all, which is no choice.
	alone, listed bool
	// met has the foreign sets that replies have named as members. Only those may be done without.
	met map[string]bool
}

// answer returns the reply to a query. It never repeats the query's text. An error means that what was
// asked cannot be given whole. No reply can say so: after "D" or "F", bgpq4 prints a filter, and exits with status 0.
func (s *session) answer(x *feeds.Index, query string) (reply string, err error) {
	if name, found := strings.CutPrefix(query, "!a"); found {
		reply, err = s.setPrefixes(x, name)
	} else if name, found := strings.CutPrefix(query, "!i"); found {
		reply, err = s.setMembers(x, name)
	} else if names, found := strings.CutPrefix(query, "!s"); found && names != "-lc" {
		reply, err = success, checkSources(s.source, names)
		s.alone = !s.listed
	} else {
		reply = answerWithoutSets(x, s.source, query)
		s.listed = s.listed || query == "!s-lc"
	}
	if errors.Is(err, state.ErrNoSet) {
		return notFound, nil
	}
	return reply, err
}

// checkSources refuses any source but ours. Another may have a different set of the same name, and further routes.
func checkSources(ours, names string) error {
	for name := range strings.SplitSeq(names, ",") {
		if name = strings.TrimSpace(name); !strings.EqualFold(name, ours) {
			return fmt.Errorf("the source %.40q is not served here: give bgpq4 no source, or -S %s", name, ours)
		}
	}
	return nil
}

func answerWithoutSets(x *feeds.Index, source, query string) string {
	query, isCommand := strings.CutPrefix(query, "!")
	if !isCommand || query == "" {
		return "F Send a command that begins with !\n"
	}
	switch verb, argument := query[0], query[1:]; {
	case verb == 'n', verb == 't':
		return success
	case verb == 'v':
		return data([]string{"Cadastre"})
	case query == "s-lc":
		return data([]string{source})
	case verb == 'g', verb == '6':
		origin, err := routes.ParseASN(argument)
		if err != nil {
			return "F Invalid AS number\n"
		}
		return prefixes(x, []routes.ASN{origin}, verb == 'g', verb == '6')
	}
	return "F Unrecognised command\n"
}

func data(words []string) string {
	if len(words) == 0 {
		return success
	}
	text := strings.Join(words, " ")
	return fmt.Sprintf("A%d\n%s\n%s", len(text)+1, text, success)
}

func prefixes(x *feeds.Index, origins []routes.ASN, v4, v6 bool) string {
	var list []netip.Prefix
	for _, origin := range origins {
		list = x.AppendPrefixes(list, origin)
	}
	list = slices.DeleteFunc(list, func(p netip.Prefix) bool { return p.Addr().Is4() && !v4 || p.Addr().Is6() && !v6 })
	slices.SortFunc(list, netip.Prefix.Compare)
	return data(texts(slices.Compact(list)))
}

func texts[T fmt.Stringer](values []T) []string {
	words := make([]string, len(values))
	for i, value := range values {
		words[i] = value.String()
	}
	return words
}

func (s *session) setPrefixes(x *feeds.Index, argument string) (string, error) {
	argument, only4 := strings.CutPrefix(argument, "4")
	argument, only6 := strings.CutPrefix(argument, "6")
	if argument == "" {
		return noSetName, nil
	}
	origins, err := s.expand(x, setName(argument))
	return prefixes(x, origins, !only6, !only4), err
}

func (s *session) setMembers(x *feeds.Index, argument string) (string, error) {
	argument, deep := strings.CutSuffix(argument, ",1")
	if deep {
		origins, err := s.expand(x, setName(argument))
		return data(texts(origins)), err
	}
	// With -L or EXCEPT, bgpq4 walks the sets itself.
	name := setName(argument)
	members, err := s.membersIn(x)(name)
	if !s.met[name] {
		err = refuseForeign(x, name, err)
	}
	for _, member := range members {
		if s.alone && routes.IsSetName(member) && !x.CouldHaveSet(member) {
			if len(s.met) == mostMet {
				return "", fmt.Errorf("the sets on this connection name over %d of other registries, the last of them in %s", mostMet, name)
			}
			if s.met == nil {
				s.met = map[string]bool{}
			}
			s.met[strings.Clone(member)] = true
		}
	}
	return data(members), err
}

// mostMet bounds a connection's memory.
const mostMet = 100_000

// setName returns a set's name in its one spelling. What is no such name, as that of a route set, is quoted for the log.
func setName(argument string) string {
	if name, err := routes.ParseMember(argument); err == nil {
		return name
	}
	return fmt.Sprintf("%.40q", argument)
}

// foreignSets are names that may be those of other registries' sets, whose members are unknown here.
type foreignSets []string

// mostNamed bounds the foreign sets that one line of the log names.
const mostNamed = 100

func (names foreignSets) Error() string {
	return fmt.Sprintf("sets that this registry does not have (%d) would leave the filter short: to accept that, give bgpq4 -S with this registry's name, or EXCEPT %s",
		len(names), strings.Join(names[:min(len(names), mostNamed)], " "))
}

// membersIn returns x.Members. Unless this source stands alone, it gives state.ErrNoSet only for a set that no other registry can have.
func (s *session) membersIn(x *feeds.Index) func(string) ([]string, error) {
	if s.alone {
		return x.Members
	}
	return func(name string) ([]string, error) {
		members, err := x.Members(name)
		if errors.Is(err, state.ErrNoSet) && !x.CouldHaveSet(name) {
			return nil, foreignSets{name}
		}
		return members, err
	}
}

func (s *session) expand(x *feeds.Index, name string) ([]routes.ASN, error) {
	origins, err := expand(s.membersIn(x), name)
	return origins, refuseForeign(x, name, err)
}

// refuseForeign refuses a foreign set that is itself asked for even if this source stands alone, since its filter would be empty.
func refuseForeign(x *feeds.Index, name string, err error) error {
	if errors.Is(err, state.ErrNoSet) && !x.CouldHaveSet(name) {
		return fmt.Errorf("this registry has no set %s", name)
	}
	return err
}

// mostExpanded bounds the members that one query reads, repeats included. The Internet has under 200,000 AS numbers.
const mostExpanded = 10_000_000

// expand returns the AS numbers in a set and in those that it leads to, which may form a cycle.
func expand(membersOf func(string) ([]string, error), name string) (origins []routes.ASN, _ error) {
	seen, read := map[string]bool{name: true}, 0
	var foreign foreignSets
	for waiting := []string{name}; len(waiting) > 0; waiting = waiting[1:] {
		members, err := membersOf(waiting[0])
		if names, ok := errors.AsType[foreignSets](err); ok {
			foreign = append(foreign, names...)
		} else if err != nil && (waiting[0] == name || !errors.Is(err, state.ErrNoSet)) {
			return nil, err
		}
		if read += len(members); read > mostExpanded {
			return nil, fmt.Errorf("%s leads to over %d members, the last of them in %s", name, mostExpanded, waiting[0])
		}
		for _, member := range members {
			if seen[member] {
				continue
			}
			if seen[member] = true; routes.IsSetName(member) {
				waiting = append(waiting, member)
			} else if origin, err := routes.ParseASN(member); err == nil {
				origins = append(origins, origin)
			}
		}
	}
	if len(foreign) > 0 {
		return nil, fmt.Errorf("%s: %w", name, foreign)
	}
	slices.Sort(origins)
	return origins, nil
}
