/* A site never takes an ACK for a user that its upper node has ended, through a removal, an addition and a
 * replacement together (docs/users.md). Any step may be put off for ever. The site never reads the map.
 * Servers forget their fence if they restart, here only while the site is away. lineages.pml has the rest.
 * Each NO_ macro takes one rule away, and must give a counterexample.
 */
#define two(set) ((set) & ((set) - 1))

byte version;   /* of the store. The site is out at odd versions */
byte saved;     /* by the upper node */
byte users;     /* the upper node's generation */
byte ending;    /* the version for which it is ending them, or 0 */
byte answered;  /* the servers that have answered for that */
byte fence[3];  /* each server refuses views below this version */

byte own_users, view, since;
bool joining, away, in_doubt;
byte old_boots; /* the servers that have run since before its absence */
byte replaced;  /* the servers that know of a replacement */

#ifdef NO_SERVER_FENCE
#define willing 7
#else
#define willing (((view >= fence[0]) | (view >= fence[1]) << 1 | (view >= fence[2]) << 2) & ~replaced)
#endif

inline answer(s) { fence[s] = ending; answered = answered | 1 << s }

#ifdef NO_OLD_BOOTS
#define witnesses willing
#else
#define witnesses (willing & old_boots)
#endif

inline restart(s) { fence[s] = 0; replaced = replaced & ~(1 << s); old_boots = old_boots & ~(1 << s); answered = 0 }

inline take_view() {
  view = saved;
#ifndef NO_REJOIN
  joining = joining || saved > since;
#endif
  since = saved
}

active proctype pool() {
end:
  do
  :: atomic { version < 4 -> version++ }
  :: atomic { saved < version -> saved++ }
  :: atomic { saved < version -> saved = version }

  /* The upper node takes a removed site for silent, and ends its users once all but one domain has answered. */
  :: atomic { saved % 2 && !ending && users < 3 -> ending = saved; answered = 0 }
  :: atomic { ending -> answer(0) }
  :: atomic { ending -> answer(1) }
  :: atomic { ending -> answer(2) }
  :: atomic { ending && two(answered) -> users++; ending = 0 }

  /* The site is cut off, and another joins in its place. Its users end once all but one domain know that. */
  :: atomic { !away && !in_doubt -> away = true; old_boots = 7 }
  :: atomic { away && saved % 2 == 0 && users < 3 -> users++; replaced = replaced | 3 }
  :: atomic { away && saved % 2 == 0 && users < 3 -> users++; replaced = replaced | 6 }
  :: atomic { away -> restart(0) }
  :: atomic { away -> restart(1) }
  :: atomic { away -> restart(2) }
  :: atomic { away -> away = false;
#ifndef NO_LEASE
              in_doubt = true
#endif
            }
  :: atomic { in_doubt -> in_doubt = false; joining = true } /* it hears its upper node */
  :: atomic { in_doubt && two(witnesses) -> in_doubt = false }

  :: atomic { !away && saved % 2 == 0 -> take_view() }
  :: atomic { !away && joining && saved % 2 == 0 && !ending -> take_view(); own_users = users; joining = false }
  :: atomic { !away && !joining && !in_doubt && two(willing) -> assert(own_users == users) }
  od
}
