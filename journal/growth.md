# 0.3.0 with 2,000 and 6,000 routers

## The question for many machines

One machine with 32 cores holds 2,000 routers at 63 a core. 6,000 need about 110 GB, and 188 routers would share each core. It also has no network
between its routers, and no part that can lose power by itself. The simulator omits TLS handshakes, SQLite and the kernel. So one question is left:

**At 6,000 routers and 19 a core, does a machine's power loss and return during the burst break a promise or lose another adjacency, also with paths twice as long
and a fifth of the links between machines?** [0.1.0](scale.md#6000-routers-at-19-a-core) lost 42 to 175.

The least that answers it is 40 machines with 8 cores, and one for the driver.
