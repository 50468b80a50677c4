# H83: nodes never follow the map again after etcd is restored

**Status:** mended in 0.7.0

**Found by** a model that played cases from etcd's issue tracker on real processes.

**How it showed.** After the documented restore, nodes that were logged in kept `map_unreachable` at 1 and obeyed no command. So they did behind a gateway that closes the connection on a bad token. A user that was given before `auth enable` could not read the map, and an etcd without its gateway gave a bare 404.

**Cause.** A token was dropped only if etcd refused it in known words. A simple token names the log's index at its login, and a restored etcd, which counts from 1 again, does not answer until it has reached that index.

**Fix.** Any failed request costs the token. The one exception is a refusal of the user within 8 s of the login, so that a user without the right does not log in at every look. With several endpoints the next login is at the next one, so a member that hangs is not waited for twice. A login that finds authentication off goes on without a token, and the 404 names the gateway.

**Test.** `membership.SecureEtcd.ATokenFromBeforeARestoreIsGivenUp`, `Etcd.ATokenIsGivenUpHoweverItIsRefused`, `Etcd.AUserWorksBeforeAndAfterAuthenticationIsTurnedOn` and `Etcd.AMissingGatewayIsNamed`.

**Cost.** Every node logs in once more after an outage of etcd. With a single endpoint that hangs, a look takes 6 s to fail and not 3.
