"""How many requests each endpoint of a store gets. That goes by timeouts, and so needs the test's clock."""

from event_clock import on_clock
from stores.test_backends import read_beside_an_unaware_endpoint

pytestmark = on_clock


def test_an_endpoint_that_lacks_objects_stays_in_use(owned, minio):
    assert len(read_beside_an_unaware_endpoint(owned, minio).requests) > 100
