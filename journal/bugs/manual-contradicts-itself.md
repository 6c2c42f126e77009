# The manual contradicted itself and the programs

**Found by** models acting as testers, and one that listed the manual's promises.

| It said | Now |
|---|---|
| A refused submission is never applied | If the replica is honest. A refusal carries no proof, so no program can keep more. |
| Only an epoch of the old kind can force a cut or a hole | So can having no mirrors, or losing every honest copy of an entry. |
| Every checkpoint that was shown to a cosigner is on the final log | That is what the drill checks. A lost round is not. |
| There is no admin override, and the custodian's key is an admin key | The custodian signs only for holders with no key of their own. |
| An irregular change gives status 4, and 2 | It gives 4. The help said 2 for every refusal. |
| A write is unknown after 8 s, and after 10 | The replica's limit is 8 s, and its server's is 10. |
| Only contacts, registrars and trustees read documents | Operators do too. |
| StayRTR reads `aspas` | The releases that a tester checked do not. |
| `reconcile --dry-run` shows what a stolen custodian's key altered | It shows no false claim. |

`openapi.json` lacked `/certificates/` and `/log/`, and has them.

**Test.** The server's test of `openapi.json` asks for those two paths. The rest are words, with no test.
