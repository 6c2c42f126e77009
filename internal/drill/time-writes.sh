#!/bin/bash
# Measures the updates of several builds, three times each and in turn. Each build gets a cluster
# of its own, which idles while another is measured. The scenes are:
#
#   peak       2,000 updates a second, while another process asks for 150,000 lookups
#   disk       what the replicas write for each change
#   overload   single updates at and past what the nodes carry on 10 cores
#   witnesses  1,000 witnesses, of which 150 are killed, 150 frozen and 75 sign badly: 200 updates a second, then 2,000
#   starved    2,000 a second again, with all those nodes on 8 cores
#
# The first three have RECORDS records (4 million), and 12 of their 40 witnesses are killed.
#
# Usage: time-writes.sh DIR "SCENE..." BIN..., on 32 cores with jq on PATH. Each BIN is a directory with both programs.
set -euo pipefail
dir=$1 scenes=$2
shift 2
builds=("$@") liars=()
mkdir "$dir"
exec 2>>"$dir/narration"

# use KIND INDEX makes the other functions act on that build's cluster of that kind.
use() { cluster=$dir/$1-$2 drill=${builds[$2]}/cadastre-drill; }
nodes() { jq -r "$1" "$cluster/cluster.json"; }
serve() { "$drill" bench serve --dir "$cluster" --json "$@"; }

stop_all() {
	for cluster in "$dir"/*/; do
		"${builds[-1]}/cadastre-drill" down --dir "$cluster" >/dev/null || true
	done
	((${#liars[@]} == 0)) || kill "${liars[@]}"
}
trap stop_all EXIT

found_large() {
	"$drill" up --dir "$cluster" --import "$dir/records" >/dev/null
	nodes '.witnesses[:12][].pid' | xargs kill
	serve --updates 100 --duration 1s >/dev/null # gives the holders their keys
}

found_many() {
	local count=${WITNESSES:-1000}
	local killed=$((count * 15 / 100)) lying=$((count * 75 / 1000))
	# Before 0.20.0 the drill gave each witness a thread for each core, past the usual limit. The other nodes start again with all.
	GOMAXPROCS=1 "$drill" up --dir "$cluster" --witnesses "$count" >/dev/null
	nodes '(.replicas, .mirrors)[].pid' | xargs kill -KILL
	sleep 1
	"$drill" up --dir "$cluster" >/dev/null
	serve --updates 100 --duration 1s >/dev/null
	nodes ".witnesses[:$lying + $killed][].pid" | xargs kill -KILL
	nodes ".witnesses[-$killed:][].pid" | xargs kill -STOP
	sleep 1
	while read -r key data url; do
		"$drill" liar --mode bad-signature --trust "$cluster/trust" --key "$key" --dir "$data" --listen "${url#http://}" &>/dev/null &
		liars+=($!)
	done < <(nodes ".witnesses[:$lying][] | [.key, .dir, .url] | @tsv")
}

# prepare KIND starts each build's cluster of that kind, unless an earlier scene has.
prepare() {
	[[ ! -e $dir/$1-0 ]] || return 0
	[[ $1 == many ]] || "${builds[0]}/cadastre-drill" populate --out "$dir/records" --records "${RECORDS:-4000000}" --seed "$RANDOM" >/dev/null
	local founders=()
	for i in "${!builds[@]}"; do
		use "$1" "$i"
		if [[ $1 == many ]]; then
			found_many
		else
			found_large &
			founders+=($!)
		fi
	done
	for pid in "${founders[@]}"; do wait "$pid"; done
}

outcomes() {
	jq -j '" \(.updates_per_s | round)/s, \(.updates_refused) refused, \(.updates_unknown) unknown, \(.updates_unsent // 0) unsent, \(.wrong_answers) wrong,"
		+ " \(.update_p50_ms | round)/\(.update_p99_ms | round)/\(.update_max_ms | round) ms;"
		+ (.causes // {} | to_entries | map(" \(.value) of \(.key[:200] | tojson);") | add // "")'
}

peak() {
	local start
	start=$(date -u -d "+${READING:-15} seconds" +%FT%TZ) # both read the registry first
	serve --lookups 150000 --duration 12s --start "$start" >"$dir/lookups" &
	serve --updates 2000 --duration 12s --start "$start" | outcomes
	wait $!
	jq -j '" \(.lookups_per_s | round) lookups/s, \(.lookups_failed) failed"' "$dir/lookups"
}

written() { nodes '.replicas[] | "/proc/\(.pid)/io"' | xargs awk '$1 == "write_bytes:" { sum += $2; n++ } END { printf "%.0f", sum / n }'; }

disk() {
	local before saved
	before=$(written)
	saved=$(serve --updates 20000 --bulk-updates 100 --duration 20s | jq .updates_saved)
	printf ' %d bytes for each of %d changes' $((($(written) - before) / saved)) "$saved"
}

overload() {
	for pid in $(nodes '(.replicas, .mirrors, .witnesses[12:])[].pid'); do taskset -apc 0-9 "$pid" >/dev/null; done
	for rate in 18000 36000; do
		taskset -c 10-31 "$drill" bench serve --dir "$cluster" --json --updates $rate --duration 7s | outcomes
	done
}

ticks() { nodes '.replicas[] | "/proc/\(.pid)/stat"' | xargs awk '{ sum += $14 + $15 } END { print sum }'; }

# among_many RATE SECONDS also says how many cores the replicas use.
among_many() {
	local before began
	before=$(ticks) began=$(date +%s%3N)
	serve --updates "$1" --duration "$2s" | outcomes
	awk "BEGIN { printf \" %.1f cores\", ($(ticks) - $before) * 1000 / $(getconf CLK_TCK) / ($(date +%s%3N) - $began) }"
}

witnesses() { among_many 200 6 && among_many 2000 10; }

# pin CORES passes over the witnesses that were killed.
pin() { for pid in $(nodes '(.replicas, .mirrors, .witnesses)[].pid'); do taskset -apc "$1" "$pid" &>/dev/null || true; done; }

starved() {
	for pid in "${liars[@]}"; do taskset -apc 0-7 "$pid" >/dev/null; done
	pin 0-7
	among_many 2000 10
	pin 0-31
}

for scene in $scenes; do
	kind=large
	[[ $scene != witnesses && $scene != starved ]] || kind=many
	prepare $kind
	echo "$scene, after $SECONDS s:"
	for _ in 1 2 3; do
		for i in "${!builds[@]}"; do
			use $kind "$i"
			printf %s "$i:"
			$scene || printf ' FAILED'
			echo
		done
	done
done
