#!/bin/bash
# Trains on every node of a Slurm job. The script's arguments are passed to `unbroken join`:
#
#     sbatch --nodes 8 deploy/slurm.sh job.py --dir /shared/run --workers 4 --stages 2
#
# A task that ends alone is restarted. On preemption or at the time limit, the run checkpoints and the job is requeued.
#
#SBATCH --job-name=unbroken
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=TERM@120

previous= stop_timeout=60
for word in "$@"; do
    [[ $previous == --dir ]] && directory=$word
    [[ $word == --dir=* ]] && directory=${word#--dir=}
    [[ $previous == --stop-timeout ]] && stop_timeout=$word
    [[ $word == --stop-timeout=* ]] && stop_timeout=${word#--stop-timeout=}
    previous=$word
done
stop_timeout=$(awk -v t="$stop_timeout" 'BEGIN { printf "%.0f", t * (t ~ /m$/ ? 60 : t ~ /h$/ ? 3600 : 1) + 0.5 }')
[[ $directory ]] || { echo "slurm.sh: give --dir DIR, where the run is kept." >&2; exit 2; }

# A job that is requeued or submitted again must have the same token, so it is kept in a file that only you can read.
if [[ -z $UNBROKEN_TOKEN ]]; then
    file=${XDG_STATE_HOME:-$HOME/.local/state}/unbroken/slurm-token
    if [[ ! -s $file ]] && mkdir -p "${file%/*}" && draft=$(mktemp "$file.XXXXXX"); then
        openssl rand -hex 32 >"$draft" && ln "$draft" "$file" 2>/dev/null
        rm "$draft"
    fi
    UNBROKEN_TOKEN=$(cat "$file" || openssl rand -hex 32)
fi
export UNBROKEN_TOKEN

nodes=($(scontrol show hostnames))
scratch=$(mktemp -d) && mkdir "$scratch/ended" || exit 1
trap '[[ $etcd ]] && kill -KILL -- "-$etcd"; rm -rf "$scratch"' EXIT

# Only the holders of the token can use this etcd. It has no peers, so their socket is a file in the private folder.
keep_etcd() {
    cd "$scratch" && python3 -m unbroken.comm.token_certificate || return
    peers=unix://127.0.0.1:0
    while true; do
        etcd --data-dir etcd --log-level error --auto-compaction-retention 1h \
            --listen-peer-urls $peers --initial-advertise-peer-urls $peers --initial-cluster default=$peers \
            --client-cert-auth --cert-file certificate.pem --key-file key.pem --trusted-ca-file certificate.pem \
            --listen-client-urls "https://0.0.0.0:$2" --advertise-client-urls "https://$1:$2"
        rm -rf etcd
        sleep 1
    done
}

# Unless you set ETCD=A:PORT,B:PORT, etcd runs on this node. Slurm ends the job anyway if this node fails.
etcd=
if [[ -z $ETCD ]]; then
    name=$(hostname) port=$((20000 + SLURM_JOB_ID % 10000))
    ((${#nodes[@]} > 1)) || name=localhost
    ETCD=token://$name:$port
    export UNBROKEN_CLUSTER=${UNBROKEN_CLUSTER:-slurm}  # So a later job, with a new etcd, still refuses an old copy.
    set -m  # Gives it a process group.
    keep_etcd "$name" $port &
    etcd=$!
    set +m
fi

others_go_on() {
    [[ $(unbroken status "$directory" --json 2>/dev/null) =~ ^\{\"state\":\"(training|paused)\".*\"leaving\":0[,}] ]]
}

# A stop of the whole job ends every task within --stop-timeout, and so does bad input.
# The status can show sooner that the others stay, once it has had 15 s to hear of a stop.
all_end_soon() {
    for second in $(seq "$stop_timeout"); do
        ((second == 15)) && others_go_on && break
        all_have_ended && break
        sleep 1
    done
    all_have_ended
}

all_have_ended() {
    ended=("$scratch"/ended/*)
    ((${#ended[@]} == ${#nodes[@]}))
}

# Runs on each node, and adds the node's place to the command.
# With the topology plugin, Slurm gives a node's address as its switches followed by its name.
placed='switches=${SLURM_TOPOLOGY_ADDR%"$SLURMD_NODENAME"}; switches=${switches%.}
exec "$1" "$2" --machine "$SLURMD_NODENAME" --rack "${switches##*.}" --site "$SLURM_CLUSTER_NAME" "${@:3}"'

# One job step per node, since Slurm cannot restart a single task of a job step.
keep_host() {
    while true; do
        srun --nodes 1 --ntasks 1 --nodelist "$1" --whole --export ALL bash -c "$placed" bash unbroken join "${@:2}" --etcd "$ETCD"
        status=$?
        touch "$scratch/ended/$1"
        case $status in
            0 | 1) return $status ;;
            2) all_end_soon && return 2 ;;  # Otherwise etcd or the store may only have been late.
            138 | 140 | 143) all_end_soon && return 143 ;;  # Stopped by SIGUSR1, SIGUSR2 or SIGTERM.
        esac
        rm "$scratch/ended/$1"
        sleep 1
    done
}

hosts=()
for node in "${nodes[@]}"; do
    keep_host "$node" "$@" &
    hosts+=($!)
done
for host in "${hosts[@]}"; do
    wait "$host"
    statuses+=" $? "
done

# `srun` also exits with 0 when its node fails, so only the store can say that the run has finished.
[[ $statuses == *" 0 "* && $(unbroken status "$directory" --json) == '{"state":"finished"'* ]] && exit 0
# `scancel` ends this script too, so a cancelled job never reaches this line.
[[ $statuses == *" 143 "* ]] && scontrol requeue "$SLURM_JOB_ID"
exit 1
