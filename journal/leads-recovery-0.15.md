# Leads on audits and recoveries, followed in making 0.15.0

| Lead | Outcome |
|---|---|
| A hole in the import makes later chunks `malformed` | Reproduced on the real programs, with 800 small chunks. The verdicts follow from the rules, and stay. [The refusal](bugs/recovery-offers-a-hole-in-the-import.md) no longer offers that loss. The manifest was not made a source: `init` of 0.14.0, run again with the signed founding, wrote the same seed byte for byte. That was tried without an import. |
| A missing document raises an audit's status only if a source is blamed | Reproduced with a seed as the only source, and [fixed](bugs/audit-passes-with-unblamed-missing-documents.md). Documents that a node would not give, for want of a `--document-key`, are still only counted as not readable. |
