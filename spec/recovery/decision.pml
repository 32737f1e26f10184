/* The decision about one block: recovery.Decide. */

#define KEEP 0
#define OVERWRITE 1
#define REJECT 2
#define NO_VERDICT 3
hidden byte action, source, decided_sum, is_unverified;
hidden byte unreadable; /* the nodes whose copy cannot be read during this decision */

/* The evidence of each node, and what follows from it. */
hidden byte authorities, stored[2], held_sum[2], held_position[2], claim_sum[2], claim_position[2];
hidden byte rank[2], is_torn[2], knows_own[2], knows_other[2];
hidden byte required_sum, required_position;
hidden short block_versions[2], matching[2];

#define is_authority(n) (authorities & BIT(n))
#define is_alone (mode == STANDALONE)
#define is_present(n) ((n) == primary || !is_alone)
#define actual(n, b) node[n].image[b]
#define is_readable(n) (is_present(n) && !(unreadable & BIT(n)))
#define are_both_read (!is_alone && !unreadable)
#define are_equal(b) (are_both_read && actual(0, b) == actual(1, b))

/* Sets selected to the positions whose checksum is sum. */
inline select_positions(sum) {
  selected = 0;
  for (j : 1 .. last_position) { selected = selected | (sum_at[j] == sum -> BIT(j) : 0) };
  skip
}

/* A completed write is in the table of the running process before it is synced. */
#define unsynced_in_table(n) log[n].completed
#define applied_versions(n) (block_versions[n] & (log[n].applied | log[n].completed))

inline collect_evidence(n, b) {
  find_newest(unsynced_in_table(n) & positions_of[b]);
  stored[n] = (newest -> sum_at[newest] : log[n].table[b]);
  block_versions[n] = versions(n) & positions_of[b];
  block_versions[n] = (block_versions[n] -> block_versions[n] | unsynced_in_table(n) & positions_of[b] : 0);
  select_positions(actual(n, b)); matching[n] = selected
}

/* The newest version that node n is certain to have held. Its position is 0 if the record is forgotten. */
inline find_newest_held(n) {
  select_positions(stored[n]);
  find_newest(applied_versions(n) & selected);
  held_position[n] = newest; held_sum[n] = stored[n]
}

/* The claim of such a node may be older than an acknowledged write. */
#define may_have_lost_write(n, b) ((log[n].unresolved & BIT(b)) || (block_versions[n] & log[n].uncertain))
#ifdef NO_LOST_WRITE_CHECK
#define is_lower_bound(n, b) true
#else
#define is_lower_bound(n, b) !may_have_lost_write(n, b)
#endif
#define is_unacknowledged(n, position) (block_versions[n] & log[n].unacknowledged & ~repairs & BIT(position))

/* The newest version that node n, as an authority, requires to survive. */
inline find_claim(n, b) {
  find_newest_held(n);
  claim_sum[n] = (is_authority(n) -> held_sum[n] : UNKNOWN); claim_position[n] = held_position[n];
  if
  :: claim_sum[n] != UNKNOWN && is_authority(1 - n) ->
#ifndef NO_FORGOTTEN_POSITION
     /* The other node may still have the record that this one has forgotten. */
     select_positions(claim_sum[n]);
     find_newest(block_versions[1 - n] & selected & (up_to(log[n].checkpoint) | log[1 - n].completed));
     claim_position[n] = (stored[0] != stored[1] && newest > claim_position[n] -> newest : claim_position[n]);
#endif
#ifndef NO_COMPLETION_CHECK
     claim_sum[n] = (is_lower_bound(1 - n, b) && is_unacknowledged(1 - n, claim_position[n]) -> UNKNOWN : claim_sum[n]);
#endif
  :: else
  fi
}

#define may_have_lost_required(n, b) (may_have_lost_write(n, b) && required_position > log[n].checkpoint)
#define has_claim(n) (claim_sum[n] != UNKNOWN)
inline find_required(b) {
  find_claim(0, b); find_claim(1, b);
  source = has_claim(1) && (!has_claim(0) || claim_position[1] > claim_position[0]);
  required_sum = claim_sum[source]; required_position = (has_claim(source) -> claim_position[source] : 0);
#ifndef NO_OLDER_VERSION_FALLBACK
  if
  /* No flush has covered the newer version, and neither node had to keep it. */
  :: authorities == BOTH && is_readable(source) && may_have_lost_required(0, b) && may_have_lost_required(1, b) ->
     required_sum = (has_claim(1 - source) -> claim_sum[1 - source] : required_sum);
     required_position = (has_claim(1 - source) -> claim_position[1 - source] : 0)
  :: else
  fi
#endif
}

