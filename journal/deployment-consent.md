# Consent is counted against what runs

Six bugs let `config generate` abandon a router's copies without `--accept-data-loss`. All took the last generated plan for the running one, or a
host's name for its disk.

## Decision

`plan.json` keeps, for each router, every state that may still be in force: where its API was (`former_apis`), and on which machines its copies
were (`former_copies`). A change must be safe from each of them. A ready router's answer replaces them with what it runs.

`check --redundant` records a completed rollout too. Without that, this ordinary sequence needed consent with three hosts: replace one machine,
pass the gate, and lose another. The dead routers can no longer say that their replicas were refilled.

## Options that were rejected

- **One confirmed plan for the whole network.** One dead router would block every confirmation.
- **Routers follow their address when host names are reused.** A renumbered hosts file cannot be told from one whose addresses have shifted, and the
  wrong guess loses every tunnel. So such a change needs consent, and only a rename to an unused name is free.
- **Writing `plan.json` last.** After an interrupt, the new values in some files would count as the operator's edits. The plan is written first, with
  the renames and settings that are still pending.

## A network that never ran

`copies_on_one_host` generates 60 routers on 6, 5 and 4 hosts, starts none, and expects no two copies on one host.

No rule can treat that as a special case. Copy `network` after the first run, deploy the copy, save tunnels, and stop the routers: the files, the
arguments and the refused connections of the next two runs are the same. Access times were tried as evidence, and
[lost data](bugs/unread_files_hide_deployed_network.md). So the result must be safe for a network that runs the first plan.

| Result of the third run | Routers with two copies on one host | With three copies abandoned | With two replicas removed |
| --- | --- | --- | --- |
| 0.2.0 | 0 | 6 | 14 |
| Without groups | 32 | 0 | 0 |
| Now | 0 | 0 | 0 |

Without groups, an exhaustive search over the hosts of the moved routers, with any one replica replaced, found no safe and perfect result once the second run has
placed its routers. One exists if that run knows which host goes next (the first one found has 20, 20, 10 and 10 routers on the hosts). But the search took
the first plan as given. If that has groups of four routers that are each other's replicas, any hosts can go without a replacement. Other plans complete
the spread by rollouts.

## Test

`tests/unit/formats/deployment/plan_change_property_test.cc` runs random sequences against a model of the processes and their copies. It found one
more case: a replaced replica that moved back to its old machine made its owner refuse the file, although the owner's own copies had not changed.

The test fails with each of seven fixes removed: the earlier states, the disk by address, the check of a reinstated router, the query of a returning
one, the query of a retired replica, the refusal of a removal during a move, and the reserved ports.
