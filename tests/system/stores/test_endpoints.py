"""How many requests a store's endpoints get. That goes by timeouts, and so needs the test's clock.

The sanitizers cannot have that, so test_backends.py plays the same scenes for them, and counts nothing.
"""

from event_clock import on_clock
from stores.test_backends import (LASTING_ERRORS, read_beside_an_unaware_endpoint, write_to_a_refusing_store,
                                  write_beside_dead_and_silent_endpoints, write_to_a_slow_cluster)

pytestmark = on_clock


def test_an_endpoint_that_lacks_objects_stays_in_use(owned, minio):
    assert len(read_beside_an_unaware_endpoint(owned, minio).requests) > 100


@LASTING_ERRORS
def test_store_does_not_retry_a_lasting_error(owned, minio, status, code):
    assert len(write_to_a_refusing_store(owned, minio, status, code).requests) == 1


def test_store_leaves_out_dead_and_silent_endpoints(owned, minio):
    assert 0 < write_beside_dead_and_silent_endpoints(owned, minio).connections() < 15  # of 300 requests


def test_store_waits_for_a_cluster_that_is_only_slow(owned, minio):
    # Five objects, and the one repeat that it takes to learn the pace.
    assert len(write_to_a_slow_cluster(owned, minio)) <= 6
