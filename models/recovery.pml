/*
 * The recovery rules of internal/consensus, checked for one property: all
 * committed entries lie on one log. models/check.sh runs it.
 *
 * Voters restart at any time with an old or an empty disk. A message and its
 * response are one step, but candidates and leaders keep the votes and
 * acknowledgements of voters that have since lost their disks. Any step can be
 * delayed forever, which covers partitions and pauses.
 *
 * A voter that restarts with an intact disk can do no more than one that keeps
 * running, so the model has no such step. It lets any voter catch up and start a
 * joint recovery at any time instead.
 *
 * Not modelled: voter changes, snapshots, the marker's comparison, and timing.
 *
 * Each WITHOUT_ macro removes one rule.
 */

#ifndef VOTERS
#define VOTERS 5
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif
#ifndef EMPTY_DISKS
#define EMPTY_DISKS 0
#endif
#ifndef MAX_CAMPAIGNS
#define MAX_CAMPAIGNS 2 /* at most 3 */
#endif
#ifndef MAX_TERM
#define MAX_TERM 4 /* at most 7 */
#endif
#ifndef MAX_ENTRY
#define MAX_ENTRY 3 /* at most 3 */
#endif

#define QUORUM (VOTERS / 2 + 1)
#ifdef WITHOUT_EXTRA_PARTICIPANT
#define REQUIRED_DISKS QUORUM
#else
#define REQUIRED_DISKS (VOTERS - QUORUM + 2)
#endif

#define EMPTY 0
#define PRESUMED 1
#define VERIFIED 2

/*
 * A voter is one integer that refers to no other voter, so sorting the array
 * after each step removes all symmetry. A campaign, and the leadership that
 * follows it, has a number from 1. Fields are (shift, mask).
 */
int voters[VOTERS];
#define TERM 0, 7
#define HAS_VOTED 3, 1
#define LAST 4, 3     /* the last entry; 0 is the initial one */
#define TRUST 6, 3
#define SLOT 8, 3     /* its own campaign, or 0 */
#define SPONSOR 10, 3 /* the joint recovery that it voted in, or 0 */
#define BOOT_ENTRY 12, 3
#define HAS_LOST_DISK 14, 1
#define IS_INVITED(slot) (14 + (slot)), 1 /* a recovery vote request names its boot ID */
#define IS_COUNTED(slot) (17 + (slot)), 1 /* the candidate holds its vote */
#define HAS_ACKED(entry) (20 + (entry)), 1 /* the entry's leader holds its acknowledgement */
#define GET_BITS(v, shift, mask) ((voters[v] >> (shift)) & (mask))
#define SET_BITS(v, shift, mask, x) voters[v] = voters[v] & ~((mask) << (shift)) | ((x) << (shift))
#define GET(v, field) GET_BITS(v, field)
#define SET(v, field, x) SET_BITS(v, field, x)

#define FREE 0
#define CANDIDATE 1
#define JOINT_CANDIDATE 2
#define LEADER 3
typedef Campaign { byte state, term, last, missing_votes };
Campaign campaigns[MAX_CAMPAIGNS + 1];

/* The ancestors of an entry are a bit set that includes the entry itself. */
typedef Entry { byte term, length, ancestors };
Entry entries[MAX_ENTRY + 1];
byte campaign_count, entry_count, committed, old_disk_count, empty_disk_count;

#define CONTAINS(log, entry) ((entries[log].ancestors >> (entry)) & 1)
#define IS_AFTER(a, b) (entries[a].term > entries[b].term || entries[a].term == entries[b].term && entries[a].length > entries[b].length)
#ifdef WITHOUT_VERIFICATION
#define IS_VERIFIED(v) true
#else
#define IS_VERIFIED(v) (GET(v, TRUST) == VERIFIED)
#endif

/* Scratch variables, zero between steps. */
byte self, choice, i, j, k, slot, count, data_count, verified_count, max_term;
int swapped;

inline end_campaign(v) {
	slot = GET(v, SLOT);
	if
	:: slot != 0 ->
		for (j : 0 .. VOTERS - 1) {
			SET(j, IS_INVITED(slot), 0);
			SET(j, IS_COUNTED(slot), 0);
			for (k : 1 .. entry_count) { SET(j, HAS_ACKED(k), GET(j, HAS_ACKED(k)) && entries[k].term != campaigns[slot].term) }
			if
			:: GET(j, SPONSOR) == slot -> SET(j, SPONSOR, 0)
			:: else
			fi
		}
		campaigns[slot].state = FREE; campaigns[slot].term = 0; campaigns[slot].last = 0; campaigns[slot].missing_votes = 0;
		SET(v, SLOT, 0)
	:: else
	fi
}

