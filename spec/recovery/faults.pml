/* Crashes, power loss, failed syncs, damage and restores. A node restarts at once: its downtime is a period without steps. */

/* A write that was executing when its process ended is absent, complete or torn. */
inline interrupt_write(n, p) {
  if
  :: can_apply(n, p) -> write_image(n, block_at(p), sum_at[p])
  :: can_apply(n, p) -> write_image(n, block_at(p), TORN_WRITE)
  :: true
  fi
}

inline interrupt_writes(n) {
  interrupt_write(n, guest_position[0]); interrupt_write(n, guest_position[1]); interrupt_write(n, repair_position)
}

#define keep_cached(n, b, content) :: node[n].cached[b] & BIT(content) -> node[n].image[b] = content

#define is_valid_mixture(n, b) (!((BIT(node[n].media[b]) | node[n].cached[b] | BIT(TORN_WRITE)) & ~(valid[b] | valid_before_read[b])))

/* Each block keeps any version since the last sync, or a mixture of them. */
inline lose_cached_block(n, b) {
  if
  :: node[n].cached[b] -> node[n].image[b] = node[n].media[b]
  :: node[n].cached[b] -> node[n].image[b] = (is_valid_mixture(n, b) -> TORN_WRITE : TORN_CACHE)
  keep_cached(n, b, 1) keep_cached(n, b, 2) keep_cached(n, b, 3)
  :: true
  fi;
  observe_cache_loss(n, b)
}

inline lose_cache(n) {
  lose_cached_block(n, 0);
#if BLOCK_COUNT == 2
  lose_cached_block(n, 1);
#endif
  write_back(n)
}

/* Ends the connection, or the process of a sole node. Unfinished requests are abandoned, and executing one again is a new write.
 * The peer's writes in flight have either ended before this step or never start. */
inline count_fault(n) {
  fault_count++;
  if
  :: is_listed(n) || is_connected_mode ->
     abandon_writes(0); abandon_writes(1);
     guest_position[0] = 0; guest_position[1] = 0; repair_position = 0; repair_target = 0; end_flush();
     node[0].compared = 0; node[1].compared = 0; node[0].covered = 0; node[1].covered = 0;
     uncompared = 0; mode = DISCONNECTED
  :: else
  fi;
  for (i : 0 .. 1) { if :: !can_fail -> commit_log(i) :: else fi };
  skip
}

/* The media must hold each completed write whose sync has no recorded result, or a later write. */
hidden byte has_mismatch;
inline check_unconfirmed_sync(n) {
  has_mismatch = 0;
  for (i : 0 .. LAST_BLOCK) {
    find_newest(log[n].completed & positions_of[i] & ~checksums_only);
    select_positions(node[n].image[i]);
#ifdef NO_CHECK_UNDER_LATER_WRITE
    selected = (log[n].unacknowledged & positions_of[i] & ~up_to(newest) -> -1 : selected);
#endif
    has_mismatch = has_mismatch || newest && !(selected & (BIT(newest) | log[n].unacknowledged & positions_of[i] & ~up_to(newest)))
  };
  if :: has_mismatch -> log_failed_sync(n); node[n].is_up_to_date = 0; observe_unconfirmed_sync(n) :: else fi
}

inline start_image_check(n) {
#if defined(RESTORE) && !defined(NO_UNCHECKED_IMAGE)
  node[n].unchecked = ALL_BLOCKS;
#endif
  skip
}

inline restart_process(n, was_syncing) {
  count_fault(n); start_image_check(n);
#ifndef NO_SYNC_START_MARK
  if :: was_syncing -> check_unconfirmed_sync(n) :: else fi;
#endif
  sync_image(n); commit_log(n)
}

inline fail_sync(n) {
  node[n].is_up_to_date = node[n].is_up_to_date && n == primary && requires_sync;
#ifndef NO_FAILED_SYNC_MARK
  log_failed_sync(n);
#endif
  count_fault(n)
}

#define open_writes(l) (log[l].in_flight | log[l].completed | versions(l) & ~log[l].applied)

inline reboot(n) {
  observe_lost_results(n, blocks_of(open_writes(DURABLE + n) & ~(log[n].in_flight | versions(n))));
  copy_log(n, DURABLE + n); log_reboot(n);
#ifndef NO_PEER_AFTER_REBOOT
  node[n].is_up_to_date = 0;
#endif
  count_fault(n); start_image_check(n); commit_log(n); observe_reboot(n)
}

inline damage_block(n, b, content) {
  damaged_blocks = BIT(b); damaged_content = node[n].image[b];
  node[n].image[b] = content; node[n].media[b] = content; node[n].cached[b] = 0
}

/* While the node was down, block 0 of its image may have been put back to its first content. */
inline restore_image(n) {
#ifdef RESTORE
  if :: d_step { !damaged_blocks && node[n].image[0] -> damage_block(n, 0, 0) } :: true fi;
#endif
  skip
}
