"""Name servers that are down, host names that lead astray, and ports that are taken. All is on a private loopback."""

import socket
import sys

import pytest

from programs import Background, Sheaf, run, wait_until
from servers import Etcd, Minio
from trees import write

# 127.0.0.2 never answers, and 127.0.0.3 gives its argument for every name.
NAME_SERVERS = r"""
import socket, sys
silent, server = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
silent.bind(("127.0.0.2", 53))
server.bind(("127.0.0.3", 53))
print("ready", flush=True)
while True:
    query, client = server.recvfrom(512)
    question = query[12:query.index(0, 12) + 5]
    answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4" + socket.inet_aton(sys.argv[1]) if question[-3] == 1 else b""
    counts = bytes([0, 1, 0, len(answer) > 0, 0, 0, 0, 0])
    server.sendto(query[:2] + b"\x81\x80" + counts + question + answer, client)
"""
OWN_ADDRESS = "192.0.2.1"


@pytest.fixture
def machine(private_network, tmp_path):
    """machine(file=text, ...) replaces those files of /etc. It is called `node`, and has one interface to itself."""
    run(*private_network, "sh", "-ec", f"""hostname node; ip link add one type veth peer name two
        ip address add {OWN_ADDRESS}/32 dev one; ip link set one up; ip link set two up""")
    wait_until(lambda: "state UP" in run(*private_network, "ip", "link", "show", "one").stdout, "the interface")

    def set_up(files):
        for name, text in files.items():
            run(*private_network, "mount", "--bind", write(tmp_path / name, text.encode()), f"/etc/{name}")
    return set_up


def back_up(sheaf, tmp_path, *options):
    write(tmp_path / "tree/file", b"x")
    summary = sheaf.backup(tmp_path / "tree", "--jobs", 2, "--walkers", 1, *options, timeout=120)
    assert summary["verdict"] == "complete"


def test_a_backup_reaches_its_ledger_and_its_lead_though_the_first_name_server_is_down(
        owned, needs_etcd, private_network, machine, tmp_path, request):
    etcd = owned(Etcd, [OWN_ADDRESS], prefixes=[private_network])
    servers = Background([*private_network, sys.executable, "-c", NAME_SERVERS, OWN_ADDRESS], tmp_path / "dns")
    request.addfinalizer(servers.kill)
    wait_until(servers.out.read_text, "the name servers")
    machine({"hosts": "127.0.0.1 localhost\n", "resolv.conf": "nameserver 127.0.0.2\nnameserver 127.0.0.3\n"})
    sheaf = owned(Sheaf, tmp_path / "repo", prefix=private_network)
    sheaf("init", "--ledger", etcd.location.replace(OWN_ADDRESS, "ledger.test"))
    back_up(sheaf, tmp_path)


def test_an_address_that_drops_packets_is_passed_over(owned, needs_minio, private_network, machine, tmp_path):
    minio = owned(Minio, OWN_ADDRESS, prefix=private_network)
    machine({"hosts": "127.0.0.2 gateways\n127.0.0.3 gateways\n", "host.conf": "multi on\n"})
    run(*private_network, "nft", "-f", "-", input=f"""table ip scene {{
        chain pass {{ type nat hook output priority -100; ip daddr 127.0.0.3 dnat to {OWN_ADDRESS}; }}
        chain lose {{ type filter hook input priority 0; ip daddr 127.0.0.2 drop; }}
    }}""".encode())
    assert run(*private_network, "getent", "ahostsv4", "gateways").stdout.startswith("127.0.0.2")
    sheaf = owned(Sheaf, minio.location().replace(OWN_ADDRESS, "gateways"), minio.env, private_network)
    sheaf("init", "--ledger", tmp_path / "ledger")
    back_up(sheaf, tmp_path)


def test_a_stale_line_for_the_machines_own_name_stops_no_backup(owned, private_network, machine, tmp_path):
    machine({"hosts": "127.0.0.1 localhost\n192.0.2.77 node\n"})
    sheaf = owned(Sheaf, tmp_path / "repo", prefix=private_network)
    sheaf("init")
    back_up(sheaf, tmp_path, "--listen", "0.0.0.0")


def test_a_fixed_port_that_is_taken_stops_no_backup(repo, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        write(tmp_path / "tree/file", b"x")
        repo.backup(tmp_path / "tree", "--jobs", 1, "--listen", f"127.0.0.1:{taken.getsockname()[1]}")
    assert repo.paths() == [b"file"]