inline raise_term(v, new_term) {
	if
	:: new_term > GET(v, TERM) -> end_campaign(v); SET(v, TERM, new_term); SET(v, HAS_VOTED, 0)
	:: else
	fi
}

inline start_campaign(kind, new_term, vote_count) {
	raise_term(self, new_term);
	campaign_count++; slot = campaign_count;
	campaigns[slot].state = kind; campaigns[slot].term = new_term;
	campaigns[slot].last = GET(self, LAST); campaigns[slot].missing_votes = vote_count - 1;
	SET(self, SLOT, slot); SET(self, HAS_VOTED, 1); SET(self, IS_COUNTED(slot), 1)
}

inline append_entry(leader_slot) {
	entry_count++;
	entries[entry_count].term = campaigns[leader_slot].term;
	entries[entry_count].length = entries[campaigns[leader_slot].last].length + 1;
	entries[entry_count].ancestors = entries[campaigns[leader_slot].last].ancestors | 1 << entry_count;
	campaigns[leader_slot].last = entry_count;
	for (j : 0 .. VOTERS - 1) {
		if
		:: GET(j, SLOT) == leader_slot -> SET(j, LAST, entry_count); SET(j, HAS_ACKED(entry_count), 1); SET(j, TRUST, VERIFIED)
		:: else
		fi
	}
}

inline restart(trust) {
	end_campaign(self);
	SET(self, TRUST, trust); SET(self, SPONSOR, 0); SET(self, BOOT_ENTRY, 0);
	SET(self, IS_INVITED(1), 0); SET(self, IS_INVITED(2), 0); SET(self, IS_INVITED(3), 0)
}

inline copy_log(entry) {
	if
	:: !CONTAINS(GET(self, LAST), entry) -> SET(self, LAST, entry)
	:: else
	fi
}

/*
 * choice is the bit set of the voters that grant the pre-vote, whose log check is
 * left out. max_term is any term: failed campaigns before it are not counted.
 */
inline campaign() {
	for (i : 0 .. VOTERS - 1) { count = count + ((choice >> i) & 1 && IS_VERIFIED(i)) }
	if
	:: count == QUORUM ->
#ifndef WITHOUT_PRE_VOTE_TERM
		for (i : 0 .. VOTERS - 1) {
			if
			:: (choice >> i) & 1 -> raise_term(i, max_term - 1)
			:: else
			fi
		}
#endif
		start_campaign(CANDIDATE, max_term, QUORUM)
	:: else
	fi
}

/* choice is the bit set of the participants. */
inline start_joint_recovery() {
	for (i : 0 .. VOTERS - 1) {
		if
		:: (choice >> i) & 1 ->
			count++;
#ifdef WITHOUT_EMPTY_DISK_CHECK
			data_count++;
#else
			data_count = data_count + (GET(i, TRUST) != EMPTY);
#endif
			verified_count = verified_count + IS_VERIFIED(i);
			max_term = (GET(i, TERM) > max_term -> GET(i, TERM) : max_term)
		:: else
		fi
	}
	max_term = max_term + 2;
	if
	:: max_term <= MAX_TERM && count >= QUORUM && (data_count >= REQUIRED_DISKS || verified_count > VOTERS - QUORUM) ->
#ifdef WITHOUT_UNANIMITY
		count = QUORUM;
#endif
		start_campaign(JOINT_CANDIDATE, max_term, count);
		for (i : 0 .. VOTERS - 1) { SET(i, IS_INVITED(slot), (choice >> i) & 1) }
	:: else
	fi
}

inline vote() {
	raise_term(self, campaigns[choice].term);
	if
	:: !GET(self, HAS_VOTED) && !IS_AFTER(GET(self, LAST), campaigns[choice].last) ->
		SET(self, HAS_VOTED, 1); SET(self, IS_COUNTED(choice), 1);
		SET(self, SPONSOR, (campaigns[choice].state == JOINT_CANDIDATE && !IS_VERIFIED(self) -> choice : 0));
		campaigns[choice].missing_votes--;
		if
		:: campaigns[choice].missing_votes == 0 ->
			campaigns[choice].state = LEADER;
			for (j : 0 .. VOTERS - 1) { SET(j, IS_INVITED(choice), 0); SET(j, IS_COUNTED(choice), 0) }
			append_entry(choice)
		:: else
		fi
	:: else
	fi
}

inline accept_append() {
	raise_term(self, campaigns[choice].term);
	end_campaign(self);
	copy_log(campaigns[choice].last);
	SET(self, TRUST, VERIFIED); SET(self, SPONSOR, 0); SET(self, BOOT_ENTRY, 0);
	for (i : 1 .. entry_count) {
		if
		:: entries[i].term == campaigns[choice].term && CONTAINS(campaigns[choice].last, i) ->
			SET(self, HAS_ACKED(i), 1);
			count = 0;
			for (j : 0 .. VOTERS - 1) { count = count + GET(j, HAS_ACKED(i)) }
			if
			:: count >= QUORUM && !CONTAINS(committed, i) ->
				assert(CONTAINS(i, committed)); /* otherwise an acknowledged write is lost */
				committed = i
			:: else
			fi
		:: else
		fi
	}
}

