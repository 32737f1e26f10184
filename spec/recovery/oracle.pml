/* The history that no node can read, and the properties. */

byte valid[BLOCK_COUNT] = 1;         /* the contents that a read may return (P4) */
byte valid_flushed[BLOCK_COUNT] = 1; /* the same, once every listed node has lost its cache (P1) */
byte valid_before_read[BLOCK_COUNT]; /* what unacknowledged writes allowed until a read returned one content */
byte lost_caches[BLOCK_COUNT];       /* the nodes that lost their cache since a guest last saw the block */
byte barrier_write_count;            /* the writes before the latest flush that precedes all faults (P6) */
byte later_writes;                   /* the writes after it */
byte damaged_blocks, damaged_content;
bit has_lost_cache;
byte reopened_nodes;                 /* the nodes that lost such an entry, alone or not */
byte refused_blocks;                 /* a read has found no good copy, and no guest has written since */
byte rebooted_nodes;                 /* since the pair was last in sync */
byte undecided_blocks;               /* no guest has read them from a pair, or written them, since both nodes lost power */
byte outage_blocks;                  /* the same, until a later flush has ended */
byte flushed_outage_blocks;          /* those that the flush in progress will remove */
byte reopened_blocks;                /* a sole node lost the entry that ends a write to them */
byte unmerged_blocks;                /* they had an unflushed write at a power loss, and no merge has ended since; tracked only with DOUBLE_DAMAGE */
byte acknowledged_contents;          /* tracked only with READ_ERRORS */

#define is_valid(b, content) (valid[b] & BIT(content))
#define is_damaged(b) (damaged_blocks & BIT(b))
#define has_unflushed_write(b) ((valid_flushed[b] & (valid_flushed[b] - 1)) || valid_before_read[b] || (reopened_blocks & BIT(b)))

#ifndef PROPERTY
#define PROPERTY 0
#endif
/* Spin prints the expression of a failed assertion, so each has a name. */
#define check(number, name, condition) name = (PROPERTY != 0 && PROPERTY != number) || (condition); assert(name)
hidden byte reads_are_valid, good_copy_is_served, epochs_are_ordered, flushed_writes_are_durable, copies_are_identical;
hidden byte evidence_is_kept;

inline observe_submission(b, w) {
  refused_blocks = refused_blocks & ~BIT(b);
  valid[b] = valid[b] | BIT(w) | BIT(TORN_WRITE);
  valid_flushed[b] = valid_flushed[b] | BIT(w) | BIT(TORN_WRITE) | BIT(TORN_CACHE);
  later_writes = later_writes | (barrier_write_count && !fault_count -> BIT(w) : 0)
}

/* A reboot has erased the entries that ended writes to blocks. */
inline observe_lost_results(n, blocks) {
  reopened_blocks = reopened_blocks | (listed == BIT(n) -> blocks : 0);
#ifdef RESTORE
  reopened_nodes = reopened_nodes | (blocks -> BIT(n) : 0)
#endif
}

inline observe_reboot(n) {
#ifdef DOUBLE_DAMAGE
  unmerged_blocks = unmerged_blocks | (has_unflushed_write(0) -> 1 : 0) | (has_unflushed_write(LAST_BLOCK) -> BIT(LAST_BLOCK) : 0);
#endif
  rebooted_nodes = rebooted_nodes | BIT(n);
  if :: rebooted_nodes == BOTH && listed == BOTH -> undecided_blocks = ALL_BLOCKS; outage_blocks = ALL_BLOCKS :: else fi
}

inline observe_rejoin() { rebooted_nodes = 0; unmerged_blocks = 0 }

inline observe_flush_start() { flushed_outage_blocks = outage_blocks & ~undecided_blocks }

inline observe_read(b, content) {
  undecided_blocks = undecided_blocks & ~(is_alone -> 0 : BIT(b));
  valid_before_read[b] = valid_before_read[b] | valid[b] & ~BIT(content);
  lost_caches[b] = (valid[b] == BIT(content) -> lost_caches[b] : 0);
  valid[b] = BIT(content); valid_flushed[b] = (is_alone -> 0 : valid_flushed[b]) | BIT(content)
}

inline observe_acknowledgement(b, content) {
#ifdef READ_ERRORS
  acknowledged_contents = acknowledged_contents | BIT(content);
#endif
  valid[b] = BIT(content); valid_before_read[b] = 0; lost_caches[b] = 0;
  undecided_blocks = undecided_blocks & ~BIT(b)
}

