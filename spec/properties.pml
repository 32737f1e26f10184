/* The safety properties. Each asserts a variable that is always false, so that the
 * verifier's message names the property. -DPROPERTY=n checks only property n. */

#ifndef PROPERTY
#define PROPERTY 0
#endif
#define is_checked(n) (PROPERTY == 0 || PROPERTY == (n))

bit one_writer, acknowledged_writes_survive, flushed_writes_are_durable;
bit copies_are_identical, reads_are_current, a_source_exists;

/* Unflushed writes may be lost, as on one disk, once both nodes have lost their caches. */
#define required_writes (lost_cache == BOTH -> flushed : acknowledged)
#define lacks_acknowledged(n) (serves(n) && (required_writes & ~disk[n]))
#define lacks_flushed(n) ((serves(n) || is_synced) && (flushed & ~durable[n]))

/* The lease is checked after the read, and may outlast the session. */
#ifdef NO_READ_LEASE
#define has_read_permission(n) mirrors(n)
#else
#define has_read_permission(n) (holds_lease[n] || (is_sole(n) && !pending[n]))
#endif
#define reads_stale_data(n) (complete[n] && is_primary(n) && has_read_permission(n) && (required_writes & ~disk[n]))

#define has_no_source ((inconsistent[0] || !(witness_in_sync & ONLY(0))) && (inconsistent[1] || !(witness_in_sync & ONLY(1))))

active proctype Properties() {
end:
  do
  :: d_step { is_checked(1) && serves(0) && serves(1) -> assert(one_writer) }
  :: d_step { is_checked(2) && (lacks_acknowledged(0) || lacks_acknowledged(1)) -> assert(acknowledged_writes_survive) }
  :: d_step { is_checked(3) && (lacks_flushed(0) || lacks_flushed(1)) -> assert(flushed_writes_are_durable) }
  :: d_step { is_checked(4) && is_synced && is_idle(0) && is_idle(1) && disk[0] != disk[1] -> assert(copies_are_identical) }
  :: d_step { is_checked(5) && (reads_stale_data(0) || reads_stale_data(1)) -> assert(reads_are_current) }
#ifndef OLD_DISK
  :: d_step { is_checked(6) && has_no_source -> assert(a_source_exists) }
#endif
  od
}
