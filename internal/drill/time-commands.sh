#!/bin/bash
# time-commands.sh BIN HISTORY PART...
# Times the commands that read the log, on a standard history. One line each; "WRONG" if a check fails.
# Parts: cold, ago, ruling, scan, mirrors, distant (each a bench recover); explain, export, backup and verify (which use the last one's run/);
# live (needs KEEP=1 and room for five copies); whole.
B=$(realpath $1) D=$(realpath $2); shift 2
R=$D/run/recovery-1 M=$D/run/data/mirror0 W=${WORK:-$D/run/w} C=$B/cadastre
x() { python3 -c "import json,sys; e=json.load(open('$D/expected.json')); print($1)"; }
changes=$(x 'e["changes"]') head=$(x 'e["head"]["size"]') stolen=$(x 'e["probe"]["stolen"]') record=$(x 'e["probe"]["record"]')
forgery=$(x '[v["index"] for v in e["verdicts"] if v["class"]=="dependent"][0]')
bench() { # name, flags
  local name=$1; shift
  $B/cadastre-drill bench recover --dir $D --json "$@" 2>$D/$name.log | python3 -c "
import json,sys
try: r=json.load(sys.stdin)
except Exception: print('$name FAILED', open('$D/$name.log').read()[-200:]); sys.exit()
u=r.get('rulings'); a=r['phases'].get('audit_beforehand_s')
print('$name %.1fs %.1fG'%(r['seconds'],r['peak_memory_bytes']/2**30), 'audit %.1f'%a if a else '', 'try %.1f withdraw %.1f'%(u['tried_s'],u['withdrawn_s']) if u else '', 'WRONG %s'%r['wrong'][0][:120] if r['wrong_verdicts'] else 'ok')"
  [ -n "$KEEP" ] || rm -rf $D/run/data/replica-*; mkdir -p $W
}
t() { # name, a pattern that the output must have, command
  python3 - "$@" <<'P'
import os,subprocess,sys,tempfile,time
name,want,*cmd=sys.argv[1:]
start=time.time(); err=tempfile.TemporaryFile('w+')
p=subprocess.Popen(cmd,stdout=subprocess.PIPE,stderr=err)
found=subprocess.run(['grep','-acE',want],stdin=p.stdout,capture_output=True).returncode==0
_,status,use=os.wait4(p.pid,0); err.seek(0)
print(name,'%.2fs %.0fcpu %.1fG'%(time.time()-start,use.ru_utime+use.ru_stime,use.ru_maxrss/2**20),'ok' if found and status==0 else 'WRONG '+err.read()[-120:].strip())
P
}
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
