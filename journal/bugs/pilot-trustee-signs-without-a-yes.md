# With no terminal, a trustee's key signed unasked, even after the answer "no"

**Found by** a model acting as tester (`pilot-trustee-signs-without-a-yes`).

**How it showed.** Three trustees ran `change sign` through a pipe, as under `ssh HOST COMMAND`, and answered `no`. Each signed, and the takeover was saved. `custodian sign` and `erasures sign` did the same.

**Cause.** A missing terminal counted as `--yes`.

**Fix.** A key that may be a trustee's is always asked. That is one which the trust file names as a trustee's, or any key if the trust file does not prove the change's stamp, since the file may then be older than the appointment. `change submit --key` had the same fault, and also showed nothing. It now shows the change, and asks.

Asking every key would be simpler, but would stop each member's script that follows the manual, which promises members a question only at a terminal.

**Test.** `TestATrusteesKeySignsOnlyAfterAYes` and `TestATrusteeWhomTheTrustFileLacksIsAskedToo`.

**Cost.** A script that signs with a trustee's key, or signs a change whose stamp it cannot prove, needs `--yes`.
