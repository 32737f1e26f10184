/* The history that no node can read, and the properties. */

byte valid[BLOCK_COUNT] = 1;         /* the contents that a read may return (P4) */
byte valid_flushed[BLOCK_COUNT] = 1; /* the same, once every listed node has lost its cache (P1) */
byte valid_before_read[BLOCK_COUNT]; /* what unacknowledged writes allowed until a read returned one content */
byte lost_caches[BLOCK_COUNT];       /* the nodes that lost their cache since a guest last saw the block */
byte barrier_write_count;            /* the writes before the latest flush that precedes all faults (P6) */
byte later_writes;                   /* the writes after it */
byte damaged_blocks, damaged_content;
bit has_lost_cache;
byte reopened_blocks;                /* a sole node lost the entry that a comparison has ended their interrupted write */

#define is_valid(b, content) (valid[b] & BIT(content))
#define is_damaged(b) (damaged_blocks & BIT(b))
#define has_unflushed_write(b) ((valid_flushed[b] & (valid_flushed[b] - 1)) || valid_before_read[b] || (reopened_blocks & BIT(b)))

#ifndef PROPERTY
#define PROPERTY 0
#endif
/* Spin prints the expression of a failed assertion, so each has a name. */
#define check(number, name, condition) name = (PROPERTY != 0 && PROPERTY != number) || (condition); assert(name)
hidden byte reads_are_valid, good_copy_is_served, epochs_are_ordered, flushed_writes_are_durable, copies_are_identical;

inline observe_submission(b, w) {
  valid[b] = valid[b] | BIT(w) | BIT(TORN_WRITE);
  valid_flushed[b] = valid_flushed[b] | BIT(w) | BIT(TORN_WRITE) | BIT(TORN_CACHE);
  later_writes = later_writes | (barrier_write_count && !fault_count -> BIT(w) : 0)
}

inline observe_read(b, content) {
  valid_before_read[b] = valid_before_read[b] | valid[b] & ~BIT(content);
  lost_caches[b] = (valid[b] == BIT(content) -> lost_caches[b] : 0);
  valid[b] = BIT(content); valid_flushed[b] = (is_alone -> 0 : valid_flushed[b]) | BIT(content)
}

inline observe_acknowledgement(b, content) {
  valid[b] = BIT(content); valid_before_read[b] = 0; lost_caches[b] = 0
}

#define is_durable(n, b) (!is_listed(n) || (n != primary || listed == BOTH) && mode == MERGING || is_valid(b, node[n].media[b]))
inline observe_flush(b) {
  check(4, flushed_writes_are_durable, is_damaged(b) || (uncompared & BIT(b)) || is_durable(0, b) && is_durable(1, b));
  valid_flushed[b] = valid[b] | (is_locked(b) -> BIT(TORN_CACHE) : 0); valid_before_read[b] = 0
}

/* A sole node must keep every acknowledged write. */
inline observe_exclusion() { valid_flushed[0] = valid[0]; valid_flushed[LAST_BLOCK] = valid[LAST_BLOCK] }

inline observe_cache_loss(n, b) {
  has_lost_cache = 1; lost_caches[b] = lost_caches[b] | BIT(n);
  valid[b] = valid[b] | ((lost_caches[b] & listed) == listed -> valid_flushed[b] : 0)
}

/* These read the evidence of the latest decision. */
#define holds_known_version(n, b) (is_present(n) && is_valid(b, actual(n, b)) && (is_authority(n) && knows_own[n] || knows_other[n]))
/* A node that has lost its cache cannot show that its peer's newer version was never acknowledged. */
#define may_be_stale(n, b) (may_have_lost_write(n, b) && !may_have_lost_write(1 - n, b) && actual(n, b) < stored[1 - n])
#define has_known_copy(b) (holds_known_version(0, b) && !may_be_stale(0, b) || holds_known_version(1, b) && !may_be_stale(1, b))

/* The ambiguous cases of README.md. Each STRICT_ switch removes one from the oracle. */
#ifdef STRICT_UNFLUSHED_DAMAGE
#define is_unflushed_damage(b) false
#else
#define has_only_skipped_writes(n, b) (open_versions(n) && !(open_versions(n) & ~log[n].skipped) && !has_open_repair(n) && !is_unresolved(n, b))
#define is_unflushed_damage(b) (has_unflushed_write(b) && !has_known_copy(b) && !has_only_skipped_writes(source, b) && \
  (actual(source, b) >= TORN_WRITE || (valid_flushed[b] & BIT(actual(source, b)))))
#endif
/* Damage or a tear that is found after a sync without a result looks like a loss in that sync. */
inline observe_unconfirmed_sync(n) {
#ifndef STRICT_UNCONFIRMED_SYNC
  observe_cache_loss(n, 0); observe_cache_loss(n, LAST_BLOCK);
#endif
  skip
}

/* A read settles an unacknowledged write, until the block is damaged or written again. */
inline check_served_content(b) {
  check(1, reads_are_valid, is_valid(b, actual(source, b)) ||
    (is_damaged(b) || is_valid(b, TORN_WRITE)) && (valid_before_read[b] & BIT(actual(source, b))) ||
    is_damaged(b) && is_reported && is_unflushed_damage(b))
}

/* A read may fail only if damage destroyed the last copy of a version that was, or
 * for all that the nodes can know may have been, acknowledged. */
#define is_usable(n, b) (holds_known_version(n, b) && (actual(n, b) == damaged_content || listed == BOTH && !has_lost_cache))
inline check_failed_read(b) {
  check(2, good_copy_is_served, action == REJECT && is_damaged(b) && (was_rejected(b) || !is_usable(0, b) && !is_usable(1, b)))
}

#define newest_barrier_write(b) (barrier_write_count - (block_of_write(barrier_write_count) != (b)))
/* If block b holds a write from after the flush, the other block holds nothing older than the flush. */
#define is_ordered(b) (!(later_writes & BIT(node[primary].image[b])) || node[primary].image[1 - b] >= newest_barrier_write(1 - b))
#define is_identical(b) (mode != MIRRORING || is_damaged(b) || node[0].image[b] == node[1].image[b])

inline check_idle_volume() {
#if BLOCK_COUNT == 2
  check(3, epochs_are_ordered, is_ordered(0) && is_ordered(1));
#endif
  check(5, copies_are_identical, is_identical(0) && is_identical(LAST_BLOCK))
}
