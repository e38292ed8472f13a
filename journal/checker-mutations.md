# Can the checkers fail?

## Problem

100,000 clean seeds mean nothing if the checkers cannot see a broken promise, or if the faults never reach the
mechanism that keeps it. So each safety mechanism is broken on purpose, and exploration must notice.

## Options

| Option | Outcome |
| --- | --- |
| Switches in the product that disable a mechanism | Rejected: a production binary would contain a way to lose data |
| Text replacements listed inside the script | The first version. It worked, but a mutation could not be read or applied by itself |
| One patch for each mutation, applied to a copy | Chosen. One line of context, so that most refactorings leave a patch valid |

The first script had no control: a seed that failed for an unrelated reason would have counted as a detection for
every mutation. It now runs the unchanged source last, up to the largest seed that detected anything.

## Results

`make test-mutations` at commit ce5dbee took under 4 minutes with 14 jobs and a compiler cache. The unchanged source passed
seeds 1 to 4,833. An earlier run, at edf02fb, also detected all eight; its seeds show how much they move with the code.

| Mechanism | Patch | First seed | At edf02fb | Finding |
| --- | --- | --- | --- | --- |
| Ledger check | `ledger_admits_too_much` | 40 | 6 | P1: reservations sum to 8,046 Mbit/s on a link with 8,000 reservable |
| fsync order | `replica_acknowledges_before_sync` | 4,833 | 2,805 | P2: a saved tunnel differs from what was acknowledged |
| Quorum | `commit_needs_no_replica` | 128 | 5 | P2: a tunnel is saved although the replies imply that it is absent |
| Catch-up | `catch_up_ignores_newer_state` | 1 | 1 | P2: an acknowledged tunnel is absent |
| Catch-up | `catch_up_trusts_restarted_replicas` | 1,103 | 1,103 | P2: an acknowledged drain is lost |
| Version jump | `no_version_jump` | 264 | 276 | P2: a tunnel is down although a path has room |
| Lease | `lease_outlasts_the_deadline` | 6 | 6 | P3: a tunnel is reported up 2 s after its link failed |
| Lease | `adjacency_loss_keeps_downstream_state` | 3 | 3 | A leak: a link reserves bandwidth for a tunnel that is not up on it |

The ledger patch also disables the ledger's own invariant. Otherwise the router would abort first, and the run would
say nothing about the checker.

The two subtle durability mutations need over a thousand seeds, so the 200 of `make test` do not replace a long run
after a change to the request log.

Segment repair added five patches. At dce48e5 exploration detects them at these seeds:

| Patch | First seed | Finding |
| --- | --- | --- |
| `repair_skips_admission` | 3 | P3: a tunnel is up without a reservation on its bypass |
| `repair_is_reported_before_admission` | 7 | The same, at the branch point |
| `splice_keeps_bypassed_hops` | 10 | A leak |
| `abandoned_repair_keeps_its_suffix` | 40 | A link reserves more for a tunnel than it is up with |
| `superseded_repair_is_joined` | 426 | A tunnel loses a working path |

After the fixes of the send window and of repairs, exploration detected three patches only through a seed that fails without
them too, which the control run exposed. The overload bug had no patch. Each got a procedure that sets up its condition:

| Patch | Procedure | Failing seeds |
| --- | --- | --- |
| `superseded_repair_is_joined` | Two adjacent links fail 1 to 100 ms apart, beside queues | 3 of 1,240 |
| `old_boot_record_is_applied` | One neighbor alone sees a boot with a high incarnation, and returns after the next boot | 4 of 957 |
| `lease_ignores_slipping_ticks` | Both ends of a link slow down to one run in 2 s | 3 of 107 |
| `evidence_starves_records` | The link that evidence fills also has 128 kbit/s. At 64 kbit/s, records now cross without their share | 4 of 40 runs of the procedure |

The overload patch removes one of that bug's five fixes. Only the scenarios of `overload_test.cc` cover the batching and the planning.

A refactoring can outdate a patch, and CI does not run the mutations. So `tests/mutations/test_patches.py` applies each one in a
dry run, without fuzz. That cannot show that a patch still means the same: `catch_up_ignores_newer_state` was detected, but only as an
owner that stays not ready, because a later guard refuses a state that a copy is ahead of. In 30 seeds it broke P2 in none.
The patch now removes that guard too, and seed 2 loses acknowledged tunnels.

## What this does not show

- A hop that waits forever for its repair breaks no promise, because the head-end's own deadline and the evidence end
  the LSP too. So exploration does not detect that mutation. Three scenarios do, such as `Repair.LateRepairDoesNotTouchTheNewerLsp`.
- One mutation was not detected in 4,000 seeds: letting a frame renew the lease from its arrival and not from its
  echoed timestamp. It adds at most one short pause to a detection, so it breaks P3's 2 s only in a chain of a silent
  cut, a pause and a second silent failure, each at its worst moment. The scenario
  `FailureDetection.FramesBufferedDuringAPauseDoNotRenewTheLease` checks the lease's own bound instead.
- The simulator replaces SQLite, so the fsync mutation is in the protocol. A lab cannot detect a missing fsync either,
  because SIGKILL keeps the page cache. `SyncFailureTest` intercepts `fsync` to check the real store.
- The mutations ran in the simulator only. `lab run` uses the same checkers, from `verify/checks`.
