/* The proof that no copy is left (docs/guarantees.md), for one site and one of its blocks.
 *
 * Every step is atomic, and any may be put off for ever, which is a split, a pause or a lost datagram. There is no
 * clock. Reports and vouches only ever add trust, so they arrive at once, which is the worst case. A view's number
 * stands here as the set of servers whose present boots had been noted by then.
 * With LAGGING_COPY the upper node may read an old map. Without it, a server may start with no map.
 * Each NO_ macro takes one rule away, and must give a counterexample.
 */
#define N 3 /* servers, each a failure domain */
#define ALL 7
#ifndef FAULTS
#define FAULTS 3 /* restarts of servers and of the upper node */
#endif
#define CHANGES 2 /* of the map */
#define bit_of(s) (1 << (s))
#define has(set, s) (((set) >> (s)) & 1)
#define drop(set, s) set = set & ~bit_of(s)
#define two(set) ((set) & ((set) - 1))

/* The store. Server 0 is the one that comes and goes: it is out at odd versions, and `since` is the version. */
byte version;
#define members(v) ((v) % 2 -> 6 : ALL)

/* Servers. */
byte up = ALL, holds, intact;
byte kept_fence; /* the servers that remember a closed view without server 0 */
byte own_version; /* server 0's map */

/* Server 1 may be cut off and replaced, and return once its replacement has gone. */
bool is_away, away_intact;

/* The block and its site. */
bool sent, acked, site_gone;
byte ack_from; /* an ACK on its way */
bool has_view;
byte site_version;

/* The upper node. `saved` is kept with the cursors. */
byte saved, noted, closed;
bool fenced, emptied; /* the site, or the servers, closed a view without server 0 */
bool word; /* its map is from a read that began after the site had gone */
bool asking;
byte answered, unharmed, listed;
bool told_fence;

byte faults;

inline end_round() { asking = false; answered = 0; unharmed = 0; listed = 0; told_fence = 0 }

inline vouch() { intact = intact | closed; kept_fence = kept_fence | (fenced -> closed : 0) }

inline restart(s) {
  up = up | bit_of(s); drop(holds, s); drop(intact, s); drop(kept_fence, s);
  drop(noted, s); drop(closed, s)
}

/* A server serves only once the upper node is known to have saved the version that added it. */
#ifdef NO_SINCE
#define admitted(s) has(up, s)
#else
#define admitted(s) (has(up, s) && (s != 0 || own_version <= site_version))
#endif

#ifdef NO_FENCE
#define in_view(set) true
#else
#define in_view(set) (((set) & ~members(site_version)) == 0)
#endif

#ifdef NO_FRESH_READ
#define trusted true
#else
#define trusted word
#endif

#ifdef NO_MEMBERS_ONLY
#define doubled (listed == 0 || two(listed))
#else
#define doubled (listed == 0 || two((listed & members(saved))))
#endif

/* The pure function. */
#define irrelevant (saved % 2 && (fenced || told_fence || (trusted && emptied)) -> 1 : 0)
#define harmed (ALL & ~unharmed & ~irrelevant)
#define unaccounted (harmed & ~answered & ~(saved % 2 && trusted -> 1 : 0))

inline server_steps(s) {
  if
  :: has(up, s) && faults < FAULTS -> faults++; restart(s);
     if
     :: s != 0
     :: s == 0 -> own_version = version - version % 2
#ifndef LAGGING_COPY
     :: s == 0 -> own_version = 0 /* it cannot reach the store */
#endif
     fi
  :: sent && !has(holds, s) && admitted(s) && (!site_gone || holds & up) &&
     (!acked || has(members(saved), s)) -> holds = holds | bit_of(s) /* it decodes, or is sent a copy */
  :: has(up & ~noted, s) -> noted = noted | bit_of(s); end_round() /* a round counts only within one view */
  :: asking && has(up & noted & ~answered, s) ->
     answered = answered | bit_of(s);
     listed = listed | (holds & bit_of(s));
     unharmed = unharmed | ((intact | closed) & bit_of(s));
     told_fence = told_fence || has(kept_fence, s)
  fi
}

active proctype pool() {
end:
  do
  :: atomic { server_steps(0) }
  :: atomic { server_steps(1) }
  :: atomic { server_steps(2) }

  :: atomic { !is_away && faults < FAULTS -> faults++; is_away = true;
              away_intact = has(intact, 1); restart(1) }
  /* Anybody who remembers the replacement stops it. If nobody does, it has been cut off, and its vouch has lapsed.
   * The pool names no gap for a short absence alone, which is outside this model: see journal/bugs/L20-*.md. */
  :: atomic { is_away -> is_away = false; restart(1);
#ifdef NO_LAPSE
              intact = intact | (away_intact -> 2 : 0);
#endif
              away_intact = false }

  /* The operator removes a server that is dead, and starts one after adding it. */
  :: atomic { version < CHANGES && version % 2 == 0 -> version++; up = up & 6; holds = holds & 6 }
  :: atomic { version < CHANGES && version % 2 == 1 -> version++; restart(0);
              if
              :: own_version = version
#ifndef LAGGING_COPY
              :: own_version = 0
#endif
              fi }

  /* The upper node reads the store, and saves what it read before it acts on it. */
  :: atomic { saved != version || (site_gone && !word) ->
              saved = version; word = site_gone; end_round() }
#ifdef LAGGING_COPY
  :: atomic { saved + 1 < version -> saved++; word = site_gone; end_round() }
  :: atomic { site_gone && !word -> word = true }
#endif
  :: atomic { faults < FAULTS -> faults++; noted = 0; closed = 0; fenced = false; emptied = false; word = false;
#ifdef NO_SAVE
              saved = (saved > 0 -> saved - 1 : 0);
#endif
              end_round() }

  /* The site takes a view, closes it if it has nothing unsafe from before, and sends its block. */
  :: atomic { !site_gone && saved >= site_version ->
              has_view = true; site_version = saved;
              if
              :: !sent -> closed = noted; fenced = fenced || saved % 2; vouch()
              :: true /* or its report is lost */
              fi }
#ifdef NO_ECHO
  :: atomic { has_view -> closed = noted; vouch() } /* an old report is replayed */
#endif
  :: atomic { !site_gone && !sent && has_view -> sent = true }
  :: atomic { !site_gone && !acked && two(holds & up) ->
              if
              :: (holds & 3) == 3 -> ack_from = 3
              :: (holds & 5) == 5 -> ack_from = 5
              :: (holds & 6) == 6 -> ack_from = 6
              fi }
  :: atomic { ack_from && !site_gone && in_view(ack_from) -> acked = true; ack_from = 0 }
  :: atomic { ack_from -> ack_from = 0 } /* its deadline passes */
  :: atomic { !site_gone -> site_gone = true; ack_from = 0; end_round() }

  /* A round of the question. While the site may be alive, it waits out the deadline of any ACK on its way. */
#ifdef NO_WAIT
  :: atomic { !asking -> asking = true }
#else
  :: atomic { !asking && !ack_from -> asking = true }
#endif
  /* The servers close the view in the site's place. */
  :: atomic { asking && !two(harmed) && doubled ->
              closed = noted; emptied = emptied || saved % 2; vouch(); end_round() }
  /* The user ends. */
  :: atomic { asking && site_gone && !(two(harmed) && unaccounted) ->
              if
              :: acked && !listed ->
                 assert(two(harmed)); /* never in silence */
                 assert((holds & up & ~answered & ~irrelevant) == 0) /* nor while a silent server of the view has it */
              :: else
              fi;
              break }
  od
}
