# Leads from the testing of 0.13.0

Models acting as testers of 0.12.0, or of the fixes in 0.13.0, left these. Each comes from reading, or was seen once, and a later fix may have ended it. [Earlier leads](leads-0.12.md) are apart.

## Reconcile, RDAP and WHOIS

1. Seen once: 11 of 40 holders under new ids with unchanged dates give "0 changes" and status 0, where 0.12.0 stopped. Nothing says that ids were taken for fresh, and no flag says that they are sales. If one of the 11 then leaves, the other ten become sales.
2. Seen once: a hold lets a registry of rows get its first organisations, but not its first `inetnum`s. The next run then asks for `--publish`.
3. By reading: a forgotten `--omit` still passes if every founding object had no `source` and only repeated its row, or if a run without RPSL files has removed all objects since.
4. By reading: anyone can cut the suggested holder from an answer of wording 11, and `verify` then gives status 0 for the denial.
5. By reading: a key that a later dump moves to another holder still leads to the one that was imported with it.
6. Not tried on the real programs: a hold that begins in mid-run; stored data of 0.11.0; a ruling that voids a successor which was written first.
