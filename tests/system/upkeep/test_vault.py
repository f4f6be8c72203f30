"""A vault, through the commands. tests/upkeep/vault_test.cpp has the origin that forges."""

import os
import random

import pytest

from mounts import needs_root
from programs import Sheaf, run
from servers import Minio
from trees import write


def fill(folder, files=20, size=3000, seed=0):
    generator = random.Random(seed)
    for number in range(files):
        write(folder / str(number), generator.randbytes(size))
    return folder


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.fixture
def origin(sheaf):
    sheaf.env["SHEAF_NO_ENCRYPTION"] = "1"
    sheaf("init", "--no-encryption")
    return sheaf


@pytest.fixture
def vault(owned, tmp_path):
    command = owned(Sheaf, tmp_path / "vault", {"SHEAF_NO_ENCRYPTION": "1"})
    command("init", "--no-encryption")
    return command


def pull(origin, vault, *options, **expected):
    return origin("copy", "--to", vault.location, "--walkers", 1, "--jobs", 1, "--json", *options, **expected)


def test_a_scrambled_night_holds_the_one_before_until_a_person_releases_it(origin, vault, tmp_path):
    home = fill(tmp_path / "home")
    good, before = origin.backup(home)["snapshot"], contents(home)
    pull(origin, vault, "--vault")
    origin.backup(fill(home, seed=1))
    for copied in (1, 0):
        result = pull(origin, vault, code=3)
        assert result.summary["snapshots"] == copied and f"hold --release {good}" in result.stderr
        assert [line["snapshot"] for line in result.lines("alarm")] == [good]
    assert "100.0% of the files" in vault("forget", good, code=1).stderr
    assert f"Snapshot {good} is HELD" in vault("status").stdout
    vault("restore", good, tmp_path / "out")
    assert contents(tmp_path / "out") == before
    vault("hold", "--release", good)
    origin.backup(fill(home, files=10, seed=2))
    assert pull(origin, vault, "--alarm-over", "50%").summary["alarms"] == 0


EACH_FILE = "for f in $(find project ! -type d); do {}; done"


@pytest.mark.parametrize("size", [0, 100, 30_000, (4 << 20) + 1])
@pytest.mark.parametrize("change", [
    EACH_FILE.format("cp -a $f $f.new; mv $f.new $f"),
    EACH_FILE.format("cp -P $f $f.new; mv $f.new $f"),
    "cp -a project new && mv project ../old && mv new project"], ids=["files", "new times", "directories"])
def test_the_same_bytes_in_new_inodes_raise_no_alarm(origin, vault, tmp_path, size, change):
    home = fill(tmp_path / "home/project/below", files=3, size=size).parent.parent
    (home / "project/link").symlink_to("below")
    origin.backup(home)
    pull(origin, vault, "--vault")
    run("sh", "-c", change, cwd=home)
    origin.backup(home)
    assert pull(origin, vault).summary["alarms"] == 0
    run("sh", "-c", "cp -a 0 new; printf other | dd of=new conv=notrunc; mv new 0", cwd=home / "project/below")
    if size == 0:
        (home / "project/below/0").unlink()
    origin.backup(home)
    assert pull(origin, vault, code=3).summary["alarms"] == 1


def test_tiny_files_that_are_stored_again_raise_the_alarm_only_if_their_bytes_differ(origin, vault, tmp_path):
    for seed, code in [(0, 0), (0, 0), (1, 3)]:
        for path in fill(tmp_path / "home", files=50, size=100, seed=seed).iterdir():
            os.utime(path, (1, 1))
        origin.backup(tmp_path / "home", "--full")
        assert pull(origin, vault, "--vault", code=code).summary["packs"] > 0


@needs_root
def test_files_that_have_gone_to_lost_raise_the_alarm(origin, vault, tmp_path):
    home = fill(tmp_path / "home")
    (home / "closed").mkdir(0o700)
    os.chown(home / "closed", 65534, 65534)
    origin.prefix = ["setpriv", "--bounding-set=-dac_read_search,-dac_override,-sys_admin"]
    origin.backup(home, code=3)
    pull(origin, vault, "--vault")
    for number in range(20):
        (home / str(number)).unlink()
    assert origin.backup(home, code=3)["lost"] == 20
    pull(origin, vault, code=3)
    assert vault.json("hold")


