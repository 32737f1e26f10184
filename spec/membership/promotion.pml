/* Forced promotions: membership/promotion.go. An operator promotes any node that does not serve, and runs
 * `rejoin` on any diverged node, at any moment. Finishing a promotion selects that node's history. */

#ifndef PROMOTION_COUNT
#define PROMOTION_COUNT 2
#endif

#if defined(NO_LEASE_WAIT_FOR_PROMOTION)
#define is_promotion_safe true
#elif defined(NO_PROMOTION_WAIT_IN_NEW_INCARNATION)
#define is_promotion_safe (has_lease_expired || !is_witness_confirmed)
#else
#define is_promotion_safe is_lease_free
#endif
#define can_promote (promotion_count < PROMOTION_COUNT && !is_connected(self) && !serves(self) && !machine[self].is_promoting && \
  can_send && has_read_witness && is_promotion_safe)

/* forcedTermStep exceeds the terms of every history without another promotion. Against one with, either order occurs. */
#ifdef NO_FORCED_TERM_STEP
#define is_below_step(r, exceeds) false
#else
#define is_below_step(r, exceeds) (promotion[r] == 0 || promotion[r] == promotion[self] || exceeds)
#endif

inline send_promotion(exceeds_rival) {
  next_record = sole_record; send_swap(self);
  term[SWAP] = maximum(term[SWAP], term[WITNESS] + 1);
  for (i : 0 .. WITNESS_BACKUP) {
    term[SWAP] = (i != SWAP && is_below_step(i, exceeds_rival) && term[i] >= term[SWAP] -> term[i] + 1 : term[SWAP]);
    term[SWAP] = (i < COPY && i != self && is_below_step(i, exceeds_rival) && term[PROPOSED + i] >= term[SWAP] -> term[PROPOSED + i] + 1 : term[SWAP])
  };
  term[PROPOSED + self] = term[SWAP]; renumber_terms();
  swap_sender = NONE; /* The node relies only on a renewal that follows finish_promotion. */
  promotion_count++; promotion[SWAP] = promotion_count; is_forced[SWAP] = 1; machine[self].is_promoting = promotion_count
}

byte selected_promotion; /* history: the latest promotion that has finished */

inline finish_promotion() {
  machine[self].is_promoting = 0; machine[self].defect = 0; machine[self].has_lost_state = 0;
  if
  :: promotion[self] > selected_promotion ->
     selected_promotion = promotion[self];
     machine[self].is_current = 1; machine[self].has_lost_cache = 0; machine[self].has_unsynced_writes = 0; machine[self].has_own_history = 0;
     machine[1 - self].is_current = 0;
     machine[1 - self].has_own_history = promotion[1 - self] != promotion[self] || machine[1 - self].defect == DIVERGED
  :: else
  fi;
  skip
}
