#!/bin/bash
# Times the slowest update with 15 of 40 witnesses down, slow or lying, the rest 250 ms away and
# mirrors 100 ms away: with no fault, and then with the leader struck at moments spread over a round.
# A "site" is the leader, the replica whose turn to stand is next, a mirror, and up to 13 witnesses. It is
# away for 3 s, and the run goes on through its return. UPDATES sets the rate, which is 200 a second.
#
# Usage: time-failover.sh DIR [MOMENTS [FLAGS FOR up...]], with both programs and jq on PATH. DIR must not exist.
set -euo pipefail
dir=$1 moments=${2:-3}
shift $(($# < 2 ? $# : 2))

node() { jq -r ".$1[$2].$3" "$dir/cluster.json"; }

liars=()
trap 'kill "${liars[@]}"; cadastre-drill down --dir "$dir" >/dev/null' EXIT
cadastre-drill up --dir "$dir" "$@" >/dev/null
modes=(slow hanging slow slow hanging bad-signature evasive garbage replay forked)

# spoil FIRST LAST stops those witnesses, and puts liars in the place of some.
spoil() {
	for i in $(seq "$1" "$2"); do
		pid=$(node witnesses "$i" pid)
		kill "$pid"
		((i < ${#modes[@]})) || continue
		while kill -0 "$pid" 2>/dev/null && [[ $(ps -o stat= -p "$pid") != Z* ]]; do sleep 0.05; done
		url=$(node witnesses "$i" url)
		cadastre-drill liar --mode "${modes[i]}" --trust "$dir/trust" --key "$(node witnesses "$i" key)" \
			--dir "$(node witnesses "$i" dir)" --listen "${url#http://}" 2>/dev/null &
		liars+=($!)
	done
}

# slowest FLAGS... prints one run's slowest update in milliseconds, and marks any that was not saved.
slowest() {
	cadastre-drill bench serve --dir "$dir" --updates "${UPDATES:-200}" --lookups 200 --json \
		--witness-distance 250ms --mirror-distance 100ms "$@" 2>>"$dir/narration" |
		jq -j '" \(.update_max_ms | round)\(if .updates_refused + .updates_unknown + .updates_unsent > 0 then "(unsaved)" else "" end)"'
}

# strike FAULT DURATION prints a row, with one run for each moment.
strike() {
	printf %s "$1:"
	for i in $(seq "$moments"); do
		slowest --leader-fault "$1" --duration "$2" --fault-after $((3000 + (i * 630 + RANDOM % 630) / moments))ms
	done
	echo
}

# The site has 13 witnesses, so it makes 15 bad ones with the first two.
spoil 0 1
strike unplug-site 9s
spoil 2 14
strike freeze-site 8s
strike freeze 7s
strike kill 7s
echo "no fault:$(slowest --duration 7s)"
