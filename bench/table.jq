# Turns the results of compare.sh into a Markdown table. The positional arguments name the
# systems. A cell is "median (minimum to maximum)", and a ratio divides by the first system's median.

def get_median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;
def format_number: if . >= 100 then round else (. * 100 | round) / 100 end | tostring;
def format_cell: "\(get_median | format_number) (\(min | format_number) to \(max | format_number))";
def format_row: "| " + join(" | ") + " |";

def get_measures: {
  "write p50, µs": .write.p50_us,
  "write p99, µs": .write.p99_us,
  "write p99.9, µs": .write.p999_us,
  "write + flush p99, µs": .write_flush.p99_us,
  "quiet write p99, µs": .quiet_write.p99_us,
  "read p99, µs": .read.p99_us,
  "writes/s": .writes_per_second,
  "written MB/s": (.write_bytes_per_second / 1e6),
  "cores, both nodes": ([.servers[].cores] | add),
  "generator lag p99, µs": .generator_lag.p99_us
};

$ARGS.positional as $systems
| (["Profile", "Storage", "Measure"] + $systems + [$systems[1:][] | "\(.) / \($systems[0])"]) as $header
| ($header | format_row), ($header | map("---") | format_row),
  ( group_by([.storage, .workload.profile])[] as $runs
  | ($runs[0] | get_measures | keys_unsorted[]) as $measure
  | [$systems[] as $system | [$runs[] | select(.system == $system) | get_measures[$measure]]] as $values
  | ($values[0] | get_median) as $baseline
  | select($baseline > 0)
  | [$runs[0].workload.profile, $runs[0].storage, $measure]
    + ($values | map(format_cell)) + ($values[1:] | map(get_median / $baseline | format_number))
  | format_row
  )
