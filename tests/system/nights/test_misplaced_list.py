"""A list of changes that its program has made from another directory."""

from event_clock import on_clock
from trees import settle, write


@on_clock
def test_a_list_whose_paths_start_elsewhere_is_made_up_for(repo, tmp_path):
    for night in (1, 2):
        write(tmp_path / "site/ann/thesis", b"draft" * night)
        if night == 1:
            settle(tmp_path / "site")
        write(tmp_path / "list", f"from {night - 1}\nlook site/ann/thesis\nend {night}\n".encode())
        summary = repo.backup(tmp_path / "site", "--changes", tmp_path / "list", "--rescan-every", 0, code=None)
    assert (summary["verdict"], repo("dump", "latest", "ann/thesis").stdout) == ("complete", "draftdraft")
    assert "root" in summary["rescan_reason"]
