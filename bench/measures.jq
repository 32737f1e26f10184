# Converts the results of the load generators to the measures that bench/README.md lists.

# The input of convert_cores holds the cores of each node, and then those of the kernel's threads.
def convert_cores:
  .[:-1] as $nodes
  | if $nodes == [] then {}
    else {primary: $nodes[0], secondary: $nodes[1], kernel: .[-1], cores: ($nodes | add), total_cores: add, node_cores: ($nodes | max)} end;
def convert_ticks($before; $after; $seconds): [$before, $after] | transpose | map((.[1] - .[0]) / 100 / $seconds) | convert_cores;
def drop_missing: with_entries(select(.value != null));

def convert_guest_result:
  def get_p99: if .count > 0 then .p99_us else null end;
  (if .write.count > 0 then .write else .read end) as $latency
  | (if .write.count > 0 then .writes_per_second else .reads_per_second end) as $iops
  | ([.servers[].cores, .kernel_cores] | convert_cores) as $cores
  | $cores + {
    p50: $latency.p50_us, p99: $latency.p99_us, p999: $latency.p999_us, $iops,
    flush: (.write_flush | get_p99), read: (.read | get_p99), lag: (.generator_lag | get_p99), steal: .steal_cores,
    quiet: ((.quiet_write | get_p99) // $latency.p99_us),
    # Arrivals that wait for long show that the system did not hold the offered rate.
    is_overloaded: (.generator_lag.count > 0 and $latency.p50_us > 50000),
    iops_per_core: (if $cores.cores > 0 then $iops / $cores.total_cores else null end),
    mb_per_second: ((.write_bytes_per_second + .read_bytes_per_second) / 1e6),
    amplification: (if .write_bytes_per_second > 0 then (.servers[0].device_write_bytes_per_second // 0) / .write_bytes_per_second else null end),
    memory_mib: ([.servers[].private_rss_bytes / 1048576] | max), least_writes: .least_guest_writes
  } | drop_missing;

def convert_verify_samples:
  if . == null then {} else {verify_mb_per_second: ((.[1].bytes - .[0].bytes) / (.[1].seconds - .[0].seconds) / 1e6)} end;

# convert_failure_result names the segments of a run with one failure. Ratios are those of a p99 to the normal one.
def convert_failure_result($phase_names):
  ([$phase_names, .segments] | transpose | map({name: .[0], seconds: .[1].seconds} + .[1].write)) as $phases
  | {
    stall_ms: .longest_stall_ms, steal: .steal_cores,
    phases: ($phases | map({name, seconds, p99: .p99_us, p999: .p999_us}))
  } + ($phases[2:] | map({"\(.name)_ratio": (.p99_us / $phases[0].p99_us)}) | add);

def get_quantile($share): sort | .[length * $share | floor];

# After the first segment, each four are a phase with the load, a transition, a phase without it, and a transition.
# A ratio is the median over those pairs, and its error the standard error that their quartiles imply.
def convert_alternating_result:
  [.segments[1:] | range(0; length; 4) as $index | [.[$index, $index + 2].write]] as $pairs
  | ($pairs | map(.[0].p99_us / .[1].p99_us)) as $ratios
  | { p50: ($pairs | map(.[0].p50_us) | get_quantile(0.5)), p99: ($pairs | map(.[0].p99_us) | get_quantile(0.5)),
      p50_ratio: ($pairs | map(.[0].p50_us / .[1].p50_us) | get_quantile(0.5)), p99_ratio: ($ratios | get_quantile(0.5)),
      p99_ratio_error: ($ratios | 0.93 * (get_quantile(0.75) - get_quantile(0.25)) / (length | sqrt)), steal: .steal_cores };

def convert_fio_result:
  .jobs[0] | if .write.total_ios > 0 then .write else .read end
  | (.lat_ns.percentile | map_values(. / 1000)) as $percentiles
  | { p50: $percentiles["50.000000"], p99: $percentiles["99.000000"], p999: $percentiles["99.900000"],
      iops, mb_per_second: (.bw_bytes / 1e6) };
