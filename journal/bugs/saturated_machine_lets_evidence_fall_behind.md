# saturated_machine_lets_evidence_fall_behind
Status: fixed
- **Found by:** a model that ran 6,000 routers on 40 machines.
- **Symptom:** 70 working tunnels read `unconfirmed` during the initial load, while some hosts stole 36 to 49% of the CPU time.
- **Cause:** While its loop was late, a [liveness thread](../liveness-thread.md) looked for overdue evidence only every 100 ms, since most of that belongs to broken LSPs. A hop's allowance is at most 60 ms, so evidence that had fallen behind never caught up.
  The simulator shows this cause. The run on many machines was not traced.
- **Fix:** Evidence that is overdue by under 300 ms gets every look, which is one in 40 ms there.

  `down` events of two tunnels in 60 s on a simulated chain whose loops are late, for two seeds. Each process is paused for 40% of the time:

  | Links | Mean pause | Before | After | With a look every 20 ms |
  | --- | --- | --- | --- | --- |
  | 45 | None | 0; 13 | 0; 0 | 0; 0 |
  | 30 | 30 ms | 93; 107 | 0; 0 | 0; 0 |
  | 15 | 60 ms | 26; 26 | 7; 2 | 5; 3 |
  | 60 | 10 ms | Not run | 157; 181 | 0; 0 |

- **Limit:** Pauses that add up to over 200 ms along a path, and paths of over about 50 links through saturated machines. A look every 20 ms would serve those paths, but doubles the bound on the rate of keepalives, which ended an earlier collapse.
- **Test:** `LivenessThreadTest.EvidenceCatchesUpAfterPausesOnASaturatedMachine`.