#define is_durable(n, b) (!is_listed(n) || (n != primary || listed == BOTH) && mode == MERGING || is_valid(b, node[n].media[b]))
inline observe_flush(b) {
  check(4, flushed_writes_are_durable, is_damaged(b) || ((uncompared | outage_blocks) & BIT(b)) || is_durable(0, b) && is_durable(1, b));
  valid_flushed[b] = valid[b] | (is_locked(b) -> BIT(TORN_CACHE) : 0); valid_before_read[b] = 0;
  outage_blocks = outage_blocks & ~(BIT(b) & (is_alone -> ALL_BLOCKS : flushed_outage_blocks));
  flushed_outage_blocks = flushed_outage_blocks & ~BIT(b)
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
#define may_be_stale(n, b) (may_have_lost_write(n, b) && !may_have_lost_write(1 - n, b) && \
  (actual(n, b) < stored[1 - n] || actual(n, b) != stored[1 - n] && held_position[1 - n] && !(matching[n] >> held_position[1 - n])))
/* Nor can an excluded node show that for a write whose end the sole node has not recorded. */
#define may_have_missed_write(n) (!is_listed(n) && (block_versions[1 - n] & log[1 - n].uncertain))
#define is_known_copy(n, b) (holds_known_version(n, b) && !may_be_stale(n, b) && !may_have_missed_write(n))
#define has_known_copy(b) (is_known_copy(0, b) || is_known_copy(1, b))

/* The inherent limits of README.md. Each STRICT_ switch removes one from the oracle. */
#ifdef STRICT_TORN_WRITE
#define may_be_torn(b) false
#else
/* Until the merge ends, another power loss can bring back the record of a write whose block was already compared. */
#define may_be_torn(b) (has_unflushed_write(b) || ((unmerged_blocks & outage_blocks & BIT(b)) && are_both_read))
#endif
#ifdef STRICT_UNLISTED_WRITE
#define may_be_unlisted(b) false
#else
#define may_be_unlisted(b) (is_earlier_format && (outage_blocks & BIT(b)) && are_both_read)
#endif
#ifdef STRICT_LOSS_DURING_COMPARISON
#define is_lost_during_comparison(b) false
#else
#define is_lost_during_comparison(b) (is_earlier_format && is_alone && (undecided_blocks & BIT(b)) && !(knows_own[primary] && is_valid(b, actual(primary, b))))
#endif
#if defined(RESTORE) && !defined(STRICT_RESTORE_WITHOUT_TRACE)
#define is_restore_without_trace(b) (((reopened_blocks & BIT(b)) || reopened_nodes == BOTH) && !actual(source, b))
#else
#define is_restore_without_trace(b) false
#endif
#define is_accepted_damage(b) (is_unverified && (may_be_torn(b) || may_be_unlisted(b)) && !has_known_copy(b) && \
  !(refused_blocks & BIT(b)))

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
    is_damaged(b) && (is_accepted_damage(b) || is_restore_without_trace(b)))
}

/* A read may fail only if damage destroyed the last copy of a version that was, or
 * for all that the nodes can know may have been, acknowledged. */
#define is_usable(n, b) (holds_known_version(n, b) && (actual(n, b) == damaged_content || listed == BOTH && !has_lost_cache))
inline check_failed_read(b) {
  check(2, good_copy_is_served, is_damaged(b) && (was_rejected(b) || !is_usable(0, b) && !is_usable(1, b)) ||
    action == NO_VERDICT && (unreadable || is_lost_during_comparison(b)));
  refused_blocks = refused_blocks | (action == REJECT -> BIT(b) : 0)
}

/* Content that matches no checksum, or that precedes an acknowledged write which a log lists, replaces only a copy that was read. */
#define holds_later_write(n, b) ((acknowledged_contents & BIT(actual(n, b))) && (authority_versions & matching[n]) && actual(n, b) > actual(1 - (n), b))
inline check_overwrite(b) {
  check(6, evidence_is_kept, !is_unverified && !holds_later_write(1 - source, b) || is_readable(1 - source));
  /* An unreadable copy that is replaced counts as damaged. */
  if
  :: !is_readable(1 - source) && !damaged_blocks -> damaged_blocks = BIT(b); damaged_content = actual(1 - source, b)
  :: else
  fi
}

#define newest_barrier_write(b) (barrier_write_count - (block_of_write(barrier_write_count) != (b)))
/* If block b holds a write from after the flush, the other block holds nothing older than the flush. */
#define is_ordered(b) (!(later_writes & BIT(node[primary].image[b])) || node[primary].image[1 - b] >= newest_barrier_write(1 - b))
#ifdef RESTORE
#define may_hide_damage(b) ((node[0].unchecked | node[1].unchecked | log[primary].rejected) & BIT(b))
#else
#define may_hide_damage(b) is_damaged(b)
#endif
#define awaits_comparison(b) ((log[0].marked | log[1].marked) & ~node[0].compared & BIT(b))
#define is_identical(b) (mode != MIRRORING || may_hide_damage(b) || awaits_comparison(b) || node[0].image[b] == node[1].image[b])

inline check_idle_volume() {
#if BLOCK_COUNT == 2
  check(3, epochs_are_ordered, awaits_comparison(0) || awaits_comparison(1) || is_ordered(0) && is_ordered(1));
#endif
  check(5, copies_are_identical, is_identical(0) && is_identical(LAST_BLOCK))
}
