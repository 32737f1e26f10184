/* A Spin model of twindisk's membership. ../README.md lists the configurations.
 * Each NO_ switch removes one rule.
 *
 * There is no time: a timeout may fire at any moment, and a step that is never
 * scheduled is a pause, a cut link or a witness outage. */

#include "state.pml"

bit is_healing; /* faults and timeouts have ended for good */
byte healing_swap_count;

#include "properties.pml"
#include "connection.pml"
#include "faults.pml"

#define own_node node_of(self)
#define with_instances(primary, degraded, own, other) \
  (own_node == 0 -> make_record(primary, degraded, own, other) : make_record(primary, degraded, other, own))
#define listed_peer_instance get_instance(self, 1 - own_node)
/* A degraded record's second instance has no meaning. */
#define sole_record with_instances(own_node, 1, self, 0)
#define pair_record with_instances(own_node, 0, self, machine[self].peer_instance)

#ifdef NO_WITNESS_CHECKPOINT
#define is_exposed false
#else
#define is_exposed (own_node == 0 && checkpoint[WITNESS] > checkpoint[self])
#endif
/* A swap follows a read of the witness, which the node has acted on. */
#define has_read_witness (!is_newer(self, WITNESS) && !is_exposed)

#define holds_read_lease(m) (machine[m].peer == self && is_primary(m))
#ifdef NO_READ_LEASE_WAIT
#define has_granted_lease false
#elif defined(NO_READ_LEASE_WAIT_AS_PRIMARY)
#define has_granted_lease (!is_primary(self) && (holds_read_lease(0) || holds_read_lease(1) || holds_read_lease(COPY)))
#else
#define has_granted_lease (holds_read_lease(0) || holds_read_lease(1) || holds_read_lease(COPY))
#endif
#define can_send (!term[SWAP] && !has_granted_lease)
/* Having seen no renewal for a lease's duration, a node knows that no other process holds one. */
#define has_lease_expired (!(self != 0 && machine[0].has_lease || self != 1 && machine[1].has_lease || self != COPY && machine[COPY].has_lease))
#if defined(NO_ACQUISITION_WAIT)
#define is_lease_free true
#else
#define is_lease_free (has_lease_expired || is_lease_released && is_witness_confirmed)
#endif
#ifdef NO_WAIT_IN_NEW_INCARNATION
#define must_await_lease false
#else
#define must_await_lease (is_lease_in_doubt(self) || is_witness_confirmed && is_degraded(WITNESS) && get_instance(WITNESS, get_primary(WITNESS)) != self && !is_confirmed(self))
#endif
#define can_confirm (can_send && has_read_witness && is_primary(self) && (!must_await_lease || has_lease_expired))
#if defined(NO_PEER_AFTER_REBOOT)
#define can_exclude machine[self].is_up_to_date
#elif defined(NO_UP_TO_DATE)
#define can_exclude is_instance_listed(self)
#else
#define can_exclude (machine[self].is_up_to_date && is_instance_listed(self))
#endif
#ifdef NO_PENDING_CHECK_FOR_CONFIRMATION
#define can_confirm_alone machine[self].has_held_lease
#elif defined(NO_HELD_LEASE)
#define can_confirm_alone (is_degraded(self) && is_primary(self) && !machine[self].pending)
#else
#define can_confirm_alone (machine[self].has_held_lease && !machine[self].pending)
#endif
/* Once its lease has lapsed, nothing in a new incarnation shows a node that no copy has taken over. */
#if defined(NO_UNEXPIRED_LEASE) || defined(NO_HELD_LEASE)
#define rules_out_copy true
#else
#define rules_out_copy (!is_lease_in_doubt(self))
#endif

/* Machine.describeDoubt. Every other configuration has an operator who confirms the pair at any moment. */
#if defined(SOLE_RESTORE) && !defined(NO_WAIT_FOR_LOST_RECORD)
#define awaits_operator (is_degraded(self) && (!has_witness_record(self) || is_record_written_back) && !machine[self].has_lease)
#else
#define awaits_operator false
#endif
#if defined(SOLE_RESTORE) && !defined(NO_WRITE_BACK_MARK)
#define marks_write_back true
#else
#define marks_write_back false
#endif
/* Record.Hosts differs from the connected nodes. */
#ifdef HOST_CHANGE
#define has_new_hosts (!is_healing && !is_degraded(self) && !machine[self].pending)
#else
#define has_new_hosts false
#endif