#define authority_versions ((is_authority(0) -> block_versions[0] : 0) | (is_authority(1) -> block_versions[1] : 0))
#define is_later(positions) ((positions) & ~up_to(required_position))
#define open_versions(n) (block_versions[n] & ~applied_versions(n) & ~repairs)
#ifdef NO_REJECTED_SET
#define was_rejected(b) false
#else
#define was_rejected(b) ((log[primary].rejected | (is_alone -> 0 : log[secondary].rejected)) & BIT(b))
#endif
/* A tear on such a node may expose sectors from before the required version. */
#ifdef NO_REQUIRED_VERSION_BEFORE_TEAR
#define lacked_required(n) false
#else
#define lacked_required(n) (held_sum[n] != required_sum && held_position[n] < required_position)
#endif
#define is_unresolved(n, b) (log[n].unresolved & BIT(b))
/* A copy that matches a table is stale, not torn. The sectors of a tear may add up to any other version. */
#define is_stale(n, b) (actual(n, b) == stored[n] || is_authority(1 - n) && actual(n, b) == stored[1 - n])
/* A sole node acknowledges a large write before its end is durable. Only its own copy can show that the write never happened. */
#ifdef NO_POSSIBLY_ACKNOWLEDGED_WRITE
#define may_lack_acknowledged_write(n) false
#else
#define may_lack_acknowledged_write(n) (!is_authority(n) && (block_versions[1 - n] & log[1 - n].uncertain & ~repairs) >> rank[n])
#endif

/* Both nodes may have lost a write that a log lists, but the copy that cannot be read may hold it. */
#ifdef NO_WAIT_FOR_UNREADABLE_WRITE
#define may_lack_unreadable_write(n, b) false
#else
#define may_lack_unreadable_write(n, b) (authorities == BOTH && (unreadable & BIT(1 - n)) && may_have_lost_write(0, b) && may_have_lost_write(1, b) && \
  ((block_versions[0] & log[0].uncertain | block_versions[1] & log[1].uncertain) & ~(log[0].unacknowledged | log[1].unacknowledged)) >> rank[n])
#endif

/* Such a copy was restored, even if the required version has fallen back to it. */
#ifdef NO_OWN_VERSION_CHECK
#define predates_own_version(n, b) false
#else
#define predates_own_version(n, b) (is_authority(n) && actual(n, b) != stored[n] && rank[n] <= held_position[n])
#endif

inline assess_copy(n, b) {
  newest = 0;
#ifndef NO_LATER_RECORDS
  find_newest(is_later(authority_versions & matching[n]));
#endif
  rank[n] = (newest -> newest + 1 : (actual(n, b) == required_sum -> required_position + 1 : 0));
  rank[n] = (is_readable(n) && !may_lack_acknowledged_write(n) && !may_lack_unreadable_write(n, b) && !predates_own_version(n, b) -> rank[n] : 0);
  knows_own[n] = actual(n, b) == stored[n] || (block_versions[n] & matching[n]);
  knows_other[n] = is_authority(1 - n) && (actual(n, b) == stored[1 - n] || (block_versions[1 - n] & matching[n]));
  is_torn[n] = is_authority(n) && is_readable(n) && !was_rejected(b) && !lacked_required(n) && !is_stale(n, b) &&
    (is_later(open_versions(n)) || is_unresolved(n, b) && is_later(open_versions(1 - n)))
}

#ifdef NO_WAIT_FOR_UNREADABLE_COPY
#define must_wait false
#else
#define must_wait (unreadable & (is_alone -> BIT(primary) : BOTH))
#endif
/* An excluded node's mark knows nothing of the writes that it has missed. */
#ifdef NO_MARK_ON_EVERY_LISTED_NODE
#define is_marked(b) ((log[primary].marked | (is_alone -> 0 : log[secondary].marked)) & BIT(b))
#else
#define is_marked(b) (log[primary].marked & (listed == BOTH -> log[secondary].marked : ALL_BLOCKS) & BIT(b))
#endif
/* A sole node keeps a marked block undecided, so that its peer's return can still settle it. */
#if defined(NO_SECOND_COPY_FOR_MARKS)
#define sole_marked_action KEEP
#elif defined(NO_WAIT_FOR_MARKED_PEER)
#define sole_marked_action REJECT
#else
#define sole_marked_action NO_VERDICT
#endif

/* The table of the accepted cases. */
inline decide_without_good_copy(b) {
  source = (is_torn[secondary] && !is_torn[primary] -> secondary : primary);
  if
  :: must_wait -> action = NO_VERDICT
  :: !must_wait && is_torn[source]
  :: !must_wait && !is_torn[source] && is_marked(b) && !was_rejected(b) -> action = (is_alone -> sole_marked_action : (is_earlier_format -> KEEP : REJECT))
  :: else -> action = REJECT
  fi;
  is_unverified = action == KEEP
}

/* Sets action, source, decided_sum and is_unverified. */
inline decide(b) {
#ifdef NO_AUTHORITIES
  authorities = (is_alone -> BIT(primary) : BOTH);
#else
  /* An excluded node is in sync wherever no comparison is due. */
  authorities = (is_alone -> BIT(primary) : (uncompared & BIT(b) -> listed : BOTH));
#endif
  collect_evidence(0, b); collect_evidence(1, b);
  find_required(b);
  assess_copy(0, b); assess_copy(1, b);
  action = KEEP; is_unverified = 0;
  source = (rank[secondary] > rank[primary] -> secondary : primary);
#ifndef NO_SOLE_AUTHORITY_PREFERENCE
  source = (authorities == BIT(primary) && rank[primary] -> primary : source);
#endif
  if :: !rank[source] -> decide_without_good_copy(b) :: else fi;
  action = (action == KEEP && !is_alone && !are_equal(b) -> OVERWRITE : action);
  decided_sum = (action == REJECT -> required_sum : actual(source, b))
}
