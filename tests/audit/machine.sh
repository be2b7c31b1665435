#!/bin/bash
# What the audit does on one machine. Set RECORD (a folder), NAME (this machine), DIR (the store), PYTHON, and for
# `join` ETCD, UNBROKEN_TOKEN and AWS_*. Further arguments go to unbroken. Any other verb is one of record.py's.
here=$(dirname "$(realpath "$0")")
record() { "$PYTHON" "$here/record.py" "$RECORD" "$NAME" "$@"; }
unbroken=("$PYTHON" -m unbroken)
train=("$here/job.py" --dir "$DIR" --arithmetic portable --json)
mkdir -p "$RECORD"
verb=$1
shift
case $verb in
join)
    record host "${unbroken[@]}" join "${train[@]}" --etcd "$ETCD" --workers 1 --stages 4 --max-stages 4 \
        --deadline 5 --save-every 10 "$@" >>"$RECORD/$NAME.log" 2>&1 &
    ;;
run) record host "${unbroken[@]}" run "${train[@]}" --workers 2 --stages 2 --save-every 2 "$@" >>"$RECORD/$NAME.log" 2>&1 & ;;
reference) record host "${unbroken[@]}" reference "${train[@]}" "$@" >>"$RECORD/$NAME.log" 2>&1 & ;;
observe)
    record watch "$DIR" >>"$RECORD/$NAME.log" 2>&1 &
    until "${unbroken[@]}" dashboard "$DIR" --dashboard 8080; do sleep 3; done >>"$RECORD/$NAME.log" 2>&1 &
    while sleep 3; do record ask curl -sm 10 localhost:8080/metrics; done >>"$RECORD/$NAME.log" 2>&1 &
    while sleep 5; do record ask "${unbroken[@]}" status "$DIR" --json; done >>"$RECORD/$NAME.log" 2>&1 &
    ;;
replay) record ask "${unbroken[@]}" replay "$DIR" --job "$here/job.py" "$@" ;;
collect)
    export=$(mktemp -d)/export
    record ask "${unbroken[@]}" status "$DIR" --json
    record ask "${unbroken[@]}" history "$DIR" --examples
    record ask "${unbroken[@]}" verify "$DIR"
    record ask "${unbroken[@]}" export "$DIR" "$export"
    record tensors "$export"
    record files "$DIR"
    ;;
*) record "$verb" "$@" ;;
esac
