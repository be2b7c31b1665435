#!/bin/bash
# Trains on every node of a Slurm job. The script's arguments are passed to `unbroken join`:
#
#     sbatch --nodes 8 deploy/slurm.sh job.py --dir /shared/run --workers 4 --stages 2
#
# A killed task is restarted on its own. On preemption or at the time limit, the run checkpoints and the job is requeued.
#
#SBATCH --job-name=unbroken
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=TERM@120

previous=
for word in "$@"; do
    [[ $previous == --dir ]] && directory=$word
    [[ $word == --dir=* ]] && directory=${word#--dir=}
    previous=$word
done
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

# Unless you set ETCD=A:PORT,B:PORT, etcd runs on this node. Slurm ends the job anyway if this node fails.
if [[ -z $ETCD ]]; then
    port=$((20000 + SLURM_JOB_ID % 5000 * 2)) data=$(mktemp -d)
    ETCD=$(hostname):$port
    etcd --data-dir "$data" --log-level error --auto-compaction-retention 1h \
        --listen-peer-urls "http://127.0.0.1:$((port + 1))" \
        --listen-client-urls "http://0.0.0.0:$port" --advertise-client-urls "http://$ETCD" &
    etcd=$!
    trap 'pkill -KILL --parent $etcd; kill -KILL $etcd; rm -rf "$data"' EXIT  # The etcd that pip installs is a wrapper.
fi

# One job step per node, since Slurm cannot restart a single task of a job step.
keep_host() {
    while true; do
        srun --nodes 1 --ntasks 1 --nodelist "$1" --whole --export ALL unbroken join "${@:2}" --etcd "$ETCD"
        status=$?
        case $status in
            0 | 1 | 2) return $status ;;
            138 | 140 | 143) return 143 ;;  # Stopped by SIGUSR1, SIGUSR2 or SIGTERM.
        esac
        sleep 1
    done
}

hosts=()
for node in $(scontrol show hostnames); do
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
