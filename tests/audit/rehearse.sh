#!/bin/bash
# Rehearses the audit on one machine, as root: rehearse.sh OUT HOSTS [flags of `record` for the cluster]
# Each "machine" is a set of namespaces with a small disk in memory: HOSTS hosts, three members of etcd, a store, and
# one host that uses `unbroken run` alone. They share one clock, and a loss of power drops no write here.
[ $$ = 1 ] || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
out=$(realpath -m "$1") hosts=$(seq -f h%g -s ' ' "$2") etcd="e1 e2 e3" start=$(($(date +%s) + 15))
shift 2
cd "$(dirname "$0")/../.." && mkdir -p "$(dirname "$out")" && mkdir "$out" "$out/cluster" "$out/single" || exit 2
secret() { od -An -N16 -tx1 /dev/urandom | tr -d ' '; }
export UNBROKEN_TOKEN=$(secret)$(secret) AWS_ACCESS_KEY_ID=$(secret) AWS_SECRET_ACCESS_KEY=$(secret)
export AWS_ENDPOINT_URL=http://store:8333 AWS_REGION=us-east-1
cluster="--hosts $hosts --etcd $etcd --store store --skip clock $(command -v nft >/dev/null || echo lossy) $*"

mount -t tmpfs none /run
echo "127.0.0.1 localhost" >/run/hosts && mount --bind /run/hosts /etc/hosts
ip link add name lan type bridge && ip link set lan up
for name in $hosts $etcd store alone; do
    address=10.9.0.$((++count))
    echo "$address $name" >>/run/hosts
    mkdir "/run/$name" && mount -t tmpfs -o size=600m none "/run/$name"
    ip netns add "$name" && ip link add name "v$name" master lan up type veth peer name eth0 netns "$name"
    ip -n "$name" address add "$address/24" dev eth0 && ip -n "$name" link set eth0 up && ip -n "$name" link set lo up
done

declare -A pids
boot() {
    for name; do
        folder=$out/cluster/$name flags=$cluster
        [ "$name" = alone ] && folder=$out/single/$name flags="--hosts alone --steps 400"
        ip netns exec "$name" unshare --uts --pid --fork --kill-child --mount-proc sh -c \
            "hostname $name; python -m tests.audit record $folder --disk /run/$name --start $start $flags" \
            >>"$out/$name.log" 2>&1 &
        pids[$name]=$!
    done
}
at() { while [ "$(date +%s)" -lt $((start + $1)) ]; do sleep 0.2; done; }
power() { for name; do kill -KILL "${pids[$name]}"; done; sleep 2; boot "$@"; } 2>/dev/null
finish() { until grep -qs '"kind": "done"' "$1/machine.audit.jsonl" || ! kill -0 "${pids[${1##*/}]}"; do sleep 1; done; }

boot $hosts $etcd store alone
at 35 && tc qdisc add dev vstore root tbf rate 5mbit burst 32k latency 200ms
at 50 && tc qdisc del dev vstore root
python -m tests.audit log "$out/cluster/store" --kind slow_link --machines store --between $((start + 35)) $((start + 50))
at 55 && power h1 alone
at 85 && power $hosts $etcd
for folder in cluster/store $(printf 'cluster/%s ' $hosts) single/alone; do finish "$out/$folder"; done
for run in cluster single; do python -m tests.audit check "$out/$run" || failed=1; done
exit "${failed:-0}"
