# Summarizes results of twindisk-guest: jq --slurp --from-file summarize-guests.jq RESULT...
def get_spread: sort | {minimum: first, median: .[length / 2 | floor], maximum: last};

group_by([.restarts > 0, .writes_per_second > 1000])[] | {
  pair_count: length,
  failed_over: (first.restarts > 0),
  errors: map(.errors) | add,
  mismatches: map(.mismatches) | add,
  reconnects: map(.reconnects) | add,
  writes_per_second: map(.writes_per_second | round) | get_spread,
  write_p50_us: map(.write.p50_us | round) | get_spread,
  write_p99_us: map(.write.p99_us | round) | get_spread,
  longest_stall_ms: map(.longest_stall_ms | round) | get_spread
}
