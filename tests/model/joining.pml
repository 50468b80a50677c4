/* A site never takes an ACK for a user that its upper node has ended, through a removal, an addition and a
 * replacement together (docs/users.md). Any step may be put off for ever. The site never reads the map.
 * Servers that restart while the upper node is away forget their fence: the tripwire is for that.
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
bool joining, away;

#ifdef NO_SERVER_FENCE
#define willing 7
#else
#define willing ((view >= fence[0]) | (view >= fence[1]) << 1 | (view >= fence[2]) << 2)
#endif

inline answer(s) { fence[s] = ending; answered = answered | 1 << s }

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

  /* The site is cut off, another joins in its place, and it returns with nobody to remember that. */
  :: atomic { !away -> away = true }
  :: atomic { away && saved % 2 == 0 && users < 3 -> users++ }
  :: atomic { away -> away = false;
#ifndef NO_LEASE
              joining = true
#endif
            }

  :: atomic { !away && saved % 2 == 0 -> take_view() }
  :: atomic { !away && joining && saved % 2 == 0 && !ending -> take_view(); own_users = users; joining = false }
  :: atomic { !away && !joining && two(willing) -> assert(own_users == users) }
  od
}