/* The feed carries only committed entries. */
inline catch_up() {
	end_campaign(self);
	copy_log(committed);
	if
	:: entries[committed].term > GET(self, TERM) -> SET(self, TERM, entries[committed].term); SET(self, HAS_VOTED, 1)
	:: else
	fi;
	if
#ifdef WITHOUT_BOOT_ENTRY
	:: true ->
#else
	:: GET(self, BOOT_ENTRY) != 0 && CONTAINS(committed, GET(self, BOOT_ENTRY)) ->
#endif
		SET(self, TRUST, VERIFIED); SET(self, SPONSOR, 0); SET(self, BOOT_ENTRY, 0)
#ifndef WITHOUT_BOOT_ENTRY
	:: else
#endif
	fi
}

inline finish_step() {
	for (i : 1 .. VOTERS - 1) {
		j = i;
		do
		:: j > 0 && voters[j - 1] > voters[j] -> swapped = voters[j]; voters[j] = voters[j - 1]; voters[j - 1] = swapped; j--
		:: else -> break
		od
	}
	self = 0; choice = 0; i = 0; j = 0; k = 0; slot = 0; count = 0; data_count = 0; verified_count = 0; max_term = 0; swapped = 0
}

#define CAN_ELECT (entry_count < MAX_ENTRY)
#define CAN_CAMPAIGN (CAN_ELECT && campaign_count < MAX_CAMPAIGNS)
#define IS_CURRENT(slot) (GET(self, SLOT) != slot && campaigns[slot].term >= GET(self, TERM))
#define CAN_VOTE(slot) (CAN_ELECT && IS_CURRENT(slot) && !GET(self, IS_COUNTED(slot)) && \
	(campaigns[slot].state == CANDIDATE && IS_VERIFIED(self) || \
	 campaigns[slot].state == JOINT_CANDIDATE && GET(self, IS_INVITED(slot)) && campaigns[slot].term > GET(self, TERM)))
#define CAN_APPEND(slot) (campaigns[slot].state == LEADER && IS_CURRENT(slot) && (IS_VERIFIED(self) || GET(self, SPONSOR) == slot))
#define CAN_LOG_BOOT_ENTRY(slot) (campaigns[slot].state == LEADER && entry_count < MAX_ENTRY && !IS_VERIFIED(self))

active proctype cluster() {
	d_step {
		entries[0].ancestors = 1;
		for (i : 0 .. VOTERS - 1) { SET(i, TRUST, VERIFIED) }
		i = 0
	}
	do
	:: atomic {
		select (self : 0 .. VOTERS - 1); skip;
		if
		:: CAN_CAMPAIGN && IS_VERIFIED(self) && GET(self, TERM) < MAX_TERM ->
			select (max_term : GET(self, TERM) + 1 .. MAX_TERM); skip;
			select (choice : 1 .. (1 << VOTERS) - 1); skip;
			d_step { choice = choice | 1 << self; campaign(); skip }
		:: CAN_CAMPAIGN ->
			select (choice : 1 .. (1 << VOTERS) - 1); skip;
			d_step { choice = choice | 1 << self; start_joint_recovery(); skip }
		:: campaign_count > 0 ->
			select (choice : 1 .. campaign_count); skip;
			if
			:: d_step { CAN_VOTE(choice) -> vote(); skip }
			:: d_step { CAN_APPEND(choice) -> accept_append(); skip }
			:: d_step { CAN_LOG_BOOT_ENTRY(choice) -> append_entry(choice); SET(self, BOOT_ENTRY, entry_count) }
			:: else
			fi;
			skip
		:: d_step { catch_up(); skip }
		:: d_step {
			empty_disk_count < EMPTY_DISKS -> empty_disk_count++;
			restart(EMPTY); SET(self, HAS_LOST_DISK, 1); SET(self, TERM, 0); SET(self, HAS_VOTED, 0); SET(self, LAST, 0)
		}
		:: old_disk_count < OLD_DISKS -> /* returns with any earlier term and any log of that age */
			select (max_term : 0 .. GET(self, TERM)); skip;
			select (choice : 0 .. entry_count); skip;
			d_step {
				old_disk_count++;
				restart(PRESUMED); SET(self, HAS_LOST_DISK, 1); SET(self, TERM, max_term); SET(self, HAS_VOTED, 0);
				SET(self, LAST, (entries[choice].term <= max_term -> choice : 0))
			}
		fi;
		d_step { finish_step() }
	}
	od
}
