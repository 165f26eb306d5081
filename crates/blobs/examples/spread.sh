#!/bin/sh
# Runs the spread example in a network namespace of its own, with a cap on what each machine sends. Needs root.
# Usage: spread.sh PATH/TO/spread MACHINES BYTES MBIT_PER_SECOND
exec unshare --net sh -eus "$@" <<'INSIDE'
ip link set lo up
tc qdisc add dev lo root handle 1: htb
for machine in $(seq 0 "$2"); do
    class=1:$((machine + 1))
    tc class add dev lo parent 1: classid $class htb rate "$4"mbit burst 128k cburst 128k quantum 65536
    tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport $((20000 + machine)) 0xffff flowid $class
done
"$1" "$2" "$3"
INSIDE
