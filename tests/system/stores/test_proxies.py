"""A site's web proxy. Every name here leads to loopback, in a network of the test's own."""

import sys
from pathlib import Path

import pytest

from programs import Background, Sheaf, run, wait_until
from trees import write

STORE_AND_PROXY = """
import signal
from faulty_proxy import ScriptedServer
store = ScriptedServer(None, lambda *_: (400, "<Error><Code>AskedDirectly</Code></Error>"))
proxy = ScriptedServer(None, lambda *_: (403, "<html>Denied</html>"))
print(store.server_port, proxy.server_port, flush=True)
signal.pause()
"""


@pytest.fixture
def ask(owned, private_network, tmp_path):
    """ask(scheme, host, **variables) gives a command's error. A variable may hold {store} and {proxy}, the ports."""
    run(*private_network, "mount", "--bind", write(tmp_path / "hosts", b"127.0.0.1 s3.site.test gate\n"), "/etc/hosts")
    servers = Background([*private_network, sys.executable, "-Bc", STORE_AND_PROXY], tmp_path / "servers",
                         {"PYTHONPATH": str(Path(__file__).parents[1])})

    def error(scheme, host, code=1, **variables):
        store, proxy = wait_until(servers.out.read_text, "the servers").split()
        env = {name: value.format(store=store, proxy=proxy) for name, value in variables.items()}
        env |= {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"}
        return owned(Sheaf, f"s3:{scheme}://{host}:{store}/b", env, private_network)("snapshots", code=code).stderr
    yield error
    servers.kill()


def test_no_proxy_is_obeyed_in_the_forms_that_sites_write(ask):
    for exempt in ({"no_proxy": "localhost,*.site.test"}, {"no_proxy": "s3.site.test:{store}"},
                   {"no_proxy": "localhost", "NO_PROXY": ".site.test"}):
        assert "AskedDirectly" in ask("http", "s3.site.test", http_proxy="gate:{proxy}", **exempt)
    assert "AskedDirectly" in ask("http", "127.0.0.1", all_proxy="gate:{proxy}")
    assert "AskedDirectly" in ask("http", "s3.site.test", https_proxy="gate:{proxy}")


@pytest.mark.parametrize("scheme, proxy, code", [
    ("http", "gate:{proxy}", 1), ("https", "gate:{proxy}", 4), ("http", "gate:x", 4)])
def test_an_error_names_the_proxy_and_not_its_password(ask, scheme, proxy, code):
    """The first gets a refusal, and the others do not reach the store."""
    error = ask(scheme, "s3.site.test", code, no_proxy="site.test:1", **{f"{scheme}_proxy": f"http://me:hush@{proxy}"})
    assert "through the proxy gate:" in error and "hush" not in error
