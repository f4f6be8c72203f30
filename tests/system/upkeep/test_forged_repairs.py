"""A repair takes nothing that the other repository's master key has forged."""

import hmac
import os
import re

import pytest

from programs import run
from trees import write

SMALL = ("--jobs", 1, "--walkers", 1)
# Of a sealed block (docs/format.md): its header, and all associated data before the payload of a pack's first.
HEADER_BYTES = 19
ASSOCIATED_BYTES = HEADER_BYTES + 2 + len(f"contents {0:016}/{0:016}-0 0")


def forge(repo, contents):
    """Adding 1 to one block of 16 bytes, and GCM's hash key to the next, leaves the tag as it is."""
    secret = bytes.fromhex(re.search(r"secret\W+(\w+)", (repo.path / "config").read_text())[1])
    (bundle,) = repo.path.glob("packs/*/*.bundle")
    data = bytearray(bundle.read_bytes())
    start = data.index(contents)
    key = hmac.digest(secret, b"b" + data[start - HEADER_BYTES + 2:start - 1], "sha256")
    hash_key = run("openssl", "enc", "-aes-256-ecb", "-nopad", "-K", key.hex(), input=bytes(16)).out
    for offset, byte in enumerate(b"\x80" + bytes(15) + hash_key, start + -ASSOCIATED_BYTES % 16):
        data[offset] ^= byte
    bundle.unlink()
    bundle.write_bytes(data)


@pytest.mark.parametrize("size", [3000, 100])
def test_a_repair_takes_no_forged_contents(sheaf, tmp_path, size):
    sheaf.env |= {"SHEAF_NO_ENCRYPTION": "1", "SHEAF_PASSWORD": None}
    vault = ("-r", tmp_path / "vault")
    for place in ((), vault):
        sheaf(*place, "init", "--no-encryption")
    contents = os.urandom(size)
    sheaf.backup(write(tmp_path / "home/file", contents).parent, *SMALL)
    sheaf("copy", "--to", vault[1], "--vault", *SMALL)
    forge(sheaf, contents)
    for bundle in vault[1].glob("packs/*/*"):
        bundle.unlink()
    repair = sheaf(*vault, "check", "--repair", "--from", sheaf.path, *SMALL, code=None)
    assert sheaf(*vault, "dump", "latest", "file", code=None).out in (b"", contents)
    assert "do not match their digests" in repair.stdout + repair.stderr
