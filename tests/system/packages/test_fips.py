"""OpenSSL's settings on a machine in FIPS mode."""

import pytest

from trees import write


@pytest.mark.parametrize("kind", [(), ("--no-encryption",)])
def test_settings_that_ask_for_fips_are_named_as_the_cause(sheaf, tmp_path, kind):
    settings = write(tmp_path / "fips.cnf", b"openssl_conf=a\n[a]\nalg_section=b\n[b]\ndefault_properties=fips=yes\n")
    if kind:
        sheaf.env |= {"SHEAF_PASSWORD": None, "SHEAF_NO_ENCRYPTION": "1"}
    for command in (("init", *kind), ("backup", write(tmp_path / "tree/file", b"x").parent, "--jobs", 1)):
        assert "FIPS" in sheaf(*command, env={"OPENSSL_CONF": str(settings)}, code=1).stderr
        sheaf(*command, env={"OPENSSL_CONF": "/dev/null"})
