/* Replacement (docs/guarantees.md), for one site, its upper node and three servers, each a failure domain.
 *
 * Every step is atomic, and any may be put off for ever. There is no clock. The site is replaced, and its first start
 * may run on. Servers restart, and lose their disks. Server 0 is replaced while it runs on, and returns.
 * It is checked that no ACK goes to a user that has been ended, and that a server's
 * "I hold nothing" proves nothing if its replacement held a block.
 * Each NO_ macro takes one rule away, and must give a counterexample.
 */
#define ALL 7
#ifndef FAULTS
#define FAULTS 3
#endif
#define bit_of(s) (1 << (s))
#define has(set, s) (((set) >> (s)) & 1)
#define drop(set, s) set = set & ~bit_of(s)
#define two(set) ((set) & ((set) - 1))

byte faults;

/* The site. */
bool replaced;  /* the upper node has heard its replacement, and is ending its users */
bool ended;
byte knows, on_disk; /* the servers that know of the replacement */
byte answered;

/* Servers from a new folder. */
byte known = ALL; /* those that have made themselves known */
byte unheard;     /* those whose present start the upper node has not heard of */
byte witnesses[3]; /* of each, the servers that have heard its present folder */
byte counted[3];   /* and those that have answered its present start */

/* Server 0's first start, while its replacement has the address. */
bool is_away, is_back;
bool held;      /* a block was acknowledged by the replacement and server 1 */
byte remember;  /* the servers, and as bit 3 the upper node, that know of the replacement */

#ifdef NO_NEWCOMER
#define serving ALL
#else
#define serving known
#endif

#ifdef NO_TWO_DOMAINS
#define enough(set) (set)
#else
#define enough(set) two(set)
#endif

#ifdef NO_KNOWN_WITNESS
#define may_witness ALL
#else
#define may_witness known
#endif

/* A round counts only within one view. */
inline upper_hears(s) {
  answered = (has(unheard, s) -> 0 : answered);
  drop(unheard, s);
  remember = remember | (s == 0 && is_away -> 8 : 0)
}

inline new_folder(s) {
  drop(knows, s); drop(on_disk, s); drop(known, s); drop(remember, s);
  unheard = unheard | bit_of(s);
  witnesses[s] = 0; counted[s] = 0;
  drop(witnesses[0], s); drop(witnesses[1], s); drop(witnesses[2], s)
}

inline hear_of(other, s) {
  if
  :: has(witnesses[other], s) -> upper_hears(other)
  :: else
  fi
}

inline recognise(s, by) {
  witnesses[s] = witnesses[s] | bit_of(by);
  counted[s] = counted[s] | bit_of(by);
  remember = remember | (s == 0 && is_away -> bit_of(by) : 0);
#ifndef NO_HANDOVER
  knows = knows | has(knows, by) << s;
#endif
  /* It is saved together with what it was told. */
  if
  :: enough(counted[s]) -> known = known | bit_of(s); counted[s] = 0; on_disk = on_disk | (knows & bit_of(s))
  :: else
  fi
}

inline server_steps(s) {
  if
  /* It hears the replacement, or is asked about the site's users. */
  :: replaced -> knows = knows | bit_of(s)
  :: has(knows, s) -> on_disk = on_disk | bit_of(s)
#if defined(NO_FENCE)
  :: replaced ->
#elif defined(NO_SAVE_FIRST)
  :: has(knows, s) && replaced ->
#else
  :: has(on_disk, s) && replaced ->
#endif
     upper_hears(s);
#ifndef NO_HEARSAY
     hear_of(0, s); hear_of(1, s); hear_of(2, s);
#endif
     answered = answered | bit_of(s)
  :: faults < FAULTS -> faults++; counted[s] = 0; unheard = unheard | bit_of(s);
#ifdef NO_DISK
     drop(on_disk, s);
#endif
     knows = (knows & ~bit_of(s)) | (on_disk & bit_of(s))
  :: faults < FAULTS && !is_away && !is_back -> faults++; new_folder(s)
  :: !has(known, s) -> upper_hears(s); known = known | bit_of(s);
#ifndef NO_HANDOVER
     knows = knows | replaced << s; on_disk = on_disk | replaced << s
#endif
  :: !has(known, s) && has(may_witness, (s + 1) % 3) -> recognise(s, (s + 1) % 3)
  :: !has(known, s) && has(may_witness, (s + 2) % 3) -> recognise(s, (s + 2) % 3)
  fi
}

active proctype pool() {
end:
  do
  :: atomic { !is_back -> server_steps(0) }
  :: atomic { !is_back -> server_steps(1) }
  :: atomic { !is_back -> server_steps(2) }

  :: atomic { !replaced && !is_away && !is_back -> replaced = true }
#ifdef NO_QUORUM
  :: atomic { answered -> ended = true }
#else
  :: atomic { two(answered) -> ended = true }
#endif
  /* Two servers that know no better acknowledge a block of the first start. */
  :: atomic { two(serving & ~knows) -> assert(!ended) }

  :: atomic { !replaced && !is_away && !is_back && known == ALL -> is_away = true; new_folder(0) }
  :: atomic { is_away && (serving & 3) == 3 -> held = true }
  :: atomic { is_away -> is_away = false; is_back = true }
  /* Server 1 is silent or harmed, and the site has gone. Servers 0 and 2 say that they are intact, and hold nothing. */
#ifdef NO_HEARSAY
  :: atomic { is_back && !has(remember, 3) -> assert(!held) }
#else
  :: atomic { is_back && !has(remember, 3) && !has(remember, 2) -> assert(!held) }
#endif
  od
}
