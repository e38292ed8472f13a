// Conditions that must last for many seconds before they harm a database or an adjacency. Random disturbances
// end too soon for that, and the audit after them runs without churn.
#pragma once

#include "testbed/checked_sim/checked_simulator.h"

namespace pomona {

// Each requires a converged network without faults, drains or tunnels, and leaves one.

// Fills a router's only link with evidence, and checks that a record still crosses it.
void check_link_full_of_evidence(CheckedSimulator& network, Random& random);
// Puts all links behind one bottleneck, and submits a burst of requests. No adjacency may end.
void check_shared_bottleneck(CheckedSimulator& network, Random& random);
// Removes links that are down from the router with the most links, and checks under churn that loads reach
// every database.
void check_removal_of_down_links(CheckedSimulator& network, Random& random);
// Slows both ends of a link down until each runs once in 2 s. Their adjacency must last.
void check_growing_overload(CheckedSimulator& network, Random& random);
// Lets one neighbor alone see a boot with a high incarnation, restarts the router with a lower one, and heals
// the partition. The old record must take no tunnel down.
void check_record_of_earlier_boot(CheckedSimulator& network, Random& random);

}  // namespace pomona
