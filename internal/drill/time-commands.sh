#!/bin/bash
# time-commands.sh BIN HISTORY PART...
# Times the commands that read the log, on a standard history. One line each; "WRONG" if a check fails. It needs jq and GNU time.
# Parts: cold, ago, ruling, scan, mirrors, distant (each a bench recover); explain, export, backup and verify (which use the last one's run/);
# live (needs KEEP=1 and room for five copies); whole.
B=$(realpath $1) D=$(realpath $2); shift 2
R=$D/run/recovery-1 M=$D/run/data/mirror0 W=${WORK:-$D/run/w} C=$B/cadastre
x() { jq -r "$1" $D/expected.json; }
changes=$(x .changes) head=$(x .head.size) stolen=$(x .probe.stolen) record=$(x .probe.record)
forgery=$(x 'first(.verdicts[] | select(.class == "dependent")).index')
bench() { # name, flags
  local name=$1; shift
  $B/cadastre-drill bench recover --dir $D --json "$@" 2>$D/$name.log | jq -cer --arg name $name \
    '{$name, seconds, peak_memory_bytes, audit_s: .phases.audit_beforehand_s, rulings, WRONG: .wrong[0]} | del(..|nulls)' ||
    echo "$name FAILED $(tail -c 200 $D/$name.log)"
  [ -n "$KEEP" ] || rm -rf $D/run/data/replica-*; mkdir -p $W
}
t() ( # name, a pattern that the output must have, command
  name=$1 want=$2; shift 2; set -o pipefail
  /usr/bin/time -qo $D/usage -f '%es %Ucpu %MkB' "$@" 2>$D/$name.log | grep -acE "$want" >/dev/null && result=ok || result="WRONG $(tail -c 120 $D/$name.log)"
  echo "$name $(cat $D/usage) $result"
)
for part; do case $part in
cold) bench cold;;
ago) bench ago --audited-ago $((changes/8 < 7200000 ? changes/8 : 7200000));;
ruling) bench ruling --try-ruling;;
scan) bench scan --scan;;
whole) $B/cadastre-drill bench recover --dir $D --until-whole 2>/dev/null | grep -E 'Recovered|whole|p99|wrong' | tr -s ' ' | sed 's/after the first update, all five at once//; s/on that replica//' | cut -c1-70;;
mirrors) bench mirrors --mirrors-only;;
distant) bench distant --mirrors-only --distance 50ms;;
explain)
  t index 'forged|unauthorized' $C explain --dir $R $forgery
  t holder 'VICTIM' $C explain --dir $R holder:VICTIM
  t key 'edit assignment' $C explain --dir $R key:VICTIM
  t key2 'enrol|transfer' $C explain --dir $R key:BUYER-1
  t resource 'THIEF' $C explain --dir $R $stolen
  t thief 'dependent|stands' $C explain --dir $R key:THIEF
  t notices '[1-9]' $C notices --dir $R --out $W/notices;;
verify) t verify-log '.' $C verify --trust $D/trust --log $M $R/certificate;;
export)
  E="$C export --trust $D/trust --source $M"
  t delegated '\|ipv4\|10\.0\.0\.0\|.*VICTIM' $E --format delegated --dir $W/export
  t rpsl+dir '^inetnum: +10.0.0.0 - 10.0.0.255' $E --format rpsl --dir $W/export
  t jsonl+dir '"range":"10.0.0.0/10","holder":"[0-9a-f]*","handle":"VICTIM"' $E --format jsonl --dir $W/export
  rm -rf $W/export
  t since '"handle":"VICTIM"' $E --since 1:$head;;
backup)
  t backup '.' $C backup --trust $R/public.trust --from $M --to $W/backup --key $D/run/keys/recovery-1-registrar.key
  t backup-check '.' $C backup check --trust $R/public.trust $W/backup; rm -rf $W/backup;;
live)
  $B/cadastre-drill up --dir $D/run >/dev/null 2>&1
  L="--trust $D/run/trust --memory $W/memory"
  t history 'Recovered by|remarks' $C history $L $record --all
  t watch 'Recovered by|remarks' $C watch $L VICTIM --from 0 --once
  $B/cadastre-drill down --dir $D/run >/dev/null 2>&1;;
esac; done
