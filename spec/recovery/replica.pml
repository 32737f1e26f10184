/* One node's log and disk: package replica. */

inline copy_log(to, from) {
  log[to].table[0] = log[from].table[0]; log[to].table[LAST_BLOCK] = log[from].table[LAST_BLOCK];
  log[to].in_flight = log[from].in_flight; log[to].completed = log[from].completed; log[to].synced = log[from].synced;
  log[to].applied = log[from].applied; log[to].unacknowledged = log[from].unacknowledged;
  log[to].uncertain = log[from].uncertain; log[to].marked = log[from].marked;
  log[to].dirty = log[from].dirty; log[to].unresolved = log[from].unresolved; log[to].rejected = log[from].rejected;
  log[to].checkpoint = log[from].checkpoint; log[to].has_intent = log[from].has_intent;
  log[to].is_connected = log[from].is_connected; log[to].has_lost_records = log[from].has_lost_records
}

/* After the last fault the durable logs have no effect, and keeping them constant saves states. */
hidden byte committed;
inline commit_log(n) { committed = (can_fail -> n : EMPTY_LOG); copy_log(DURABLE + n, committed) }

#define remove_versions(n, positions) remaining = ~(positions); \
  log[n].applied = log[n].applied & remaining; log[n].unacknowledged = log[n].unacknowledged & remaining; \
  log[n].uncertain = log[n].uncertain & remaining

inline record_write(n, p) {
  if
  :: n != primary || !(log_first & BIT(p)) ->
     if
     :: !log[n].has_intent && !(checksums_only & BIT(p)) ->
#ifndef NO_INTENT
        log[n].has_intent = 1;
#endif
        commit_log(n)
     :: else
     fi;
     log[n].in_flight = log[n].in_flight | BIT(p)
  :: else ->
     log[n].in_flight = log[n].in_flight | BIT(p);
     /* No checkpoint will cover an unmirrored write, or those before it. */
     log[n].dirty = log[n].dirty | (mode == STANDALONE -> blocks_of(records(n)) : 0);
     unmirrored = unmirrored | (mode == STANDALONE -> records(n) : 0);
#ifndef NO_RECORD_BEFORE_DATA
     commit_log(n)
#endif
  fi
}

inline write_image(n, b, content) {
  node[n].image[b] = content; node[n].cached[b] = node[n].cached[b] | BIT(content)
}

inline complete_write(n, p) {
  if :: !(checksums_only & BIT(p)) -> write_image(n, block_at(p), sum_at[p]) :: else fi;
  log[n].in_flight = log[n].in_flight & ~BIT(p); log[n].completed = log[n].completed | BIT(p)
}

/* Makes the completed writes the current versions of their blocks. */
inline store_sums(n) {
  for (i : 0 .. LAST_BLOCK) {
    find_newest(log[n].completed & positions_of[i]);
    if
    :: newest ->
       log[n].table[i] = sum_at[newest]; remove_versions(n, positions_of[i] & up_to(newest));
#ifndef NO_UNMARKING_BY_WRITE
       log[n].marked = log[n].marked & ~BIT(i);
#endif
       log[n].unresolved = log[n].unresolved & ~BIT(i)
    :: else
    fi
  };
  skip
}

inline write_back(n) {
  node[n].media[0] = node[n].image[0]; node[n].cached[0] = 0;
  node[n].media[LAST_BLOCK] = node[n].image[LAST_BLOCK]; node[n].cached[LAST_BLOCK] = 0
}

inline finish_sync(n) {
  store_sums(n);
  log[n].rejected = log[n].rejected & ~blocks_of(log[n].completed) | blocks_of(log[n].completed & rejections);
  log[n].synced = (log[n].synced | log[n].completed) & ~(n == primary -> unmirrored : 0); log[n].completed = 0
}

inline sync_image(n) { write_back(n); finish_sync(n) }

/* Turns records into versions of the given outcome. */
#define retain(n, positions, outcome) \
  log[n].dirty = log[n].dirty | blocks_of(positions); log[n].outcome = log[n].outcome | (positions) & ~checksums_only

inline abandon_writes(n) { retain(n, log[n].in_flight, unacknowledged); log[n].in_flight = 0 }

/* A write that changes only checksums has no data to lose. */
hidden short data_writes;
inline keep_checksum_writes(n) {
#ifndef NO_KEPT_CHECKSUM_WRITES
  data_writes = log[n].completed & ~checksums_only; log[n].completed = log[n].completed & checksums_only;
  finish_sync(n); log[n].completed = data_writes;
#endif
  skip
}

inline log_failed_sync(n) {
  keep_checksum_writes(n);
  retain(n, log[n].completed, uncertain); log[n].completed = 0
}

inline log_reboot(n) {
  keep_checksum_writes(n);
  log[n].has_lost_records = log[n].has_lost_records || log[n].is_connected;
  retain(n, log[n].completed | log[n].in_flight, uncertain);
  log[n].completed = 0; log[n].in_flight = 0;
  log[n].unresolved = log[n].unresolved | (log[n].has_intent -> ALL_BLOCKS : 0); log[n].has_intent = 0
}

inline log_connection(n) {
  sync_image(n);
  log[n].is_connected = 1; log[n].dirty = log[n].dirty | blocks_of(log[n].synced);
#ifndef NO_RETAINED_RECORDS
  for (i : 0 .. LAST_BLOCK) {
    find_newest(log[n].synced & positions_of[i]);
    log[n].applied = (newest -> log[n].applied & ~positions_of[i] | BIT(newest) : log[n].applied)
  };
#endif
  log[n].synced = 0
}

inline forget_blocks(n, blocks) {
  log[n].dirty = log[n].dirty & ~(blocks); log[n].unresolved = log[n].unresolved & ~(blocks);
  remove_versions(n, ((blocks) & 1) * positions_of[0] | ((blocks) >> 1) * positions_of[1])
}

inline forget_compared_blocks(n, blocks) { forget_blocks(n, blocks); log[n].marked = log[n].marked & ~(blocks) }

inline finish_checkpoint(n) {
  log[n].checkpoint = flush_position; log[n].synced = log[n].synced & ~up_to(flush_position);
  forget_compared_blocks(n, node[n].covered); node[n].covered = 0
}
