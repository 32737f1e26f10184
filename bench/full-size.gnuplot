# Plots load.tsv of full-size.sh. Usage: gnuplot -c full-size.gnuplot load.tsv >load.svg
set terminal svg size 900,1000 background 'white'
set multiplot layout 4,1
set style data lines
set key outside right top
set rmargin 24
set lmargin 12
set grid
set logscale y
set ylabel 'Latency, µs'
plot ARG1 using 'minutes':'write_p99' title 'write p99', '' using 'minutes':'read_p99' title 'read p99', \
  '' using 'minutes':'write_p50' title 'write p50'
unset logscale y
set yrange [0:*]
set ylabel 'Cores'
plot ARG1 using 'minutes':'steal_cores' title 'steal time'
set ylabel 'Anonymous memory, MiB'
plot ARG1 using 'minutes':'primary_mib' title 'primary', '' using 'minutes':'secondary_mib' title 'secondary'
set ylabel 'MB/s'
set xlabel 'Minutes'
plot ARG1 using 'minutes':'read_mb_s' title 'metadata reads', '' using 'minutes':'write_mb_s' title 'metadata writes', \
  '' using 'minutes':'verify_mb_s' title 'verify'
