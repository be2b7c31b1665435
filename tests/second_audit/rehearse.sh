#!/bin/bash
# The audit on one machine, in namespaces: sudo rehearse.sh OUT [HOSTS], with unbroken, etcd and weed on the PATH.
# It takes 16 minutes. AUDIT_SEED=N gives other data and weights, and AUDIT_FLAGS=--fan-in=3 turns relays on.
# Clocks do not jump, no packet is lost by chance, and a loss of power keeps unsynced writes.
[ $$ = 1 ] || exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
out=$(realpath -m "$1"); cd "$(dirname "$0")/.."
export AUDIT_HOSTS=$(seq -f h%g -s ' ' 0 $((${2:-8} - 1))) AUDIT_ETCD="e0 e1 e2" AUDIT_STORE=store AUDIT_STRANGER=stranger
export AUDIT_START=$(($(date +%s) + 12)) AUDIT_SEED=${AUDIT_SEED:-7} AUDIT_BURN=-0.015 AUDIT_SHARED_CLOCK=1
export UNBROKEN_TOKEN=$(openssl rand -hex 32) AWS_ACCESS_KEY_ID=$(openssl rand -hex 8)
export AWS_SECRET_ACCESS_KEY=$(openssl rand -hex 16) AWS_ENDPOINT_URL=http://store:8333 AWS_REGION=us-east-1

mkdir -p "$out" /run/netns; mount -t tmpfs none /run/netns
echo 127.0.0.1 localhost >"$out/hosts"; mount --bind "$out/hosts" /etc/hosts
ip link add name hub type bridge; ip link set hub up
for name in $AUDIT_HOSTS $AUDIT_ETCD store stranger alone; do
  address=192.168.77.$((++count + 100)); echo "$address $name" >>"$out/hosts"
  mkdir -p "$out/$name/disk"; mount -t tmpfs -o size=$([ $name = store ] && echo 8G || echo 400M) none "$out/$name/disk"
  ip netns add $name; ip link add name $name type veth peer name eth0 netns $name; ip link set dev $name master hub up
  ip -n $name address add $address/24 dev eth0; ip -n $name link set eth0 up; ip -n $name link set lo up
done

declare -A running
boot() {
  for name; do
    AUDIT_OUT=$out/$name AUDIT_DISK=$out/$name/disk ip netns exec $name unshare --uts --pid --fork --kill-child --mount-proc \
      sh -c "hostname $name; python -m second_audit.$([ $name = alone ] && echo alone || echo machine); sleep 1d" &
    running[$name]=$!
  done
}
power() {
  sleep $((AUDIT_START + $1 - $(date +%s))); shift
  for name; do kill -KILL "${running[$name]}"; done
  sleep 7; boot "$@"
}

ip netns exec store weed mini -dir="$out/store/disk" -ip=127.0.0.1 -ip.bind=0.0.0.0 -master.telemetry=false -webdav=false \
  -admin.ui=false -s3.port.iceberg=0 -s3.port.lance=0 -bucket=runs -volume.max=100 -s3.port=8333 >"$out/weed.log" 2>&1 &
boot $AUDIT_HOSTS $AUDIT_ETCD store stranger alone
for second in 60 130 200; do power $second alone; done
sleep $((AUDIT_START + 388 - $(date +%s)))
tc qdisc add dev store root tbf rate 5mbit burst 32k latency 200ms; sleep 25; tc qdisc del dev store root
power 542 h4 h5; power 575 $AUDIT_HOSTS $AUDIT_ETCD
until grep -q '"kind": "done"' "$out/store/tape.jsonl"; do sleep 1; done
