/* The history that no node can read, and the properties. */

byte valid[2] = 1;         /* the contents that a read may return (P4) */
byte valid_flushed[2] = 1; /* the same, once every listed node has lost its cache (P1) */
byte lost_caches[2];       /* the nodes that lost their cache since the block's last acknowledgement */
byte acknowledged;
byte barrier_writes;       /* the writes before the latest flush (P6) */
byte later_writes;         /* the writes after it */
bit has_damage, damaged_block;
byte damaged_content;      /* what the damage destroyed */

#define is_valid(b, content) (valid[b] & BIT(content))
#define is_damaged(b) (has_damage && damaged_block == (b))
#define has_unflushed_write(b) (valid_flushed[b] & (valid_flushed[b] - 1))

#ifndef PROPERTY
#define PROPERTY 0
#endif
/* Spin prints the expression of a failed assertion, so each has a name. */
#define check(number, name, condition) name = (PROPERTY != 0 && PROPERTY != number) || (condition); assert(name)
hidden byte reads_are_valid, good_copy_is_served, epochs_are_ordered, flushed_writes_are_durable, copies_are_identical;

inline observe_submission(w) {
  valid[block_of(w)] = valid[block_of(w)] | BIT(w) | BIT(TORN_WRITE);
  valid_flushed[block_of(w)] = valid_flushed[block_of(w)] | BIT(w) | BIT(TORN_WRITE) | BIT(TORN_CACHE);
  later_writes = later_writes | (barrier_writes -> BIT(w) : 0)
}

inline observe_acknowledgement(w) {
  valid[block_of(w)] = BIT(w); lost_caches[block_of(w)] = 0; acknowledged = acknowledged | BIT(w)
}

inline observe_flushed_block(b, writes) {
  if
  :: writes & writes_to(b) ->
     check(4, flushed_writes_are_durable, is_damaged(b) ||
       (!is_listed(0) || node[0].media[b] >= newest(writes & writes_to(b))) &&
       (!is_listed(1) || node[1].media[b] >= newest(writes & writes_to(b))));
     valid_flushed[b] = BIT(newest(writes & writes_to(b))) | (node[primary].tail.recorded & ~writes & writes_to(b));
     valid_flushed[b] = valid_flushed[b] | (has_unflushed_write(b) -> BIT(TORN_WRITE) | BIT(TORN_CACHE) : 0)
  :: else
  fi
}

inline observe_block_cache_loss(n, b) {
  lost_caches[b] = lost_caches[b] | BIT(n);
  valid[b] = valid[b] | ((lost_caches[b] & listed) == listed -> valid_flushed[b] : 0)
}

/* A copy is identifiable if it is valid and a listed node has its checksum. */
#define known_writes ((is_listed(0) -> node[0].tail.recorded : 0) | (is_listed(1) -> node[1].tail.recorded : 0))
#define is_identifiable(n, b) (is_valid(b, node[n].image[b]) && \
  (node[n].image[b] == table[b] || (known_writes & BIT(node[n].image[b]))))
#define has_cache_fault(n) (node[n].has_lost_tail || node[n].has_failed_sync || node[n].has_unconfirmed_sync)
#define is_superseded(n, b) (!has_cache_fault(1 - n) && node[n].image[b] < newest(acknowledged & writes_to(b)))
#define holds_known_version(n, b) (is_listed(n) && is_identifiable(n, b) && !is_superseded(n, b))
#define has_listed_identifiable_copy(b) (holds_known_version(0, b) || holds_known_version(1, b))

/* The ambiguous cases of README.md. Each STRICT_ switch removes one from the oracle. */
#ifdef STRICT_UNFLUSHED_DAMAGE
#define is_unflushed_damage(b) false
#else
#define is_unflushed_damage(b) (has_unflushed_write(b) && !has_listed_identifiable_copy(b))
#endif
#ifdef STRICT_STANDALONE_DAMAGE
#define is_standalone_damage(b) false
#else
#define is_standalone_damage(b) (listed != BOTH && (open_records(primary) & writes_to(b)))
#endif
#ifdef STRICT_UNCONFIRMED_SYNC
#define is_unconfirmed_sync_damage(b, content) false
#else
#define is_unconfirmed_sync_damage(b, content) ((valid_flushed[b] & BIT(content)) && !has_listed_identifiable_copy(b) && \
  (node[0].has_unconfirmed_sync || node[1].has_unconfirmed_sync))
#endif

inline check_served_block(b, content, is_reported) {
  check(1, reads_are_valid, is_valid(b, content) || is_damaged(b) && is_reported &&
    (content == DAMAGED && is_unflushed_damage(b) || is_standalone_damage(b) || is_unconfirmed_sync_damage(b, content)))
}

/* A read may fail only if damage destroyed the last copy of a version that was, or
 * for all that the nodes can know may have been, acknowledged. */
#define is_usable(n, b) (is_identifiable(n, b) && (node[n].image[b] == damaged_content || listed == BOTH && \
  !has_cache_fault(0) && !has_cache_fault(1)))
inline check_failed_block(b, readable_nodes) {
  check(2, good_copy_is_served, is_damaged(b) && (failed_blocks & BIT(b) ||
    !((readable_nodes & 1) && is_usable(0, b)) && !((readable_nodes & 2) && is_usable(1, b))))
}

/* If block b holds a write from after the flush, the other block holds nothing older than the flush. */
#define is_ordered(b) (!(later_writes & BIT(table[b])) || is_damaged(1 - b) && is_standalone_damage(1 - b) ||\
  table[1 - b] >= newest(barrier_writes & writes_to(1 - b)))

inline observe_decided_block(b) {
  valid[b] = BIT(table[b]); valid_flushed[b] = valid[b]; lost_caches[b] = 0
}

inline observe_recovery() {
  check(3, epochs_are_ordered, is_ordered(0) && is_ordered(1));
  observe_decided_block(0); observe_decided_block(1);
  acknowledged = 0; barrier_writes = 0; later_writes = 0
}
