"""The build's check of includes, on a small tree of its own."""

import subprocess
import sys

import pytest

from harness.program import ROOT

MODULES = {
    "base": "base",
    "io/net": "net",
    **{f"roles/{role}": role for role in ("node", "gateway", "replica")},
}
HEADERS = {f"{module}/a.h": "" for module in MODULES} | {"base/test_a.h": "", "loose/a.h": "io/net/a.h"}
HEADERS["io/net/part/a.h"] = ""


@pytest.mark.parametrize(
    "source, header, fault",
    [
        ("base/b.cc", "roles/node/a.h", "a library may not include a role"),
        ("roles/node/b.cc", "roles/gateway/a.h", "a role may not include another"),
        ("roles/gateway/b.cc", "../replica/a.h", "a role may not include another"),
        ("roles/gateway/b.cc", "base/test_a.h", "test helper"),
        ("roles/gateway/b.cc", "io/net/a.h", "add net to the dependencies of target"),
        ("roles/gateway/b.cc", "loose/a.h", "add net to"),
        ("roles/gateway/b.cc", "io/net/part/a.h", "add net to"),
        ("roles/gateway/b.cc", "genpin/v1/candidates.pb.h", "add genpin_api to"),
        ("roles/gateway/b.cc", "roles/node/a.h", None),
        ("commands/cli/b.cc", "roles/gateway/a.h", None),
        ("base/b_test.cc", "roles/gateway/a.h", None),
        ("base/b_test.cc", "base/test_a.h", None),
    ],
)
def test_includes(tmp_path, source, header, fault):
    for name, included in (HEADERS | {source: header}).items():
        (tmp_path / "src" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "src" / name).write_text(included and f'#include "{included}"\n')
    command = [sys.executable, ROOT / "cmake/check_includes.py", "target", "--sources", f"src/{source}"]
    command += ["--declared", "base", "node", "gateway", "replica"]
    command += ["--modules", *(f"src/{module}={name}" for module, name in MODULES.items())]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == bool(fault) and (fault or "") in result.stderr, result.stderr


@pytest.mark.parametrize(
    "namespace, definition, fault",
    [
        ("genpin", "class Lane final : public Base {", True),
        ("genpin", "struct Lane {};", True),
        ("genpin", "class Lane;", False),
        ("genpin::rpc", "class Lane {", False),
        ("genpin {\nnamespace", "class Lane {", False),
    ],
)
def test_a_type_is_defined_once(tmp_path, namespace, definition, fault):
    (tmp_path / "a.h").write_text("namespace genpin {\nclass Lane {\n};\n}  // namespace genpin\n")
    (tmp_path / "b.cc").write_text(f"namespace {namespace} {{\n{definition}\n")
    command = [sys.executable, ROOT / "cmake/check_names.py", "a.h", "b.cc"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == fault and ("genpin::Lane" in result.stderr) == fault, result.stderr
