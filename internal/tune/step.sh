cd ../candidate || exit
echo >> /tmp/step
m() { env SECONDS=$2 bench/measure.sh $1 guest "${@:3}" 2>/tmp/err | jq -c "[\"$1\",.p50,.p99,.p999,.quiet,.flush,((.primary,.secondary,.kernel,.steal)*1000|round)]" || tail -3 /tmp/err; }
r=internal/tune/run.sh
. internal/tune/steps.sh
