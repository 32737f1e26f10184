/* The per-block decision, for a merge and for a node that begins to serve alone. */

hidden byte authorities, required_writes, candidates, good_nodes, uncertain_nodes, source, is_reported;
hidden byte decided_source[2], decided_checksum[2];

#define is_authority(n) (authorities & BIT(n))
#define authority_union(field) ((is_authority(0) -> node[0].tail.field : 0) | (is_authority(1) -> node[1].tail.field : 0))

#ifdef NO_FAILED_SYNC_MARK
#define failed_sync(n) false
#else
#define failed_sync(n) node[n].has_failed_sync
#endif
#ifdef NO_SYNC_START_MARK
#define unconfirmed_sync(n) false
#else
#define unconfirmed_sync(n) node[n].has_unconfirmed_sync
#endif
/* The image may lack writes that the log marks as done. */
#define may_have_lost_cache(n) (node[n].has_lost_tail || failed_sync(n) || unconfirmed_sync(n))
#define has_kept_cache(n) (is_authority(n) && !may_have_lost_cache(n))

#ifdef NO_CACHE_LOSS_FALLBACK
#define applied_writes(n) (is_authority(n) -> node[n].tail.done : 0)
#else
#define applied_writes(n) (has_kept_cache(n) -> node[n].tail.done : 0)
#endif
#if defined(NO_COMPLETION_CHECK)
#define completed_writes(n) 255
#elif defined(NO_LOST_TAIL_MARK)
#define completed_writes(n) (is_authority(n) -> node[n].tail.done : 255)
#else
#define completed_writes(n) (is_authority(n) && !node[n].has_lost_tail -> node[n].tail.done : 255)
#endif

/* An unlogged write is possible only if no tail survived. */
#define has_unlogged_writes (authorities == BOTH && node[0].has_lost_tail && node[1].has_lost_tail)
#define is_unresolved(n) (has_unlogged_writes && node[n].has_intent)

/* An interrupted write does not make a block readable that had no good copy before it. */
#ifdef NO_FAILED_BLOCK_MEMORY
#define was_unreadable(b) false
#else
#define was_unreadable(b) ((failed_blocks & BIT(b)) && !required_writes)
#endif

/* Whether a write explains content on node n that matches no checksum. */
#ifdef NO_KEPT_CACHE_PREFERENCE
#define is_outranked(n) false
#else
#define is_outranked(n) has_kept_cache(1 - n)
#endif
#define holds_recorded_version(n, b) (node[n].image[b] == table[b] || (authority_union(recorded) & BIT(node[n].image[b])))
#define is_uncertain(n, b) (is_authority(n) && !was_unreadable(b) && !holds_recorded_version(n, b) && (may_have_lost_cache(n) -> \
  !is_outranked(n) && ((open_records(n) & writes_to(b)) || is_unresolved(n)) : (unfinished_records(n) & writes_to(b))))

/* The table is older than every record. */
#define get_rank(n, b) (authority_union(recorded) & BIT(node[n].image[b]) -> node[n].image[b] : 0)
#define get_highest_rank(n) (get_rank(n, 0) > get_rank(n, 1) -> get_rank(n, 0) : get_rank(n, 1))

#define NO_SOURCE 2
/* Sets source, and required_writes and is_reported, for block b. */
inline decide_block(b, readable_nodes) {
  required_writes = writes_to(b) & (authority_union(checkpointed) |
    (applied_writes(0) | applied_writes(1)) & completed_writes(0) & completed_writes(1));
  candidates = authority_union(recorded) & writes_to(b) & ~(BIT(newest(required_writes)) - 1) |
    (required_writes -> 0 : BIT(table[b]));
  good_nodes = ((readable_nodes & 1) && (candidates & BIT(node[0].image[b])) -> 1 : 0) |
    ((readable_nodes & 2) && (candidates & BIT(node[1].image[b])) -> 2 : 0);
  uncertain_nodes = (is_uncertain(0, b) -> 1 : 0) | (is_uncertain(1, b) -> 2 : 0);
  if
  :: good_nodes == BOTH ->
#ifdef NO_LATER_RECORD_WINS
     source = primary
#else
     source = get_rank(1, b) > get_rank(0, b)
#endif
  :: good_nodes == 1 || good_nodes == 2 -> source = good_nodes - 1
  :: !good_nodes && uncertain_nodes == BOTH ->
     source = (get_highest_rank(0) == get_highest_rank(1) -> primary : get_highest_rank(1) > get_highest_rank(0))
  :: !good_nodes && (uncertain_nodes == 1 || uncertain_nodes == 2) -> source = uncertain_nodes - 1
  :: else -> source = NO_SOURCE
  fi;
  is_reported = (good_nodes | ~readable_nodes & BOTH) != BOTH;
  if
  :: source == NO_SOURCE -> check_failed_block(b, readable_nodes)
  :: else -> check_served_block(b, node[source].image[b], is_reported)
  fi;
  decided_source[b] = source;
  decided_checksum[b] = (source != NO_SOURCE -> node[source].image[b] : (required_writes -> newest(required_writes) : table[b]))
}

inline store_decision(b) {
  table[b] = decided_checksum[b];
  failed_blocks = failed_blocks & ~BIT(b) | (decided_source[b] == NO_SOURCE -> BIT(b) : 0)
}

inline repair_block(b) {
  if :: decided_source[b] != NO_SOURCE -> node[0].image[b] = table[b]; node[1].image[b] = table[b] :: else fi
}

#ifdef NO_INTENT
#define is_in_intent_region false
#else
#define is_in_intent_region (has_unlogged_writes && (node[0].has_intent || node[1].has_intent))
#endif
#define is_compared(b) ((dirty_blocks & BIT(b)) || (authority_union(recorded) & writes_to(b)) || is_in_intent_region)
#define is_difference_found(b) (node[0].image[b] == node[1].image[b] || is_compared(b) || is_damaged(b))

/* Blocks outside the merge set are decided too, as a read or verify would do. */
inline merge() {
#ifdef NO_AUTHORITIES
  authorities = BOTH;
#else
  authorities = listed;
#endif
  check(5, copies_are_identical, is_difference_found(0) && is_difference_found(1));
  decide_block(0, BOTH); decide_block(1, BOTH);
  store_decision(0); store_decision(1);
  repair_block(0); repair_block(1);
  observe_recovery();
  sync_image(0); sync_image(1); clear_log(0); clear_log(1);
  abandon_requests();
  dirty_blocks = 0; listed = BOTH; mode = MIRRORING
}

/* The primary logs the actual content of its in-flight blocks, and syncs. */
inline adopt_content() {
  authorities = BIT(primary);
  decide_block(0, authorities); decide_block(1, authorities);
  store_decision(0); store_decision(1);
  observe_recovery();
  dirty_blocks = dirty_blocks | (node[primary].tail.recorded & writes_to(0) -> 1 : 0) | (node[primary].tail.recorded & writes_to(1) -> 2 : 0);
  sync_image(primary); clear_log(primary)
}
