"""Fixtures for tests on real processes. POMONA_BIN names the directory of the executables."""
import contextlib
import re

import pytest

from deployed_network import Network
from lab_harness import Lab, make_ring, reserve_port_block


def stop_lab(lab):
    """Also fails the test if a router has logged a broken invariant or a sanitizer's finding."""
    lab.run("lab", "down")
    for path in lab.directory.glob("routers/*/pomonad.log"):
        log = path.read_text(errors="replace")
        assert not re.search("broken invariant|Sanitizer|runtime error:", log), f"{path}:\n{log[-8000:]}"


@pytest.fixture
def reserve_ports():
    """A function that returns the first of 49 consecutive free ports, reserved until the test ends."""
    with contextlib.ExitStack() as reservations:
        def reserve_block():
            reservation, first_port = reserve_port_block()
            reservations.enter_context(reservation)
            return first_port
        yield reserve_block


@pytest.fixture
def create_lab(tmp_path, reserve_ports):
    """A function that returns a new Lab, started if it gets a topology. The test's end stops every lab."""
    with contextlib.ExitStack() as cleanup:
        labs = []

        def create(topology=None, *arguments):
            lab = Lab(tmp_path / f"lab{len(labs)}", reserve_ports())
            labs.append(lab)
            lab.directory.mkdir()
            cleanup.callback(stop_lab, lab)
            if topology:
                lab.start(topology, *arguments)
            return lab
        yield create


@pytest.fixture
def ring(create_lab):
    """A running ring of r0 to r3, with the links r0_r1, r1_r2, r2_r3 and r3_r0."""
    return create_lab(make_ring())


@pytest.fixture
def network(tmp_path, reserve_ports):
    """A generated network, whose routers are killed after the test."""
    network = Network(tmp_path, reserve_ports())
    yield network
    network.stop_routers(*network.processes)
