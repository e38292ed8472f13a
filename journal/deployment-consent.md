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

## Test

`tests/unit/formats/deployment/plan_change_property_test.cc` runs random sequences against a model of the processes and their copies. It found one
more case: a replaced replica that moved back to its old machine made its owner refuse the file, although the owner's own copies had not changed.

The test fails with each of seven fixes removed: the earlier states, the disk by address, the check of a reinstated router, the query of a returning
one, the query of a retired replica, the refusal of a removal during a move, and the reserved ports.