def test_a_vault_takes_no_holds_or_backups_and_writes_nothing_to_its_origin(origin, vault, tmp_path):
    home = fill(tmp_path / "home")
    for _ in range(3):
        origin.backup(home)
    origin("hold", "latest")
    before = {path: path.stat().st_mtime_ns for path in origin.path.rglob("*")}
    pull(origin, vault, "--vault")
    assert {path: path.stat().st_mtime_ns for path in origin.path.rglob("*")} == before
    assert vault.json("hold") == []
    assert "refuses --keep-last" in vault("forget", "--keep-last", 1, code=2).stderr
    assert vault.json("forget", "--keep-yearly", 1)[-1]["forgotten"] == 0
    assert vault.json("verify", "latest")[-1]["pieces_compared"] == 0
    assert "sheaf set vault off" in vault("backup", home, code=1).stderr
    assert vault("set", "vault", "off").stdout == "vault is off\n"
    vault.backup(home)
    assert "has backups of its own" in pull(origin, vault, "--vault", code=1).stderr


def test_the_first_pull_keeps_the_settings_and_slips_are_refused(origin, vault, tmp_path):
    origin.backup(fill(tmp_path / "home"))
    for setting in vault.json("set"):
        vault("set", setting["name"], "on")
    pull(origin, vault)
    assert all(setting["on"] for setting in vault.json("set"))
    assert "has backups of its own" in pull(vault, origin, "--vault", code=1).stderr
    assert "needs --vault" in pull(vault, origin, "--alarm-over", 5, code=2).stderr


@pytest.mark.parametrize("trouble", ["too much", "damage"])
def test_one_refused_source_stops_no_other_and_leaves_no_run_open(origin, vault, tmp_path, trouble):
    origin.backup(fill(tmp_path / "a", size=100_000), "--name", "a")
    for bundle in origin.path.glob("packs/*/*") if trouble == "damage" else []:
        bundle.unlink()
    origin.backup(fill(tmp_path / "b"), "--name", "b")
    result = pull(origin, vault, "--vault", "--max-new", "1M" if trouble == "too much" else "1G", code=1)
    assert "nothing of a is copied" in result.stderr and result.summary["snapshots"] == 1
    assert [line["source"] for line in vault.json("snapshots")] == ["b"]
    assert vault.kept_bytes() < 200_000
    vault("prune")
    vault("check", "--read-data")


def test_a_pull_undoes_no_erasure(origin, vault, tmp_path):
    home = fill(tmp_path / "home/leaver").parent
    origin.backup(home, "--name", "home")
    origin.backup(fill(home), "--name", "home")
    pull(origin, vault, "--vault")
    origin.backup(home, "--name", "home")
    erase = ("erase", "--source", "home", "--path", "/leaver", "--reason", "gone", "--jobs", 1, "--walkers", 1)
    vault(*erase)
    assert pull(origin, vault, code=3).summary["snapshots"] == 1
    assert len(vault.paths()) == 20
    vault("prune")
    vault("check", "--read-data")


def test_a_later_night_undoes_no_erasure_either(origin, vault, tmp_path):
    """It may carry the files on in ~lost, or as an extract of an older one."""
    home = fill(tmp_path / "home/leaver").parent
    origin.backup(fill(home), "--name", "home")
    pull(origin, vault, "--vault")
    vault("erase", "--source", "home", "--path", "/leaver", "--reason", "gone", "--jobs", 1, "--walkers", 1)
    origin.backup(home, "--name", "home")
    assert pull(origin, vault).summary["snapshots"] == 1
    assert len(vault.paths()) == 20


def test_max_rate_holds_a_copy_back(origin, vault, tmp_path, hurried_clock):
    origin.backup(fill(tmp_path / "home", size=300_000))
    started = hurried_clock.now()
    assert pull(origin, vault, "--max-rate", "2M").summary["bytes_stored"] > 6_000_000
    assert hurried_clock.now() - started > 2.5


def test_each_side_has_s3_keys_of_its_own(owned, minio, tmp_path):
    other = owned(Minio, extra={"MINIO_ROOT_USER": "vault", "MINIO_ROOT_PASSWORD": "vault-secret"})
    keys = write(tmp_path / "keys", b"[vault]\naws_access_key_id = vault\naws_secret_access_key = vault-secret\n")
    env = {"AWS_SHARED_CREDENTIALS_FILE": os.fspath(keys), "SHEAF_S3_LISTING_LAG": "0", "SHEAF_NO_ENCRYPTION": "1"}
    origin, vault = (owned(Sheaf, server.location(), minio.env | env) for server in (minio, other))
    origin("init", "--no-encryption", "--ledger", tmp_path / "ledger")
    vault("init", "--no-encryption", "--ledger", tmp_path / "vault-ledger", "--profile", "vault")
    origin.backup(fill(tmp_path / "home"))
    assert "InvalidAccessKeyId" in pull(origin, vault, code=1).stderr
    assert "has the profile valut" in pull(origin, vault, "--to-profile", "valut", code=2).stderr
    pull(origin, vault, "--vault", "--to-profile", "vault")
    vault("--profile", "vault", "restore", "latest", tmp_path / "out", "--walkers", 1, "--jobs", 1)
    assert contents(tmp_path / "out") == contents(tmp_path / "home")
