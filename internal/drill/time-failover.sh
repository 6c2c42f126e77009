#!/bin/bash
# Times the slowest update with 15 of 40 witnesses down, slow or lying, the rest 250 ms away and
# mirrors 100 ms away: with no fault, and then with the leader struck at moments spread over a round.
# A "site" is the leader, the replica whose turn to stand is next, and a mirror, all frozen together.
#
# Usage: time-failover.sh DIR [MOMENTS [FLAGS FOR up...]], with both programs and jq on PATH. DIR must not exist.
set -euo pipefail
dir=$1 moments=${2:-3}
shift $(($# < 2 ? $# : 2))

node() { jq -r ".$1[$2].$3" "$dir/cluster.json"; }

liars=()
trap 'kill "${liars[@]}"; cadastre-drill down --dir "$dir" >/dev/null' EXIT
cadastre-drill up --dir "$dir" "$@" >/dev/null
modes=(slow slow slow hanging hanging bad-signature evasive garbage replay forked)
for i in $(seq 0 14); do
	pid=$(node witnesses "$i" pid)
	kill "$pid"
	((i < ${#modes[@]})) || continue
	while kill -0 "$pid" 2>/dev/null && [[ $(ps -o stat= -p "$pid") != Z* ]]; do sleep 0.05; done
	url=$(node witnesses "$i" url)
	cadastre-drill liar --mode "${modes[i]}" --trust "$dir/trust" --key "$(node witnesses "$i" key)" \
		--dir "$(node witnesses "$i" dir)" --listen "${url#http://}" 2>/dev/null &
	liars+=($!)
done

# strike_site follows a run's narration, and freezes the rest of the site with the leader.
strike_site() {
	local line mirror replicas
	while read -r line; do
		if [[ $line == *Sending* ]]; then
			mirror=$(node mirrors 0 pid)
			mapfile -t replicas < <(node replicas '' pid)
		elif [[ $line =~ fault:\ freeze\ replica-([0-9]+) ]]; then
			site=("${replicas[BASH_REMATCH[1] % ${#replicas[@]}]}" "$mirror")
			kill -STOP "${site[@]}"
			sleep 3
			kill -CONT "${site[@]}"
		fi
	done
}

# slowest NARRATION-READER FLAGS... prints one run's slowest update in milliseconds, and marks any that was not saved.
slowest() {
	cadastre-drill bench serve --dir "$dir" --updates 200 --lookups 200 --duration 7s --json \
		--witness-distance 250ms --mirror-distance 100ms "${@:2}" 2>&1 >"$dir/result" | $1 >/dev/null
	jq -j '" \(.update_max_ms | round)\(if .updates_refused + .updates_unknown > 0 then "(unsaved)" else "" end)"' "$dir/result"
}

echo "no fault:$(slowest cat)"
for fault in kill freeze site; do
	printf %s "$fault:"
	for i in $(seq "$moments"); do
		after=$((3000 + (i * 630 + RANDOM % 630) / moments))ms
		case $fault in
		site) slowest strike_site --leader-fault freeze --fault-after "$after" ;;
		*) slowest cat --leader-fault "$fault" --fault-after "$after" ;;
		esac
	done
	echo
done
