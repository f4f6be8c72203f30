"""S3 servers, and what stands before them, as sites really have them: odd answers, addresses and credentials."""

import datetime
import itertools
import json
import os
import re
import socket
import sys

import pytest

from event_clock import hurried
from faulty_proxy import FaultyProxy, ScriptedServer
from programs import Sheaf, run, wait_until
from servers import Minio
from stores.test_backends import contract
from trees import write

SMALL = ["--jobs", 1, "--walkers", 2]
NO_KEYS = {"AWS_ACCESS_KEY_ID": None, "AWS_SECRET_ACCESS_KEY": None}


@pytest.fixture
def proxy(owned, minio):
    return owned(FaultyProxy, minio.address, lambda *_: None)


def through(proxy):
    return f"s3:http://{proxy.address}/sheaf"


@pytest.fixture
def saved(owned, minio, proxy, tmp_path):
    """A repository behind the proxy, with one snapshot of `tree`."""
    repo = owned(Sheaf, through(proxy), {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo.init(tmp_path / "ledger")
    write(tmp_path / "tree" / "file", bytes(range(256)) * 4096)
    repo.backup(tmp_path / "tree", *SMALL)
    return repo


def test_a_web_page_is_neither_an_upload_nor_an_object(minio, proxy):
    struck = set()

    def spoil_first_of_each(method, path):
        request = method, path.partition("uploadId=")[0]
        is_first = request not in struck
        struck.add(request)
        return "page" if is_first else None

    proxy.spoil_path = spoil_first_of_each
    contract("store", through(proxy), minio.env, "ReturnsObjectsOfEverySize*")
    assert sum(method == "PUT" for method, _, _ in proxy.requests) > 5


def test_answers_may_have_top_elements_of_the_servers_own(minio, proxy):
    names = {b"InitiateMultipartUpload": b"CreateMultipartUploadOutput", b"CompleteMultipartUpload": b"Done",
             b"ListBucket": b"ListObjectsV2Output", b"Delete": b"DeleteObjectsOutput"}
    seen = set()

    def rename(match):
        seen.add(match[2])
        return match[1] + names[match[2]]

    proxy.rewrite_body = lambda body: re.sub(b"(</?)(%s)Result" % b"|".join(names), rename, body)
    contract("store", through(proxy), minio.env, "*Remove*")
    assert seen == set(names)


def test_another_document_is_no_completion_and_is_named(minio, proxy):
    proxy.spoil_path = lambda method, path: "page" if method == "POST" and "uploadId" in path else None
    assert "CompleteMultipartUpload got <html>" in contract("store", through(proxy), minio.env, "BearsA*", 1)


def test_ranges_go_by_their_header_whatever_the_status(minio, proxy):
    statuses = []
    proxy.rewrite = lambda status, headers: (statuses.append(status) or (200 if status == 206 else status), headers)
    contract("store", through(proxy), minio.env, "ReturnsObjectsOfEverySize*:*CallsAShortObjectDamaged*")
    assert 206 in statuses


def test_another_range_than_was_asked_for_is_no_damage(minio, proxy):
    def shift(status, headers):
        return status, {**headers, "content-range": "bytes 0-0/10"} if status == 206 else headers

    proxy.rewrite = shift
    assert "another part of a" in contract("store", through(proxy), minio.env, "CallsAShortObjectDamaged*", 1)


@pytest.mark.parametrize("kind, header", [(None, "x-amz-checksum-crc32c"), ("md5", "content-md5")])
def test_uploads_carry_a_checksum_that_the_server_accepts(minio, proxy, kind, header):
    contract("store", through(proxy), {**minio.env, "SHEAF_S3_CHECKSUM": kind}, "ReturnsObjectsOfEverySize*")
    assert [header in headers for method, _, headers in proxy.requests if method == "PUT"] == [True] * 5


@pytest.mark.parametrize("unconfirmed", ["x-amz-checksum-", "x-amz-checksum-crc32c"], ids=["server", "one gateway"])
def test_a_part_whose_crc_is_not_confirmed_is_stored_under_an_md5(minio, proxy, unconfirmed):
    """Ceph's gateway before release 20 ignores a CRC32C, and no signature covers a part."""
    proxy.rewrite = lambda status, headers: (
        status, {name: value for name, value in headers.items() if not name.startswith(unconfirmed)})
    contract("store", through(proxy), minio.env, "ReturnsObjectsOfEverySize*")
    sent = [(path, headers) for _, path, headers in proxy.requests if "partNumber" in path]
    assert sent and all("content-md5" in headers for headers in dict(sent).values())
    assert len(sent) - len(dict(sent)) == (unconfirmed != "x-amz-checksum-")


def test_virtual_host_addresses(owned, needs_minio):
    minio = owned(Minio, extra={"MINIO_DOMAIN": "localhost"})
    proxy = owned(FaultyProxy, minio.address, lambda *_: None)
    env = {**minio.env, "SHEAF_S3_ADDRESSING": "virtual"}
    contract("store", f"s3:http://localhost:{proxy.server_port}/made-anew", env, "*Lists*")
    assert {headers["host"] for _, _, headers in proxy.requests} == {f"made-anew.localhost:{proxy.server_port}"}
    assert not any("made-anew" in path for _, path, _ in proxy.requests)


def test_an_archived_pack_is_named_as_such(saved, proxy, tmp_path):
    proxy.spoil = lambda *_: (403, "InvalidObjectState") if "/packs/" in proxy.requests[-1][1] else None
    message = saved("dump", "latest", "file", code=1).stderr
    assert "packs/" in message and "must be recalled" in message


def test_prune_removes_the_uploads_of_runs_that_have_ended(saved, proxy, tmp_path):
    def open_uploads():
        return len(list(tmp_path.glob("**/.minio.sys/multipart/*/*")))

    # An upload whose beginning is not answered has an id that nobody knows.
    answers = iter(["lose"] * 2)
    proxy.spoil_path = lambda _, path: next(answers, None) if ".bundle?uploads" in path else None
    proxy.held.append("partNumber=2")
    write(tmp_path / "tree/large", os.urandom(20 << 20))
    backup = saved.start("backup", tmp_path / "tree", *SMALL)
    wait_until(lambda: proxy.ever_held, "a second part")
    saved("prune")
    assert not any(method == "DELETE" for method, _, _ in proxy.requests)
    proxy.held.clear()
    backup.wait()
    assert open_uploads() >= 2
    saved("prune")
    assert open_uploads() == 0 and saved("dump", "latest", "large").out == (tmp_path / "tree/large").read_bytes()


@hurried
@pytest.mark.parametrize("abort_seconds", [0, 1])
def test_an_upload_is_not_aborted_while_a_part_may_arrive(saved, proxy, tmp_path, clock, abort_seconds):
    """The part is sent again once another upload has got through, and so before a slow abort of that has ended."""
    proxy.held.append("partNumber=2")
    proxy.spoil_path = lambda method, _: clock.sleep(abort_seconds) if method == "DELETE" else None
    write(tmp_path / "tree/large", os.urandom(20 << 20))
    backup = saved.start("backup", tmp_path / "tree", *SMALL)
    wait_until(lambda: "left a write unanswered" in backup.err.read_text() + backup.out.read_text(), "giving it up")
    proxy.held.clear()
    backup.wait()
    # The upload that shows that others get through is aborted, once its part has been answered.
    assert not any(method == "DELETE" and "/markers/probe-" not in path for method, path, _ in proxy.requests)


@hurried
def test_a_request_that_stands_still_is_blamed_on_the_member_that_answers_nothing(saved, proxy):
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        member = f"127.0.0.1:{frozen.getsockname()[1]}"
        proxy.held.append("/packs/")
        restore = saved.start("restore", "latest", saved.folder / "out",
                              env={"SHEAF_REPOSITORY": f"s3:http://{proxy.address},{member}/sheaf"})
        wait_until(lambda: "Nothing at all" in restore.err.read_text() + restore.out.read_text(), "the warning")
        assert f"comes from http://{member}: a member" in restore.err.read_text() + restore.out.read_text()
        proxy.held.clear()
        restore.wait()


@pytest.mark.parametrize("server, requests, of_states", [
    ("AmazonS3", 1, 1), ("Ceph Object Gateway (squid)", 1, 1), ("MinIO", 3, 1), ("nginx", 3, 3)])
def test_a_small_object_of_a_run_takes_one_request_where_that_is_safe(
        saved, proxy, tmp_path, server, requests, of_states):
    proxy.rewrite = lambda status, headers: (status, {**headers, "server": server})
    write(tmp_path / "tree/new", b"new")
    proxy.requests.clear()
    saved.backup(tmp_path / "tree", *SMALL)
    writes = [path.split("?")[0] for method, path, _ in proxy.requests if method in ("PUT", "POST")]
    assert {writes.count(path) for path in writes if path.endswith(".bundle")} == {requests}
    assert {writes.count(path) for path in writes if "/runs/" in path} == {of_states}
    assert {writes.count(path) for path in writes if "/snapshots/" in path} == {3}
    assert saved("dump", "latest", "new").out == b"new"


def test_a_backup_needs_no_right_to_delete(saved, proxy, tmp_path):
    denied = []
    proxy.spoil_path = lambda _, path: denied.append(path) or (403, "AccessDenied") if "?delete" in path else None
    write(tmp_path / "tree" / "new", b"new")
    assert saved.backup(tmp_path / "tree", *SMALL)["verdict"] == "complete"
    assert denied and saved("dump", "latest", "new").out == b"new"


def test_keys_that_expire_leave_a_resumable_run(saved, proxy, tmp_path):
    proxy.spoil = lambda _, method: (400, "ExpiredToken") if method == "PUT" else None
    assert "Renew the credentials" in saved("backup", tmp_path / "tree", *SMALL, code=4).stderr
    proxy.spoil = lambda *_: None
    assert saved.backup(tmp_path / "tree", *SMALL)["verdict"] == "complete"


def test_tokens_that_go_round_end_a_listing(owned):
    tokens = itertools.cycle("xyz")
    page = "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>{}</NextContinuationToken>"

    def answer(method, path, headers):
        if "list-type" not in path:
            return 404, "<Error><Code>NoSuchKey</Code></Error>"
        if not path.endswith("%2F"):  # A key that has been denied is listed by itself.
            return 200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
        return 200, page.format(next(tokens)) + "</ListBucketResult>"

    server = owned(ScriptedServer, answer)
    env = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"}
    contract("store", f"s3:http://{server.address}/bucket", env, "StartsEmpty*", 1)
    assert sum("list-type" in path and path.endswith("%2F") for path in server.paths) == 4


def test_a_redirect_says_where_the_bucket_is(owned, sheaf):
    error = "<Error><Code>PermanentRedirect</Code><Endpoint>s3.far.example</Endpoint></Error>"
    server = owned(ScriptedServer, lambda *_: (301, error))
    env = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"}
    assert "s3.far.example" in sheaf("-r", f"s3:http://{server.address}/b", "snapshots", env=env, code=1).stderr


def test_keys_and_region_come_from_a_profile_as_windows_saves_it(minio, proxy, tmp_path):
    write(tmp_path / ".aws" / "config", b"[profile night]\nregion = far-1\ns3 =\n  addressing_style = path\n")
    write(tmp_path / ".aws" / "credentials", "\ufeff# keys\r\n[default]\r\naws_access_key_id=wrong\r\n[night]\r\n"
          f"aws_access_key_id = {Minio.USER}\r\naws_secret_access_key = {Minio.SECRET}\r\n".encode())
    env = {"HOME": str(tmp_path), "AWS_PROFILE": "night", "AWS_CONFIG_FILE": None, "AWS_SHARED_CREDENTIALS_FILE": None}
    contract("store", through(proxy), env, "BearsARepeatedPut*")
    assert "/far-1/s3/" in proxy.requests[0][2]["authorization"]
    assert "has that profile" in contract("store", through(proxy), {**env, "AWS_PROFILE": "day"}, "BearsA*", 1)


def test_a_profile_is_read_as_the_aws_tools_read_it(minio, proxy, tmp_path):
    config = write(tmp_path / "config", b"[services mine]\ns3 =\n  endpoint_url = a\nsts =\n  endpoint_url = b\n"
                   b"[default]\nREGION: far-1\ns3 =\n  region = of-one-service\n")
    env = {**minio.env, "AWS_CONFIG_FILE": str(config), "AWS_REGION": None}
    contract("store", through(proxy), env, "BearsARepeatedPut*")
    assert "/far-1/s3/" in proxy.requests[0][2]["authorization"]


@pytest.mark.parametrize("heading, chosen", [
    ("default", {}), ("profile default", {}), ('profile  "at night"', {"AWS_PROFILE": "at night"}),
    ("profile night", {"AWS_DEFAULT_PROFILE": "night"})])
def test_a_profile_is_found_under_each_heading_with_its_settings_for_s3(owned, sheaf, tmp_path, heading, chosen):
    write(tmp_path / "aws", f"[{heading}]\ns3 =\n    addressing_style = virtual\naws_access_key_id = mine\n"
          "aws_secret_access_key = secret\nsts =\n  addressing_style = path\n[profile other]\nregion = a b\n".encode())
    asked = []
    server = owned(ScriptedServer, lambda method, path, headers: asked.append(headers) or (400, ""))
    sheaf("-r", f"s3:http://localhost:{server.server_port}/vault", "snapshots", code=1,
          env={"HOME": str(tmp_path), "AWS_CONFIG_FILE": "~/aws", **chosen})
    assert asked[0]["host"].startswith("vault.localhost") and "Credential=mine/" in asked[0]["authorization"]


def keys(identity=Minio.USER, lifetime_seconds=3600):
    expiry = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=lifetime_seconds)
    return json.dumps({"AccessKeyId": identity, "SecretAccessKey": Minio.SECRET, "Expiration": expiry.isoformat()})


def test_a_credential_process_is_asked_again_when_its_keys_are_refused(minio, tmp_path):
    (tmp_path / "next").write_text(keys("withdrawn"))
    (tmp_path / "good").write_text(keys())
    (tmp_path / "config").write_text(f"[default]\ncredential_process = cd {tmp_path}; cat next; cp good next\n")
    contract("store", minio.location(), {"AWS_CONFIG_FILE": str(tmp_path / "config")}, "BearsARepeatedPut*")


def test_temporary_keys_are_renewed_before_they_expire(owned, minio, proxy):
    def answer(method, path, headers):
        return (200, keys(lifetime_seconds=2)) if headers["authorization"] == "pass" else (403, "")

    service = owned(ScriptedServer, answer)
    proxy.spoil = lambda number, _: (503, "SlowDown") if number < 8 else None  # over a second of pauses
    env = {"AWS_CONTAINER_CREDENTIALS_FULL_URI": f"http://{service.address}/keys",
           "AWS_CONTAINER_AUTHORIZATION_TOKEN": "pass"}
    contract("store", through(proxy), env, "BearsARepeatedPut*")
    assert len(service.paths) >= 2


def test_a_metadata_service_is_asked_only_at_the_address_given(owned, minio):
    def answer(method, path, headers):
        if method == "PUT":
            return 200, "session"
        return (200, keys() if path.endswith("/role") else "role") if "session" in headers.values() else (401, "")

    service = owned(ScriptedServer, answer)
    assert "only if AWS_EC2_METADATA_SERVICE_ENDPOINT" in contract("store", minio.location(), NO_KEYS, "BearsA*", 1)
    env = {"AWS_EC2_METADATA_SERVICE_ENDPOINT": f"http://{service.address}/"}
    contract("store", minio.location(), env, "BearsARepeatedPut*")
    assert service.paths[-1] == "/latest/meta-data/iam/security-credentials/role"


def test_a_purge_takes_the_old_versions_along(minio):
    def s3(*arguments):
        return run("curl", "-fsS", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{Minio.USER}:{Minio.SECRET}",
                   "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *arguments).stdout

    s3("-X", "PUT", "-d", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>",
       f"{minio.url}/sheaf?versioning=")
    contract("store", minio.location(), minio.env, "PurgesOneObject*")
    versions = s3(f"{minio.url}/sheaf?versions=")
    assert "/ab</Key>" in versions and "/a</Key>" not in versions


SILENT_NAME_SERVER = """
import socket, subprocess, sys
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
code = subprocess.call(sys.argv[1:])
server.setblocking(False)
assert b"unanswered" in server.recv(512)
sys.exit(code)
"""


def test_a_silent_name_server_holds_up_no_other_endpoint(owned, needs_minio, tmp_path, private_network):
    minio = owned(Minio, prefix=private_network)
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")
    run(*private_network, "mount", "--bind", tmp_path / "resolv.conf", "/etc/resolv.conf")
    repo = owned(Sheaf, f"s3:http://unanswered.test:1,{minio.address}/sheaf", minio.env,
                 [*private_network, sys.executable, "-c", SILENT_NAME_SERVER])
    repo("init", "--ledger", tmp_path / "ledger", timeout=100)  # one look-up would take 150 s


def test_an_aborted_backup_stays_away_where_nothing_may_be_deleted(saved, proxy, simfs_up):
    filesystem = simfs_up("--files", 3000, "--sizes", "tiny", "--mds", 2, "--oss", 1)
    backup = ("backup", filesystem, "--name", "fs", "--jobs", 1, "--walkers", 1)
    proxy.spoil_path = lambda _, path: (403, "AccessDenied") if "?delete" in path else None
    proxy.requests.clear()
    run = saved.start(*backup, "--checkpoint-interval", 0.05, "--max-ops", 300)
    wait_until(lambda: sum(how == "PUT" and "/resume/" in path for how, path, _ in proxy.requests) > 1, "points")
    run.kill()
    saved("abort", "fs")
    for _ in range(3):
        assert "resume point" not in saved(*backup, "--max-ops", 0).stderr
