/* A read, a step of a merge or a verification of one block: replication.Reconcile. */

inline start_repair(n, b, is_checksum_only) {
  add_position(b, decided_sum); repairs = repairs | BIT(last_position);
  checksums_only = checksums_only | (is_checksum_only -> BIT(last_position) : 0);
  rejections = rejections | (action == REJECT -> BIT(last_position) : 0);
  log_first = log_first | (n == primary && (is_alone || requires_sync && !is_checksum_only) -> BIT(last_position) : 0);
  record_write(n, last_position)
}

#define is_rejected(n, b) ((log[n].rejected & ~blocks_of(log[n].completed) & BIT(b)) != 0)

inline set_checksum(n, b) {
  if
  :: is_present(n) && decided_sum != UNKNOWN &&
       (stored[n] != decided_sum || is_rejected(n, b) != (action == REJECT)) ->
     start_repair(n, b, true); complete_write(n, last_position);
     if :: n == primary && requires_sync || action == REJECT -> commit_log(n); sync_image(n) :: else fi
  :: else
  fi
}

inline mark_compared(b) {
  if
  :: (uncompared & BIT(b)) && is_alone ->
     log[primary].unresolved = log[primary].unresolved & ~BIT(b); log[primary].dirty = log[primary].dirty | BIT(b);
     remove_versions(primary, positions_of[b])
  :: ((uncompared | log[0].marked | log[1].marked) & BIT(b)) && !is_alone ->
     node[0].compared = node[0].compared | BIT(b); node[1].compared = node[1].compared | BIT(b);
#ifdef NO_CHECKPOINT_BEFORE_FORGETTING
     forget_compared_blocks(0, BIT(b)); forget_compared_blocks(1, BIT(b))
#endif
  :: else
  fi;
  uncompared = uncompared & ~BIT(b);
  node[primary].unchecked = node[primary].unchecked & ~BIT(b);
  node[secondary].unchecked = node[secondary].unchecked & ~(is_alone -> 0 : BIT(b))
}

inline reconcile(b) {
  decide(b);
  if :: action == OVERWRITE -> check_overwrite(b) :: else fi;
  if :: action >= REJECT -> check_failed_read(b) :: else -> check_served_content(b) fi;
  if
  :: action == NO_VERDICT
  :: action == OVERWRITE ->
#ifdef NO_TARGET_BEFORE_SOURCE
     set_checksum(source, b);
#endif
     repair_target = 1 - source; start_repair(repair_target, b, false); repair_position = last_position;
     /* The accepted cases have no valid content to hold on to. */
     valid[b] = valid[b] | BIT(decided_sum); valid_flushed[b] = valid_flushed[b] | BIT(decided_sum)
  :: action == KEEP -> set_checksum(0, b); set_checksum(1, b); observe_read(b, decided_sum); mark_compared(b)
  :: else -> set_checksum(0, b); set_checksum(1, b); mark_compared(b)
  fi
}

/* A repair outside a merge is synced at once, as is every write of a primary that requires it. */
inline apply_repair(n) {
  complete_write(n, repair_position);
  if :: !(uncompared & BIT(block_at(repair_position))) || (log_first & BIT(repair_position)) -> commit_log(n); sync_image(n) :: else fi
}

/* The source's table takes the checksum only now, so that no version becomes required while it has one copy. */
inline finish_repair(b) {
  source = 1 - repair_target; action = OVERWRITE; decided_sum = sum_at[repair_position];
  collect_evidence(source, b); set_checksum(source, b);
  observe_read(b, decided_sum); mark_compared(b); repair_position = 0; repair_target = 0
}
