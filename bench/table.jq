# Summarizes the results of compare.sh. The positional arguments name the rows, and the lines of $system_names the systems.

def get_median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;
def round_to($scale): (. * $scale | round) / $scale;
def format_number:
  if . >= 10000 then "\(. / 1000 | round_to(if . < 100 then 10 else 1 end))k"
  else round_to(if . >= 100 then 1 elif . >= 10 then 10 elif . >= 0.1 then 100 else 10000 end) | tostring end;
def format_median: if . == [] then "-" else get_median | format_number end;
def format_range: format_median + if length > 1 then "(\(min | format_number)-\(max | format_number))" else "" end;
def list_values($measure): map(.[$measure] | values);
def select_runs($row; $system): map(select(.row == $row and .system == $system));
def count_invalid: map(select(.has_failed or .is_overloaded)) | length;

def format_ratios($reference_runs):
  . as $runs
  | [ ("p99", "p999", "flush", "cores", "total_cores") as $measure
    | [$runs, $reference_runs | list_values($measure)]
    | if any(. == []) then "-" else (.[0] | get_median) / (.[1] | get_median) | round_to(100) | tostring | ltrimstr("0") end ]
  | select(any(. != "-")) | "x" + join("/");

def format_phases:
  map(.phases | values) | transpose
  | map("\(.[0].name) \(list_values("seconds") | get_median | round_to(10))s \([list_values("p99", "p999") | format_median] | join("/"))")
  | join(", ");

def format_measures($qemu_runs): [
    .[0].system,
    if any(has("phases")) then format_phases + ", stall \(list_values("stall_ms") | format_range)ms"
    else
      (list_values("p50") | format_median), (list_values("p99", "p999", "flush") | format_range), (list_values("iops") | format_median),
      ([list_values("primary", "secondary", "kernel") | select(. != []) | get_median | round_to(100) | tostring] | join("+") | select(. != "")),
      (list_values("verify_mb_per_second") | select(. != []) | "v\(get_median | round)"),
      (select(.[0].system != "qemu") | format_ratios($qemu_runs))
    end,
    (map(select(.steal > 0.1)) | length | select(. > 0) as $count | "noisy:\($count)"),
    (count_invalid | select(. > 0) as $count | "INVALID:\($count)")
  ] | " " + join(" ");

# check_target(RESULTS; RUNS) turns one alternative into its text, and whether it is met (null without a limit or a result).
def check_target($results; $runs):
  capture("^(?<measure>\\w+)((?<operator>[<>]=)(?<limit>[0-9.]+)(\\*(?<reference>.+))?)?$") as {$measure, $operator, $limit, $reference}
  | ($runs | list_values($measure)) as $values
  | ($results | select_runs($runs[0].row; $reference) + select_runs($reference; $runs[0].system) | list_values($measure)) as $references
  | def is_within_limit: ($runs | count_invalid) == 0 and if $operator == "<=" then . <= ($limit | tonumber) else . >= ($limit | tonumber) end;
    if $values == [] or $operator == null or ($reference != null and $references == []) then
      {text: "\($measure) \($values | format_range)"}
    elif $reference == null then
      {text: "\($measure) \($values | format_range)\($operator)\($limit)", is_met: ($values | get_median | is_within_limit)}
    else
      ($values | get_median) / ($references | get_median)
      | {text: "\($measure) \(round_to(100))\($operator)\($limit)x\(if $reference == "qemu" then "" else " " + $reference end)", is_met: is_within_limit}
    end;

def format_target($results; $runs):
  split(",") | map(check_target($results; $runs)) | (map(select(.is_met != null)) | if . == [] then null else . end) as $checked
  | if $checked == null then .[0].text else ($checked | map(.text) | join(" or ")) + if $checked | any(.is_met) then " ok" else " MISS" end end;

. as $results
| ($system_names | split("\n")) as $systems
| "p50 p99 p99.9 write+flush (us), IOPS, cores a+b+kernel, verify MB/s, x qemu: p99/p99.9/flush/cores/with kernel. Phases: p99/p99.9",
  ( $ARGS.positional[] as $row
  | [$systems[] as $system | select_runs($row; $system) | select(. != [])] | select(. != [])
  | "\($row), \(map(length) | min) runs",
    (.[] | format_measures($results | select_runs($row; "qemu"))),
    ( .[-1] as $runs | select($runs[0].system | IN("qemu", "raw") | not)
    | "  " + ($runs[0].targets | split(" ") | map(format_target($results; $runs)) | join("; "))))
