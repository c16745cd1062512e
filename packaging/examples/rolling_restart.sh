#!/bin/bash
# Restarts the servers one failure domain at a time. See docs/runbook.md.
#
# Usage: rolling_restart.sh COMMAND [ARGUMENT...]
#
# `COMMAND ARGUMENT... SERVER` must restart, upgrade or reboot SERVER. It runs for all servers of a domain at once,
# and may return before the server has stopped. The script ends at the first failure or timeout.
#
# DOMAINS       The domains to restart, separated by spaces. Default: all.
# STEP_TIMEOUT  The longest wait for one step, in seconds, and the duration of the maintenance. Default: 1800.
set -euo pipefail

step_timeout=${STEP_TIMEOUT:-1800}
if (($# == 0)) || [[ ! $step_timeout =~ ^[1-9][0-9]*$ ]]; then
  echo "usage: [DOMAINS='DOMAIN...'] [STEP_TIMEOUT=SECONDS] $0 COMMAND [ARGUMENT...]" >&2
  exit 2
fi
restart_command=("$@")

exit_with_error() {
  echo "error: $1" >&2
  exit 1
}

# wait_until DESCRIPTION COMMAND [ARGUMENT...]
wait_until() {
  local deadline=$((SECONDS + step_timeout))
  until "${@:2}" >/dev/null; do
    ((SECONDS < deadline)) || exit_with_error "STEP_TIMEOUT=$step_timeout expired before $1"
    sleep 1
  done
}

# has_restarted SERVER PREVIOUS_START_TIME
has_restarted() {
  sidewinder server show "$1" --json |
    jq -e --argjson previous "$2" '.state == "up" and .start_unix_microseconds != $previous'
}

# are_replicas_in_sync SERVER
are_replicas_in_sync() {
  sidewinder volume list --server "$1" --json | jq -e --arg server "$1" '
    all(.[].replicas[] | select(.server == $server and (.retiring | not));
        .state == "in_sync" and (.unavailable | not))'
}

# restart_servers SERVER...
restart_servers() {
  local server
  local -A start_times process_ids
  sidewinder server ok-to-stop "$@" --wait --timeout "${step_timeout}s"
  sidewinder server maintenance "$@" --duration "${step_timeout}s"
  for server; do
    start_times[$server]=$(sidewinder server show "$server" --json | jq .start_unix_microseconds)
  done
  for server; do
    "${restart_command[@]}" "$server" </dev/null &
    process_ids[$server]=$!
  done
  for server; do
    wait "${process_ids[$server]}" || exit_with_error "the command for server $server returned $?"
  done
  for server; do
    wait_until "server $server restarted" has_restarted "$server" "${start_times[$server]}"
    wait_until "the replicas on server $server were in sync" are_replicas_in_sync "$server"
  done
  sidewinder server maintenance "$@" --end
}

server_list=$(sidewinder server list --json | jq 'map(select(.lost | not))')
all_domains=$(jq -r 'map(.failure_domain) | unique | join(" ")' <<<"$server_list")
read -ra domains <<<"${DOMAINS:-$all_domains}"
for domain in "${domains[@]}"; do
  [[ " $all_domains " == *" $domain "* ]] || exit_with_error "no server has failure_domain=$domain"
done
for index in "${!domains[@]}"; do
  echo "Restarting ${domains[index]}. To resume from here, set DOMAINS='${domains[*]:index}'."
  mapfile -t servers < <(jq -r --arg domain "${domains[index]}" \
    '.[] | select(.failure_domain == $domain).name' <<<"$server_list")
  restart_servers "${servers[@]}"
done
echo "Restarted ${#domains[@]} failure domains."
