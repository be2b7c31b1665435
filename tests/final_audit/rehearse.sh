#!/bin/bash
# The audit on one machine, as root: rehearse.sh OUT HOSTS, with OUT outside /tmp.
# Each machine is a set of namespaces with a small disk.
# It tries the audit more than the system: no clock jumps here, and a loss of power drops no write.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
out=$(realpath -m "$1")
export AUDIT_HOSTS=$(seq -f h%g -s ' ' "$2") AUDIT_ETCD="e1 e2 e3" AUDIT_STORE=store AUDIT_SEED=${AUDIT_SEED:-1}
export AUDIT_START=$(($(date +%s) + 15)) AUDIT_SHARED_CLOCK=1 UNBROKEN_TOKEN=$(openssl rand -hex 32)
export AWS_ENDPOINT_URL=http://store:8333 AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b
mkdir -p "$out" && mount -t tmpfs none /run && mount -t tmpfs none /mnt && mkdir /mnt/tmp
ip link add lan type bridge && ip link set lan up
echo "127.0.0.1 localhost" >/run/hosts && mount --bind /run/hosts /etc/hosts
declare -A pids
up() {
    AUDIT_STEPS=$([ "$1" = alone ] && echo 800 || echo "${AUDIT_STEPS:-1500}") \
        AUDIT_NAME=$1 AUDIT_OUT=$out/$1 AUDIT_DISK=/mnt/$1 ip netns exec "$1" unshare --uts --pid --fork --kill-child \
        --mount-proc sh -c "hostname $1; mount --bind /mnt/tmp /tmp; python -m tests.final_audit.machine" >>"$out/$1/log" 2>&1 &
    pids[$1]=$!
}
power() { for name; do kill -KILL "${pids[$name]}"; done; sleep 2; for name; do up "$name"; done; }
for name in $AUDIT_HOSTS $AUDIT_ETCD store alone; do
    address=10.9.0.$((++count))
    echo "$address $name" >>/run/hosts
    mkdir -p "$out/$name" "/mnt/$name" && mount -t tmpfs -o size=600m none "/mnt/$name"
    ip netns add "$name" && ip link add "v$name" master lan up type veth peer name eth0 netns "$name"
    ip -n "$name" address add "$address/24" dev eth0 && ip -n "$name" link set eth0 up && ip -n "$name" link set lo up
done
for name in $AUDIT_HOSTS $AUDIT_ETCD store alone; do up "$name"; done
sleep 80 && power h1 h2 alone
sleep 15 && power $AUDIT_HOSTS $AUDIT_ETCD alone
for name in $AUDIT_HOSTS store alone; do until grep -q '"kind": "done"' "$out/$name/tape"; do sleep 1; done; done
