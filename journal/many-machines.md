# A machine's loss on many machines

## The questions

One machine cannot answer them: its survivors inherit the cores of the lost routers, its links have no real network, and 6,000 routers need 110 GB and 320 cores.

**A. Do four machines of 8 cores, with `pomona-600`, restore 97% of the planner's bandwidth at the hold time plus 200 ms after one machine's silent loss in the burst, with no violation, and with at most 40 CPU s on the survivors in the next 7.5 s?**
0.3.0 had 87 to 99% after 2 s and took 124 CPU s, and three of six runs broke P2. It takes four machines, and one for the driver.

**B. With `pomona-6000` at 19 routers a core, what saturates the neighbors of a lost machine, and do its loss and return still break a promise?**
[0.3.0](growth.md#after-the-changes-for-a-lost-region) had 15% and 61,374 violations, and was not profiled. It takes 40 machines of 8 cores, and one for the driver.

The liveness thread, the repairs around a lost region and the head-ends changed much after the first run of B, and no smaller network had shown its violations. So B is asked again before those changes are final.
