# A roster still counted one registrar, or one server, as two

**Found by** a model acting as an outside tester of [the first fix](roster-counts-one-member-twice.md).

**How it showed.** `init` took a registrar's key and its negative as a quorum of 2, and the log key's negative as a registrar. It also took two witnesses at `[2001:db8::1]` and `[2001:DB8:0::1]`,
at `192.0.2.1` and `[::ffff:192.0.2.1]`, or at `w.example` and `w.example/a/..`.

**Cause.** The first fix compared secrets only within the config, which has no registrars. Two other checks, one for a founding and one for later epochs, compared those by their bytes. Hosts and paths were compared as text.

**Fix.** `Config.CheckRegistrars` is the one check for `init`, `upkeep`, `recover` and the trustees, who now check a founding's roster too. The bars on a stolen key, a retired key and a former registrar's key go by the secret as well.
Addresses are parsed and paths cleaned. A new URL may not have a host such as `192.0.513`, which only some resolvers take for an address.
Stored rosters open, and a pair that the present epoch has holds up nothing. No check can see that two names lead to one server.

**Test.** `TestARegistrarThatSharesASecretIsRefusedOnlyWhenItIsAdmitted`, `TestTheNegativeOfABarredKeyIsBarred` and `TestOneURLInTwoSpellingsIsRefused` in `trust`, and `TestATrusteeRefusesAFoundingThatCountsOneKeyTwice` in `internal/incident/ceremony`.
