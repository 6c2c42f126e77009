# A newcomer's trial of the runbook

**A model did this trial, and no person.** It had read only the README, `docs/` and the programs' own words, and read the
source only afterwards. It played every part itself, so nobody compared words by voice. It ran once, on one machine, with
logs of under 150 entries. It shows whether the manual and the screens suffice, and says nothing about time or scale.

## The question

Can a commander finish a recovery in at most 8 commands, and each trustee in one, with no file carried but disputes?

The scene was `cadastre-drill up --witnesses 8` and `rob`. A member had also lost its /22, in a sale signed by its stolen key
and the registrar's. The commander and three trustees each had a folder with only their key and trust file.
`recover` and `attend` ran on terminals. The commander also read one replica's directory, as the runbook says.

| | The commander's commands |
|---|---|
| 1 | `operator pause` |
| 2 | `audit` |
| 3 | `explain leads: --questions` |
| 4 | `rule --accept ACME.dispute` |
| 5 | `recover --ruling --member-key --new-keys --wait` |
| 6 | `cadastre-drill replace`, which stands for one printed command on each new replica |
| 7 | `verify`: the certificate is valid, the theft is undone, and the registry serves |
| 8 | `change submit member-keys.change`: the member can write again |
| 9 | `notices` |

So 7 reach the goal, and the list under "Afterwards" makes it 9, or 10 with a monitor to restart. Not counted are one `pause` that failed
for want of `--peer`, and the `--help` and `key show` that found it. Each trustee ran `trustee attend` and typed `yes` twice. The member ran
`watch`, `dispute` and `key new`, and sent its dispute and its new public key.

## What else was tried

| Trial | Result |
|---|---|
| A sitting of three, then an upkeep that replaces a witness | One command for each trustee in each. The upkeep was refused once, rightly: see the old trust file below. |
| A founding by hand, with a custodian: 3 replicas, 4 witnesses, 3 mirrors, a follower and the monitor, from settings files, with TLS | It served at the first start. The monitor, started at the same moment, exited with "start the replicas first". |
| A holder's feed, a backup and its check | They worked. The feed was not valid Atom. |
| A robbery there, recovered through the mailbox, with `--replica-config` | The monitor, the follower and the feed raised alarms. The printed commands started the replicas unchanged, and `compare` found no difference. `recover` first refused to drop a ruling that had been tried in its directory, and said how to withdraw it. |
| The commands of `import-export.md`, `moving-in.md` and `ruling.md` | All of `import-export.md`'s ran. Four of `moving-in.md`'s failed as written. Not tried: irregular changes and revived forgeries, since none arose, and a recovery from a stolen custodian's key, beyond its `rule`. |

## What confused, and what was done

| What the newcomer met | Done |
|---|---|
| At both stops, `recover` began with three numbered steps, which were only for a trustee without the mailbox. | They are one note while the mailbox works. `--json` is as it was. |
| Every entry of a feed had an empty `<published>`, which RFC 4287 forbids. The library writes it, and the tests read it back with the same library. | It has the entry's date, and the tests parse each date. |
| `recover` opened with a warning about `log.key`, and then asked for passphrases that the runbook had not mentioned. Five more warnings, for the replicas' keys, came while writes were stopped. | One line says what is made. Keys that sign unattended get no warning. |
| After the recovery the commander's own trust file was still of epoch 1, so `trust roster` printed the stolen log key. The upkeep refused it, and asked for "the newest trust file". | `recover` and the runbook say to use `public.trust`. |
| The runbook's first command needs `--peer`, and the drill showed no replica's key. After `replace`, the keys in `keys-2` were not the ones in use. | `up` and `replace` print the flags. |
| Three suggested commands were incomplete: `explain holder: --all`, `init --import`, and `rule` without `--questions`, which left that file stale. | Completed. |
| `rule` always named one more holder to ask, the pool, so "repeat" never ended. The runbook did not say what to do with no dispute. | The runbook says both. |
| `moving-in.md` lacked the trust file, the import's flags for `reconcile` and `--drop-assignments`, and named one `--out` twice. | Corrected. |
| `compare` called the rightly voided sale `WRONG`, since `rob` had not planted it. | The drill's page says so. |

## Screens that a tired volunteer would still misread

- A trustee reads `+ Member's key ... for "ACME"`, and below it `LEFT WITHOUT A KEY ... "ACME" ... needs a new key`. The effect is the ruling's alone. The trustees' page now explains it.
- Whoever follows the runbook gets `WARNING: the registrar's key ... signed the forgery`, twice for each key, and cannot tell from the screen that the staff have reviewed its changes.
- Before any proposal, `attend` logged a head with "the last checkpoints of 0 witnesses", and "2 unwitnessed entries" at each healthy mirror. Those entries were cosigned.
- Each replay logs a line of 150 characters for every healthy source, and `recover` prints its whole findings again when it ends.
- A member's own commands and `watch` name holders by id, as in `from 2c1c0cc9a53054e3 to dd59602f1f95a127`. The feed and `explain` use handles.
- A feed is not found by an organisation's key, although `holdings` takes one.
