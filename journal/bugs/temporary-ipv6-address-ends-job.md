# A job ends when a temporary IPv6 address expires

**Found by** an independent tester (a model).

**How it showed.** Under `use_tempaddr=2`, a healthy job ended with "has been silent" when Linux removed an old temporary address.

**Cause.** Linux gave the launcher's call that address as its source, and the data takes the address that reached the rendezvous.

**Fix.** Launchers ask for a permanent source, by `IPV6_PREFER_SRC_PUBLIC`. That also keeps their own connections alive.

**Cost.** None.

**Test.** `network.TemporaryAddress`.