#if defined(EXPOSED_RESTORE) || defined(DISK_RESTORE)
#define can_lose_state true
#else
#define can_lose_state false /* which saves states */
#endif
#ifdef CLONE
#define ignores_writes (may_lose_writes || PROPERTY == 1)
#else
#define ignores_writes false
#endif
#define is_resynced (leads_mirroring(self) && !machine[self].is_resyncing)

/* A diverged node waits for an operator, and the other two machines are then a pair without a clone. */
#ifdef FORCE
#define has_diverged false
#include "promotion.pml"
#else
#define has_diverged (machine[0].defect == DIVERGED || machine[COPY].defect == DIVERGED)
#endif

proctype Node(byte self) provided (!is_excused && !has_diverged) {
end:
  do
#ifdef IN_SYNC_WRITES
  :: d_step { has_reset_witness && serves_mirrored(self) && is_link_up(self) && !is_degraded(self) && !is_degraded(machine[self].peer) -> acknowledge_write(self) }
#else
  :: d_step { !is_healing && !ignores_writes && (serves_alone(self) || serves_mirrored(self) && is_link_up(self)) -> acknowledge_write(self) }
#endif
  :: d_step { !is_healing && serves(self) && is_degraded(self) -> advance_checkpoint(self) }

  /* The peer. */
  :: d_step { is_connected(self) && (!is_healing || !is_link_up(self)) -> disconnect(self) }
  :: d_step { own_node == 0 && can_connect(self) -> connect(self) }
#ifdef RESYNC_STEPS
  :: d_step { own_node == 0 && machine[self].is_resyncing && is_link_up(self) -> finish_merges(self) }
#endif
#ifndef NO_TERM_EXCHANGE
  :: d_step { own_node == 0 && is_newer(self, 1) -> adopt_record(self, 1); renumber_terms() }
  :: d_step { own_node == 0 && is_newer(1, self) -> adopt_record(1, self); renumber_terms() }
#endif

  /* Reading the witness. */
  :: d_step { is_newer(self, WITNESS) || is_exposed ->
       if :: is_exposed -> set_defect(self, OUTDATED); machine[self].has_lost_state = 1; checkpoint[self] = 1 :: else fi;
       if :: is_newer(self, WITNESS) -> adopt_record(self, WITNESS); renumber_terms() :: else fi;
       skip }
  :: d_step { has_read_witness && is_confirmed(self) && is_sole(self) && !machine[self].defect && !machine[self].has_held_lease && !has_granted_lease ->
       machine[self].has_held_lease = 1; machine[self].is_up_to_date = 1; machine[self].has_seen_confirmed = self == 1 && can_lose_state }
  :: d_step { has_read_witness && is_confirmed(self) && machine[self].pending == OUTRANKING -> machine[self].pending = 0 }
#ifdef NO_CONFIRMED_RECORD_AFTER_LOST_STATE
  :: d_step { has_read_witness && machine[self].has_lost_state -> machine[self].has_lost_state = 0 }
#else
  :: d_step { has_read_witness && is_confirmed(self) && machine[self].has_lost_state -> machine[self].has_lost_state = 0 }
#endif

  /* Exclusion, rejoin and switchover. Each is stored before it is sent. */
  :: d_step { !is_healing && has_read_witness && is_confirmed(self) && !is_connected(self) && !is_degraded(self) &&
       !machine[self].pending && can_exclude ->
#ifndef NO_SYNC_BEFORE_EXCLUSION
       machine[self].has_unsynced_writes = 0;
#endif
#ifndef NO_CHECKPOINT_AT_EXCLUSION
       advance_checkpoint(self);
#endif
       set_unsent(self, 1); machine[self].pending = EXCLUSION }
#ifndef STAY_DEGRADED
  :: d_step { has_read_witness && is_confirmed(self) && is_resynced && is_degraded(self) && !machine[self].pending ->
       machine[self].pending = REJOIN; machine[self].proposed_peer = machine[self].peer_instance }
#endif
#ifdef SWITCHOVER
  :: d_step { !is_healing && has_read_witness && is_confirmed(self) && serves_mirrored(self) && !is_degraded(self) && !machine[self].pending ->
       disconnect(self); set_unsent(self, 1); machine[self].pending = HANDOVER;
       if :: can_send -> next_record = record[self] ^ 1; send_swap(self) :: else fi;
       skip }
#endif
#ifdef WITHDRAWAL
  /* A swap that was never sent, or that a read shows to have been refused, is withdrawn. Its term stays reserved. */
  :: d_step { machine[self].is_unsent && (machine[self].pending == EXCLUSION || machine[self].pending == HANDOVER) && !is_healing ->
       term[PROPOSED + self] = maximum(term[self], term[PROPOSED + self]) + 1; renumber_terms();
       machine[self].pending = 0; machine[self].is_unsent = 0 }
#endif
  /* A swap that is no longer justified becomes a no-op, whose term keeps earlier attempts from landing.
   * The read that shows a confirmed record ends OUTRANKING. */
  :: d_step { can_send && has_read_witness && is_confirmed(self) && machine[self].pending && machine[self].pending != OUTRANKING ->
       next_record = record[self];
       if
       :: machine[self].pending == EXCLUSION && can_exclude -> next_record = sole_record
       :: machine[self].pending == REJOIN && is_resynced -> next_record = pair_record
       :: else
       fi;
       send_swap(self) }

  /* The standalone lease: renewal, expiry, release at a clean stop, and acquisition by another instance. */
  :: d_step { !is_healing && can_send && has_read_witness && is_confirmed(self) && is_sole(self) && !machine[self].defect &&
       (!machine[self].pending || machine[self].pending == REJOIN) -> send_renewal(self) }
  :: d_step { machine[self].has_lease -> machine[self].has_lease = 0 }
#ifdef CLEAN_STOP
  :: d_step { can_send && serves_alone(self) && is_confirmed(self) ->
       advance_checkpoint(self); send_renewal(self); is_swap_release = 1; crash(self) }
#endif
  :: d_step { can_send && has_read_witness && is_confirmed(self) && is_degraded(self) && is_primary(self) && !is_sole(self) &&
       !machine[self].defect && is_lease_free -> next_record = sole_record; send_swap(self) }

  /* Confirmation of a record in a new incarnation, or with new instances. */
  :: d_step { can_confirm && is_connected(self) && (!is_confirmed(self) || !machine[self].is_mirroring || has_new_hosts) && !awaits_operator &&
       (!is_degraded(self) || !machine[self].defect && (is_sole(self) || is_lease_free)) ->
       next_record = (is_degraded(self) -> sole_record : pair_record); send_swap(self) }
  :: d_step { can_confirm && !is_confirmed(self) && can_confirm_alone && rules_out_copy && !machine[self].defect ->
       next_record = (is_degraded(self) -> sole_record : record[self]); send_swap(self) }
  /* Meanwhile the lost record is written back, unconfirmed. A late write of it is a restore of the witness. */
  :: d_step { !is_witness_confirmed && !term[SWAP] && machine[self].has_held_lease && term[WITNESS] < term[self] ->
       copy_record(WITNESS, self); is_record_written_back = marks_write_back; renumber_terms() }

#ifdef FORCE
  :: d_step { can_promote -> send_promotion(false) }
  :: d_step { can_promote && promotion_count > 0 -> send_promotion(true) }
  :: d_step { machine[self].is_promoting && machine[self].is_promoting == promotion[self] && is_sole(self) -> finish_promotion() }
  :: d_step { machine[self].is_promoting -> machine[self].is_promoting = 0 }
  :: d_step { machine[self].defect == DIVERGED && !is_promoted(self) -> machine[self].defect = OUTDATED; machine[self].has_own_history = 0 }
#endif

#ifdef CRASH
  :: d_step { !is_healing -> crash(self) }
#endif
#ifdef REBOOT
  :: d_step { !is_healing -> reboot(self) }
#endif
  od
}

proctype Witness() provided (!is_excused) {
end:
  do
  :: d_step { term[SWAP] ->
       copy_record(WITNESS, SWAP); checkpoint[WITNESS] = checkpoint[SWAP];
       is_witness_confirmed = 1; is_lease_released = is_swap_release; is_record_written_back = 0; has_only_restarted = 0;
#ifdef SOLE_RESTORE
       has_published = has_published || checkpoint[WITNESS];
#endif
       if :: swap_sender != NONE -> machine[swap_sender].has_lease = 1 :: else fi;
       check_acquisition();
       healing_swap_count = healing_swap_count + is_healing;
       discard_swap(); renumber_terms() }
  od
}

init {
  atomic {
#ifdef STAY_DEGRADED
    record[0] = make_record(0, 1, 0, 0);
#else
    record[0] = make_record(0, 0, 0, 1);
#endif
    term[0] = 1; copy_record(1, 0); copy_record(WITNESS, 0);
    machine[0].is_current = 1; machine[1].is_current = 1;
    run Monitor(); run Witness(); run Node(0); run Node(1); run Operator()
  }
}
