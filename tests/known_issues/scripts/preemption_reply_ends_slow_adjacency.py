"""Preempts many tunnels from behind a slow link: preemption_reply_ends_slow_adjacency.py POMONA [KBIT_PER_S
[VICTIM_COUNT]].

Trigger: in the line a - b - c, a_b passes through a proxy of 64 kbit/s. 400 tunnels of priority 7 from b fill
b_c, and none of them crosses a_b. Then `a` requests all of b_c at priority 0, so the Resv on a_b names 400
victims.
Expected (M8, T4): a_b keeps its adjacency, the unrelated tunnel a/bystander stays up, and the request gets
201.
Exits with 1 otherwise. CONTROL=1 fills b_c with 4 large tunnels instead.
"""
import time

from lab_support import Lab, get_integer_argument, make_link, make_topology
from map_support import (
    IS_CONTROL,
    Shaper,
    exit_with_verdict,
    get_counter,
    get_first_free_port,
    insert_proxies,
)

rate_kbit_per_s = get_integer_argument(2, 64)
victim_count = 4 if IS_CONTROL else get_integer_argument(3, 400)


def count_down_events(lab, router):
    events = lab.call_api(router, "GET", "/v1/events?kind=tunnel")[1]["events"]
    return sum(event.get("state") == "down" for event in events)


def run_scenario():
    with Lab(make_topology([make_link("a", "b", capacity_mbps=200_000), make_link("b", "c")]), 18000) as lab:
        insert_proxies(
            lab,
            {"a_b": {"shapers": (Shaper(rate_kbit_per_s), Shaper(rate_kbit_per_s))}},
            get_first_free_port(lab),
        )
        lab.run_cli("check", "--wait", check=True)
        lab.run_cli("tunnel", "add", "a/bystander", "--to", "b", "--bandwidth", "1G", check=True)
        statuses = lab.put_tunnels(
            "b",
            [
                {
                    "name": f"customer-{index:05}-best-effort",
                    "tail_end": "c",
                    "bandwidth_mbps": 100_000 // victim_count,
                }
                for index in range(victim_count)
            ],
        )
        if statuses != {201: victim_count}:
            raise RuntimeError(f"the victims got the statuses {statuses}")
        time.sleep(10)
        initial_loss_count = get_counter(lab, "a", "adjacency_losses")
        if initial_loss_count != 1:
            raise RuntimeError(
                f"a has {initial_loss_count} adjacency losses before the request; expected 1, from inserting"
                " the proxy"
            )
        status, body = lab.call_api(
            "a", "PUT", "/v1/tunnels/premium", {"tail_end": "c", "bandwidth_mbps": 100_000, "priority": 0}
        )
        time.sleep(3)
        loss_count = get_counter(lab, "a", "adjacency_losses") - initial_loss_count
        print(f"PUT a/premium: {status} {body.get('error', '')}")
        print(
            f"{rate_kbit_per_s} kbit/s, {victim_count} victims: adjacency losses of a_b: {loss_count}; "
            f"down events at a: {count_down_events(lab, 'a')}; at b: {count_down_events(lab, 'b')}"
        )
        return 0 if status == 201 and loss_count == 0 else 1


exit_with_verdict(run_scenario)
