"""Known issues of nights and their answers. Each test fails until its issue is mended."""

import pytest

from trees import settle, write


@pytest.mark.xfail(strict=True, reason="known issue: a list whose paths have a wrong prefix is passed over")
def test_a_list_whose_paths_start_elsewhere_proves_nothing(repo, tmp_path):
    for night in (1, 2):
        write(tmp_path / "site/ann/thesis", b"draft" * night)
        if night == 1:
            settle(tmp_path / "site")
        write(tmp_path / "list", f"from {night - 1}\nlook site/ann/thesis\nend {night}\n".encode())
        summary = repo.backup(tmp_path / "site", "--changes", tmp_path / "list", "--rescan-every", 0, code=None)
    assert summary["verdict"] != "complete" or repo("dump", "latest", "ann/thesis").stdout == "draftdraft"
