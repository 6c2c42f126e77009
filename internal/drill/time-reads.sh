#!/bin/bash
# Measures what reads cost on a machine of 32 cores, and fails on a wrong answer.
#
#   lookups    One replica, with the load on 24 other cores: its microseconds for a lookup at 200,000 a second
#              on 8 cores, and then the most that it carries on those, and on 2.
#   followers  Updates' p99 at 2,000 a second, with the cluster on 16 cores and the load on 4 others: with no follower,
#              with 20 apart (on the 12 cores left, and a RAM disk), and with 20 beside it (on its own cores and disk).
#   cache      The hits of nginx before one replica that saves 2,000 updates a second, at each of RATES lookups a second.
#              Beside them is the most that any cache could have: the share that repeats a query within its step of 2 s.
#   lagging    The megabytes that one of three replicas receives until it serves, entries too, after it has missed
#              300,000 updates, and then from an empty disk. Only connections that are still open count.
#
# Usage: time-reads.sh lookups|followers|cache|lagging DIR [FLAGS FOR populate...], with both programs, jq, nginx and ss on PATH. DIR must not exist.
set -euo pipefail
what=$1 dir=$2
shift 2

elsewhere=$(mktemp -d /dev/shm/cadastre.XXXXXX)
trap 'jobs -p | xargs -r kill; wait; cadastre-drill down --dir "$dir" >/dev/null || true; rm -r "$elsewhere"' EXIT
cadastre-drill populate --out "$elsewhere/records" "$@" >/dev/null

# up CORES FLAGS... starts the nodes that are not running.
up() { taskset -c "$1" cadastre-drill up --dir "$dir" "${@:2}" >/dev/null; }

# load CORES TEXT FLAGS... prints a line, in which jq fills in the result.
load() { taskset -c "$1" cadastre-drill bench serve --dir "$dir" --json "${@:3}" 2>>"$dir/narration" | jq -r "\"$2\""; }

# stop NODES returns once those that jq selects have ended.
stop() {
	pids=$(jq -r "[$1.pid] | join(\" \")" "$dir/cluster.json")
	kill $pids
	while [[ $(ps -o state= -p "$pids") =~ [A-Y] ]]; do sleep 0.05; done
}

lookups() {
	text='\(.lookups_per_s | round)/s, \(1e7 * .cores.replica / .lookups_per_s | round / 10) µs, the load \(1e6 * .cores.load / .lookups_per_s | round)'
	up 0-7 --replicas 1 --import "$elsewhere/records"
	load 8-31 "paced: $text, p99 \(.lookup_p99_ms)" --lookups 200000 --duration 4s
	load 8-31 "8 cores: $text" --lookups 500000 --duration 3s
	stop '.replicas[]'
	up 0-1
	load 8-31 "2 cores: $text" --lookups 250000 --duration 2s
}

followers() {
	text='p50 \(.update_p50_ms | round), p99 \(.update_p99_ms | round), unsaved \(.updates_refused + .updates_unknown + .updates_unsent), lag p99 \(.follower_lag_p99_ms // 0 | round)'
	text+=', cores \(.cores | map_values(100 * . | round / 100))'
	rates=(--updates 2000 --lookups 2000 --duration 33s) # so that each run fills one chunk of the log
	up 0-15 --import "$elsewhere/records"
	load 28-31 "none: $text" "${rates[@]}"
	for i in $(seq 20); do
		mkdir "$elsewhere/follower-$i"
		ln -s "$elsewhere/follower-$i" "$dir/data/"
	done
	up 16-27 --followers 20
	load 28-31 "apart: $text" "${rates[@]}"
	stop '.followers[]'
	rm "$dir"/data/follower-*
	mv "$elsewhere"/follower-* "$dir/data/"
	sync
	up 0-15
	load 28-31 "beside: $text" "${rates[@]}"
}

# Release 0.7.0 sends no Cache-Control, so its answers get the time that is given here.
start_nginx() {
	cat >"$elsewhere/nginx.conf" <<-END
		daemon off; user root; pid pid; worker_processes 10; events { worker_connections 4000; }
		http {
			client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path f; uwsgi_temp_path u; scgi_temp_path s;
			log_format hits '\$msec \$upstream_cache_status \$arg_q'; access_log off;
			proxy_cache_path cache keys_zone=answers:400m levels=2 use_temp_path=off inactive=10s;
			proxy_http_version 1.1; proxy_set_header Connection "";
			upstream replica { server $(jq -r '.replicas[0].url | ltrimstr("http://")' "$dir/cluster.json"); keepalive 256; }
			server {
				listen $1;
				location / { proxy_pass http://replica; }
				location = /v1/lookup { proxy_pass http://replica; proxy_cache answers; proxy_cache_valid 1s; access_log requests hits buffer=64k flush=1s; }
			}
		}
	END
	taskset -c 6-15 nginx -p "$elsewhere" -c nginx.conf -e stderr &
}

cache() {
	up 0-5 --replicas 1 --import "$elsewhere/records"
	start_nginx 127.0.0.1:18480
	load 16-31 "" --updates 100 --duration 1s >/dev/null # gives the holders their keys
	for rate in ${RATES:-5000}; do
		from=$((EPOCHSECONDS / 2 * 2 + ${LEAD:-12})) # each load first reads the registry
		when=(--start "$(date -ud "@$from" +%FT%TZ)" --duration "${LENGTH:-10}s")
		load 16-31 '\(.updates_per_s | round) updates/s' "${when[@]}" --updates 2000 &
		load 16-31 '\(.lookups_per_s | round) lookups/s, \(.lookups_failed) failed' "${when[@]}" --lookups "$rate" --replica http://127.0.0.1:18480
		wait $!
		sleep 1
		awk -v from="$from" '$1 >= from { all++; hits += $2 == "HIT"; again += seen[int(($1 - from) / 2), $3]++ > 0 }
			END { printf "%.1f%% of %d were hits, and %.1f%% could be\n", 100 * hits / all, all, 100 * again / all }' "$elsewhere/requests"
	done
}

# rejoin TEXT starts the third replica.
rejoin() {
	up 0-15
	ss -HtinpO | grep "pid=$(jq '.replicas[2].pid' "$dir/cluster.json")," | grep -o 'bytes_received:[0-9]*' |
		awk -F: -v text="$1" '{ all += $2 } END { printf "%s: %.0f MB\n", text, all / 1e6 }'
}

lagging() {
	up 0-15 --replicas 3 --import "$elsewhere/records"
	stop '.replicas[2]'
	load 16-31 '\(.updates_saved) updates' --updates 10000 --bulk-updates 100 --duration 30s
	rejoin behind
	stop '.replicas[2]'
	rm -r "$(jq -r '.replicas[2].dir' "$dir/cluster.json")"
	jq 'del(.replicas[2].seed)' "$dir/cluster.json" >"$elsewhere/cluster.json"
	mv "$elsewhere/cluster.json" "$dir"
	rejoin empty
}

case $what in
lookups | followers | cache | lagging) "$what" ;;
*) echo "time-reads.sh: $what is none of lookups, followers, cache and lagging" >&2 && exit 1 ;;
esac
