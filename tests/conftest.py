"""Settings for all pytest tests."""
import collections
import itertools


def pytest_collection_modifyitems(items):
    """Interleave the modules. xdist gives a worker consecutive tests, and the slow ones are neighbors."""
    counters = collections.defaultdict(itertools.count)
    items.sort(key=lambda item: next(counters[item.path]))
